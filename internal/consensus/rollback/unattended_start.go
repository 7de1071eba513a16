package rollback

import (
	"tally/internal/consensus/position"
	"tally/internal/notary"
	"tally/verify"
)

// After a power cut no voter has a mark, and only an outside record can tell their disks from copies. Notaries are that record,
// so three voters that have them need no operator's word (R17). A later certificate still vetoes, as it does in a roll call:
// it shows that notaries have gone back too.

// Held is the first slot beyond all that this disk has held by itself.
func (g *Guard) Held() position.Position {
	held := latest(g.origin.end, g.origin.signedTo)
	if g.proven() || g.origin.trusted {
		return latest(held, g.voter.Next())
	}
	return held
}

func latest(p, q position.Position) position.Position {
	if p.Before(q) {
		return q
	}
	return p
}

// Veto returns a witness's certificate that lies beyond all three disks, or nil. It is nil too while a peer is unheard,
// or has no notary, since that one does not say how far its disk has come.
func (g *Guard) Veto() *verify.Certificate {
	c, held := &g.wait.witnessed, g.Held()
	for _, seat := range g.peers() {
		word, fresh := g.voter.Word(seat)
		if !word.HasNotary || !fresh {
			return nil
		}
		held = latest(held, word.Held)
	}
	if c.Cluster != g.cluster || position.Of(c.Tail).Before(held) {
		return nil
	}
	return c
}

// NoteResume follows an operator's permit, and reports whether the notary must record it before any answer leaves. That is so unless
// a peer that takes part is vouched for: a notary that has been replaced still vouches for a copy of its voter from before.
func (g *Guard) NoteResume(vouched [seats]bool) bool {
	if peers := g.peers(); !g.HasNotary() || vouched[peers[0]] || vouched[peers[1]] {
		return false
	}
	g.record.Resumed = max(g.record.Resumed, notary.Resumed(g.voter.Members().Epoch+1))
	return true
}

// ForgotResume reports that this voter may have forgotten what it answered under such a permit, in its present epoch or a later one.
// Two peers that are vouched for may then both be old copies.
func (g *Guard) ForgotResume() bool {
	return !g.Vouched() && g.record.Resumed.Covers(g.voter.Members().Epoch)
}

// MayStartUnattended returns the keys of three processes that may make their own permit: fewer than two are proven,
// all three have notaries and have answered this one, two are vouched for, and neither a witness, in its time, nor the notary vetoes.
func (g *Guard) MayStartUnattended() (keys [seats]verify.PublicKey, may bool) {
	if !g.HasNotary() || !g.over(g.began+g.timing.WitnessWait()) {
		return keys, false
	}
	keys[g.voter.Seat()] = g.voter.Key()
	proven, vouched := count(g.proven()), count(g.Vouched())
	for _, seat := range g.peers() {
		word, fresh := g.voter.Word(seat)
		if !fresh || !word.HasNotary || word.Echoed != g.marks.run {
			return keys, false
		}
		keys[seat], proven, vouched = word.Key, proven+count(word.Key == g.listed(seat)), vouched+count(word.Vouched)
	}
	return keys, proven < 2 && vouched >= 2 && !g.ForgotResume() && g.Veto() == nil
}

func count(b bool) int {
	if b {
		return 1
	}
	return 0
}
