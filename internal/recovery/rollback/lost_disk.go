package rollback

import (
	"slices"

	"tally/internal/consensus/position"
	"tally/internal/notary"
	"tally/verify"
)

// An unattended start needs the third disk only for what it has decided with a peer that may have gone back since, together with
// its notary. If that disk is lost, its own notary can show that the other two still hold all that it had a part in (R17).

// NoteVote follows each vote that is journaled or replayed, for a leader's proposal that may add entries.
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
		r.KeyID, r.Proven = verify.KeyID(g.voter.Seat(), g.listed(g.voter.Seat())), g.proven()
	}
	return r
}

// Foresee takes a membership that a peer has proved. An empty disk would otherwise have to copy the log to learn which key it has lost.
func (g *Guard) Foresee(m verify.Membership) {
	if m.Epoch > g.foreseen.Epoch {
		g.foreseen = m
	}
}

func (g *Guard) newestMembers() *verify.Membership {
	if g.foreseen.Epoch > g.voter.Members().Epoch {
		return &g.foreseen
	}
	return g.voter.Members()
}

// Loss is how a voter that has lost its disk stands in an unattended start.
type Loss int

// The standings of a loss.
const (
	// LossUnweighed: there is no loss, or the peers could not start beside it, or need not.
	LossUnweighed Loss = iota
	// LossCovered: both peers are assured, or they are vouched for and their disks hold every slot that the lost one had a part in.
	LossCovered
	// LossUncovered: the lost disk had a part in a slot that they do not hold. One of them may have given a receipt for it, and gone back.
	LossUncovered
	// LossUnrecorded: the notary does not know how far the lost disk had come.
	LossUnrecorded
)

// WeighLoss compares the peers' disks with what the notary has recorded of the lost one. A peer's vote is enough for a slot in which
// the lost disk only voted too, since two votes decide it. A contested slot must be certified.
// A disk that is lost and still has the listed key was not refused by its notary, so that has gone back with it.
func (g *Guard) WeighLoss() Loss {
	if !g.HasNotary() || !g.seated() || g.proven() || !g.Lost() {
		return LossUnweighed
	}
	members, me := g.newestMembers(), g.voter.Seat()
	certified, held, proven := g.voter.Next(), g.voter.Next(), 0
	for _, seat := range g.peers() {
		word, fresh := g.voter.Word(seat)
		if !fresh || !word.Vouched || word.Lost || word.Echoed != g.marks.run {
			return LossUnweighed
		}
		certified, held = position.Latest(certified, word.Certified), position.Latest(held, word.Held)
		proven += count(word.Key == members.Seats[seat].Key)
	}
	switch lost, listed := g.record.Reach, members.Seats[me].Key; {
	case proven == 2: // They readmit it.
		return LossUnweighed
	case g.peersAssured():
		return LossCovered
	case lost.KeyID != verify.KeyID(me, listed) || slices.Contains(g.voter.Keys(), listed):
		return LossUnrecorded
	case held.Before(lost.End) || certified.Before(lost.Contested):
		return LossUncovered
	}
	return LossCovered
}

// AccountedFor reports that this seat does not stand in the way of an unattended start. It is what the voter tells its peers.
func (g *Guard) AccountedFor() bool { return g.Vouched() || g.WeighLoss() == LossCovered }
