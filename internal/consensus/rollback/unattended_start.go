package rollback

import (
	"tally/internal/consensus/position"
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

// MayStartUnattended returns the keys of three processes that may make their own permit: fewer than two are proven,
// all three have notaries and have answered this one, two are vouched for, and witnesses have had their time and show no veto.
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
	return keys, proven < 2 && vouched >= 2 && g.Veto() == nil
}

func count(b bool) int {
	if b {
		return 1
	}
	return 0
}
