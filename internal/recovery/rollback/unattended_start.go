package rollback

import (
	"time"

	"tally/internal/consensus/position"
	"tally/verify"
)

// After a power cut no voter has a mark, and only an outside record can tell their disks from copies. Notaries are that record,
// so three voters that have them need no operator's word (R17). A later certificate still vetoes, as it does in a roll call:
// it shows that notaries have gone back too.

// startDelay is the wait for witnesses before such a start. Only time in which both peers are heard counts toward it,
// since a network that keeps them away may keep the witnesses away too.
type startDelay struct{ at, until time.Duration }

// countStartDelay holds the wait during a short silence, so that a poor link cannot repeat it for ever. After a long one it starts again.
func (g *Guard) countStartDelay() {
	m, now, wait := &g.startDelay, g.voter.Now(), g.timing.WitnessWait()
	silence := wait
	if g.seated() {
		silence = max(g.voter.Silence(g.peers()[0]), g.voter.Silence(g.peers()[1]))
	}
	switch {
	case silence >= wait:
		m.until = now + wait
	case silence > g.timing.Fresh() && m.at < m.until:
		m.until += now - m.at
	}
	m.at = now
}

// Held is the first slot that this disk has not held by itself.
func (g *Guard) Held() position.Position {
	held := position.Latest(g.origin.end, g.origin.signedTo)
	if g.proven() || g.origin.trusted {
		return position.Latest(held, g.voter.Next())
	}
	return held
}

// Veto returns a witness's certificate that lies beyond all three disks, or nil. It is nil too while a peer is unheard,
// or has no notary, since that one does not say how far its disk has come.
func (g *Guard) Veto() *verify.Certificate { return g.beyond(func(int) bool { return true }) }

// Vetoes reports that a witness's certificate, of this epoch or a later one, lies beyond the disks that a permit names by their keys.
func (g *Guard) Vetoes(keys [seats]verify.PublicKey) bool {
	c := g.beyond(func(seat int) bool { return keys[seat] != verify.PublicKey{} })
	return c != nil && c.Epoch >= g.voter.Members().Epoch
}

func (g *Guard) beyond(named func(seat int) bool) *verify.Certificate {
	c, held := &g.wait.witnessed, g.Held()
	for _, seat := range g.peers() {
		if !named(seat) {
			continue
		}
		word, fresh := g.voter.Word(seat)
		if !word.HasNotary || !fresh {
			return nil
		}
		held = position.Latest(held, word.Held)
	}
	if c.Cluster != g.cluster || position.Of(c.Tail).Before(held) {
		return nil
	}
	return c
}

// MayStartUnattended returns the keys of three processes that may make their own permit: fewer than two are proven,
// all three are accounted for and have answered this one, and witnesses have had their time and show no veto.
// Two would not do: one may have gone back with its notary, and the other have been away since. Only the third, or its notary, could show that.
// If two are Assured, neither has gone back, and the third need not be accounted for. If it cannot sync, it has no key here.
// Otherwise a learner must bear the notaries out.
func (g *Guard) MayStartUnattended() (keys [seats]verify.PublicKey, may bool) {
	keys, grounds := g.weighStart()
	return keys, grounds == twoAssured || grounds == notariesWord && g.attended()
}

// grounds is what an unattended start would rest on.
type grounds int

const (
	noGrounds grounds = iota
	notariesWord
	twoAssured
)

func (g *Guard) weighStart() (keys [seats]verify.PublicKey, _ grounds) {
	if !g.HasNotary() || !g.over(g.startDelay.until) {
		return keys, noGrounds
	}
	keys[g.voter.Seat()] = g.voter.Key()
	proven, vouched, assured := count(g.proven()), count(g.AccountedFor()), count(g.Assured())
	for _, seat := range g.peers() {
		word, fresh := g.voter.Word(seat)
		if !fresh || !word.HasNotary || word.Echoed != g.marks.run {
			return keys, noGrounds
		}
		keys[seat], proven, vouched = word.Key, proven+count(word.Key == g.listed(seat)), vouched+count(word.Vouched)
		assured += count(g.assures(seat))
	}
	seat, leaves := g.leavesOut()
	switch {
	case proven >= 2 && !leaves || g.Veto() != nil:
	case leaves:
		keys[seat] = verify.PublicKey{}
		return keys, twoAssured
	case assured >= 2 && (g.AccountedFor() || !g.Lost()):
		return keys, twoAssured
	case vouched == seats:
		return keys, notariesWord
	}
	return keys, noGrounds
}

func count(b bool) int {
	if b {
		return 1
	}
	return 0
}
