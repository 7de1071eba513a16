package rollback

import (
	"slices"

	"tally/verify"
)

// Cause says why a start could not carry on with its key.
type Cause string

// The causes of an unproven start.
const (
	CauseNoMark    Cause = "it has no rollback marker: a first start, a reboot, an upgrade or a failed sync"
	CauseNoKeys    Cause = "its data folder is new, wiped or restored"
	CauseDamaged   Cause = "synced data in its data folder was damaged"
	CauseRollback  Cause = "its data folder is older than its rollback marker"
	CauseStray     Cause = "it last ran on another data folder"
	CauseReplaced  Cause = "its signing key was replaced"
	CauseStale     Cause = "its notary has recorded votes that its data folder lacks: it was restored, or a copy of it has run"
	CauseNewNotary Cause = "its notary is new, or has lost its memory"
)

// Standing is what a start finds out about its disk.
type Standing struct {
	// Key is the signing key to go on with. If Cause is set there is none: the caller makes
	// one, makes it durable and sets it here.
	Key   verify.PublicKey
	Cause Cause
	From  Write
	// Floor is the mark's, and Anchored says that this disk holds it.
	Floor    Write
	Anchored bool
	// Lost: this start found a loss. The caller writes LossMark before anything else, so that a crash cannot hide it.
	Lost bool
	// AfterLoss carries over a loss that an earlier start found.
	AfterLoss verify.PublicKey
	Counts    Counts           // the mark's
	NextKey   verify.PublicKey // the mark's, if this disk holds it
	// GivenUp is a key that the mark still proves, and whose record is gone.
	GivenUp   verify.PublicKey
	Notarised Notarised // Under sets it

	other verify.PublicKey // the mark's first key, where Key is its second
}

// Proven reports that the start may go on with the key that its log lists.
func (s Standing) Proven(history *verify.History) bool {
	return s.Cause == "" && Lists(history.Membership(), s.Key)
}

// LossMark proves no folder, and shows the loss again to a start on this one.
func (s Standing) LossMark() Mark { return Mark{Floor: s.Floor} }

// SnapshotMark shows a loss to a start on any folder. A machine that was resumed from a snapshot leaves it.
func SnapshotMark() Mark { return Mark{Floor: beyondAll} }

// Assess applies R9 to what a start finds: the mark or nil, the journal's last stamp, the keys on the disk,
// and whether synced data was damaged. The caller first erases a damaged folder's keys, so that the loss stays with
// that folder. The mark must not bear it, since the true folder may be another.
//
// A key is kept only if the disk has been whole ever since the key was made. The voter is
// then proven in exactly the terms whose membership lists that key.
func Assess(mark *Mark, last Stamp, keys []verify.PublicKey, damaged bool, history *verify.History) Standing {
	var floor Write
	if mark != nil {
		floor = mark.Floor
	}
	s := Standing{Floor: floor, Anchored: last.contains(floor), AfterLoss: last.AfterLoss}
	switch {
	case damaged:
		return Standing{Cause: CauseDamaged, Floor: floor, Lost: true}
	case len(keys) == 0:
		return Standing{Cause: CauseNoKeys, Floor: floor, Lost: true}
	case mark == nil:
		s.Cause = CauseNoMark
	case last.contains(mark.Write) && slices.Contains(keys, mark.NextKey) && Lists(history.Membership(), mark.NextKey):
		s.Key, s.From, s.Counts = mark.NextKey, mark.Write, mark.Counts
		if slices.Index(keys, mark.Key) > slices.Index(keys, mark.NextKey) {
			s.other = mark.Key
		}
	case last.contains(mark.Write) && (!slices.Contains(keys, mark.Key) || replaced(mark.Key, history)):
		s.Cause, s.From = CauseReplaced, mark.Write
	case last.contains(mark.Write):
		s.Key, s.From, s.Counts = mark.Key, mark.Write, mark.Counts
		if slices.Index(keys, mark.NextKey) > slices.Index(keys, mark.Key) {
			s.NextKey = mark.NextKey
		}
	case s.Anchored || floor == Write{}:
		// No quorum relied on the process that wrote this mark, so this start is no worse off than after a reboot.
		s.Cause, s.From = CauseStray, floor
	default:
		return Standing{Cause: CauseRollback, Floor: floor, Lost: true}
	}
	return s
}

// contains reports whether a disk whose last stamp is s holds the write. A process that crashed
// between its first sync and its first mark leaves the mark that it had found.
func (s Stamp) contains(w Write) bool {
	return w != Write{} && (s.Run == w.Run && s.Count >= w.Count || s.From == w || w == unwritten && s.Write == Write{})
}

// Lists reports whether a membership lists a key.
func Lists(m verify.Membership, key verify.PublicKey) bool {
	return slices.ContainsFunc(m.Seats[:], func(s verify.Seat) bool { return s.Key == key })
}

func replaced(key verify.PublicKey, history *verify.History) bool {
	return !Lists(history.Membership(), key) &&
		slices.ContainsFunc(history.Eras(), func(e verify.Era) bool { return Lists(e.Membership, key) })
}
