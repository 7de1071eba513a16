package rollback

import (
	"maps"
	"slices"

	"tally/internal/consensus/position"
	"tally/verify"
)

// Origin is what a process found on its disk, and what it has signed since. A rolled-back voter soon catches up
// and then looks whole, so certificates are judged against its origin instead (R13).
type Origin struct {
	next position.Position          // the first slot beyond its log
	held map[position.Position]bool // the slots from there on that it had a vote or a decision for
	end  position.Position          // the first slot that is in neither

	signedFrom, signedTo position.Position // it has signed no slot outside these; signedTo is past the last
	trusted              bool              // it has taken a permit, so all that it holds now counts
	attended             bool              // it has taken one in this outage

	// From exactFrom on, it has signed only these chains. A voter that has gone back may sign the same slots again, for other values.
	chains    map[verify.Hash]position.Position
	exactFrom position.Position
}

// NewOrigin describes a disk by the first slot beyond its log, the slots from there on that it has a vote or a decision for, and the first gap in those.
func NewOrigin(next position.Position, held map[position.Position]bool, end position.Position) *Origin {
	return &Origin{next: next, held: held, end: end, chains: map[verify.Hash]position.Position{}}
}

func (o *Origin) holds(at position.Position) bool { return at.Before(o.next) || o.held[at] }

// NoteSigned follows each signature that this process makes.
func (g *Guard) NoteSigned(at position.Position, chain verify.Hash) {
	o := g.origin
	o.chains[chain] = at
	if o.signedTo == (position.Position{}) || at.Before(o.signedFrom) {
		o.signedFrom = at
	}
	if !at.Before(o.signedTo) {
		o.signedTo = at.Plus(1)
	}
}

func (o *Origin) mayHaveSigned(at position.Position) bool {
	return o.holds(at) || !at.Before(o.signedFrom) && at.Before(o.signedTo)
}

// Settle drops the chains of certified slots.
func (g *Guard) Settle() {
	if o, next := g.origin, g.voter.Next(); o.exactFrom.Before(next) {
		o.exactFrom = next
		maps.DeleteFunc(o.chains, func(_ verify.Hash, at position.Position) bool { return at.Before(next) })
	}
}

func (o *Origin) mayHaveSignedChain(at position.Position, chain verify.Hash) bool {
	_, signed := o.chains[chain]
	return signed || o.holds(at) || at.Before(o.exactFrom) && o.mayHaveSigned(at)
}

// Forgot reports whether a certificate bears a signature of one of the keys, on a slot that this process cannot have signed.
// A nil origin holds nothing.
func (o *Origin) Forgot(cert verify.Certificate, keys []verify.PublicKey) bool {
	signed := slices.ContainsFunc(cert.Signatures[:], func(s verify.Signature) bool {
		return slices.ContainsFunc(keys, func(key verify.PublicKey) bool { return s.KeyID == verify.KeyID(int(s.Seat), key) })
	})
	return signed && (o == nil || !o.mayHaveSignedChain(position.Of(cert.Tail), cert.Chain))
}

// Begin follows the replay of the journal. The origin is that of this process's last core, or nil if this is its first.
func (g *Guard) Begin(origin *Origin) {
	g.reached.Contested = position.Latest(g.reached.Contested, g.voter.Next()) // The log does not say how its slots were decided.
	if g.origin = origin; origin == nil {
		g.origin = g.voter.Holdings()
	}
}

// Origin is for this process's next core.
func (g *Guard) Origin() *Origin { return g.origin }

// TakePermit says that all that the disk holds now counts as its own.
func (g *Guard) TakePermit() { g.origin.trusted, g.origin.attended = true, true }

// Accounts reports whether this disk held a certified slot by itself: on its log, among its votes, or as one that it has signed.
func (g *Guard) Accounts(t verify.Tail) bool {
	if g.proven() || g.origin.trusted {
		return g.voter.Holdings().holds(position.Of(t))
	}
	return g.origin.mayHaveSigned(position.Of(t))
}

// Exposes reports whether a certificate, if it is valid, shows a loss of data that this voter does not know of yet:
// it bears this voter's signature, on a slot that its disk never held.
func (g *Guard) Exposes(cert verify.Certificate) bool {
	return cert.Cluster == g.cluster && cert.Epoch >= g.voter.Members().Epoch &&
		slices.ContainsFunc(cert.Signatures[:], func(s verify.Signature) bool { return g.forgot(position.Of(cert.Tail), cert.Chain, s) })
}

// Meet takes a valid certificate, and reports whether it has exposed a loss.
func (g *Guard) Meet(cert verify.Certificate) (lost bool) {
	g.Heed(cert)
	return g.loseIf(g.Exposes(cert))
}

// MeetSignature takes a signature from a peer, and reports whether it has exposed a loss.
func (g *Guard) MeetSignature(at position.Position, chain verify.Hash, s verify.Signature) (lost bool) {
	return g.loseIf(g.forgot(at, chain, s))
}

// forgot holds a signature against a proven voter only under rules 3. Before, a copy of its disk may have made it.
func (g *Guard) forgot(at position.Position, chain verify.Hash, s verify.Signature) bool {
	me := g.voter.Seat()
	return int(s.Seat) == me && (!g.proven() || g.counts.on) && !g.Lost() && s.KeyID == verify.KeyID(me, g.listed(me)) &&
		!g.origin.mayHaveSignedChain(at, chain)
}

func (g *Guard) loseIf(exposed bool) bool {
	switch {
	case exposed && g.proven(): // Its mark has gone back too.
		g.reverted = true
	case exposed:
		g.afterLoss = g.voter.Key()
	}
	return exposed
}
