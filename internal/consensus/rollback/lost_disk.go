package rollback

import (
	"slices"

	"tally/internal/consensus/position"
	"tally/internal/notary"
	"tally/verify"
)

// An unattended start needs the third disk only for what it has decided with a peer that may have gone back since, together with
// its notary. If that disk is lost, its own notary can show that the other two still hold all that it had a part in (R17).

// NoteVote follows each vote for a leader's proposal that is journaled or replayed.
func (g *Guard) NoteVote(at position.Position) {
	g.reached.End = position.Latest(g.reached.End, at.Plus(1))
}

// NoteContest does the same for each step of a slot past the first.
func (g *Guard) NoteContest(at position.Position) {
	g.reached.Contested = position.Latest(g.reached.Contested, at.Plus(1))
}

// reach bounds all that this voter may say once the sync that begins now is recorded. No quorum relies on a disk that is lost.
func (g *Guard) reach() notary.Reach {
	if g.Lost() {
		return notary.Reach{}
	}
	r := g.reached
	r.End = position.Latest(r.End, g.voter.Next())
	if g.Vouched() {
		r.KeyID = g.listedKeyID()
	}
	return r
}

func (g *Guard) listedKeyID() [4]byte { return verify.KeyID(g.voter.Seat(), g.listed(g.voter.Seat())) }

// Loss is how a voter that has lost its disk stands in an unattended start.
type Loss int

// The standings of a loss.
const (
	// LossUnweighed: there is no loss, or the notary does not know how far the lost disk had come, or the peers cannot be compared with that.
	LossUnweighed Loss = iota
	// LossCovered: both peers are vouched for, and their disks hold every slot that the lost one had a part in.
	LossCovered
	// LossUncovered: the lost disk had a part in a slot that they do not hold. One of them may have given a receipt for it, and gone back.
	LossUncovered
)

// WeighLoss compares the peers' disks with what the notary has recorded of the lost one. A peer's vote is enough for a slot in which
// the lost disk only voted too, since two votes decide it. A contested slot must be certified.
// A disk that is lost and still has the listed key was not refused by its notary, so that has gone back with it.
func (g *Guard) WeighLoss() Loss {
	if !g.HasNotary() || !g.seated() || g.proven() || slices.Contains(g.voter.Keys(), g.listed(g.voter.Seat())) {
		return LossUnweighed
	}
	certified, held, proven := g.voter.Next(), g.voter.Next(), 0
	for _, seat := range g.peers() {
		word, fresh := g.voter.Word(seat)
		if !fresh || !word.Vouched || word.Lost || word.Echoed != g.marks.run {
			return LossUnweighed
		}
		certified, held = position.Latest(certified, word.Certified), position.Latest(held, word.Held)
		proven += count(word.Key == g.listed(seat))
	}
	switch lost := g.record.Reach; {
	case lost.KeyID != g.listedKeyID() || proven == 2: // Two proven peers readmit it.
		return LossUnweighed
	case held.Before(lost.End) || certified.Before(lost.Contested):
		return LossUncovered
	}
	return LossCovered
}

// AccountedFor reports that this seat does not stand in the way of an unattended start. It is what the voter tells its peers.
func (g *Guard) AccountedFor() bool { return g.Vouched() || g.WeighLoss() == LossCovered }
