package consensus

import (
	"time"

	"tally/verify"
)

// A voter that has been away knows nothing of what the other two have certified meanwhile. If only one of them is there when it
// returns, that one may have gone back to a snapshot of its memory. So the voter takes no part until the third vouches for that
// peer, or until witnesses have had time to show that peer a signature that it has forgotten (R9).

// muster is that wait. There is at most one for each peer while the log stands, so that a poor link cannot repeat it for ever.
type muster struct {
	owed, begun [seats]bool
	until       [seats]time.Duration // zero unless it waits

	witnessed verify.Certificate // the newest that a witness has shown
	shownAt   time.Duration
	answering time.Duration // since when a witness has been answering, or zero
}

func newMuster() muster { return muster{owed: [seats]bool{true, true, true}, shownAt: longAgo} }

// noteStandstill must come before anything that ends a standstill or a silence.
func (c *Core) noteStandstill() {
	m, long := &c.muster, c.cfg.Timing.Muster()
	for seat := range seats {
		m.owed[seat] = m.owed[seat] || !m.begun[seat] && c.since(c.progress.at) > long && c.since(c.peers[seat].heard) > long
	}
}

// beginMuster starts the wait for a peer that is heard again. An unproven voter needs none: it takes both peers, or a roll call.
func (c *Core) beginMuster(seat int) {
	if m := &c.muster; m.owed[seat] {
		m.owed[seat], m.begun[seat] = false, true
		if c.proven() {
			m.until[seat] = c.now.Mono + c.cfg.Timing.Muster()
		}
	}
}

// endMuster ends the wait for a peer that is trusted with nothing, or whose counts the third voter has checked.
// That one's word is about its own membership, so it is no use to a voter that lacks a term.
func (c *Core) endMuster() {
	for _, seat := range [...]int{(c.me + 1) % seats, (c.me + 2) % seats} {
		other := third(c.me, seat)
		s, word := c.statusOf(seat), c.statusOf(other)
		if s != nil && s.Key != c.members.Seats[seat].Key ||
			word != nil && word.Key == c.members.Seats[other].Key && word.RoundTrips[seat] < c.cfg.Timing.Keep && !c.lacksTerm() {
			c.dismiss(seat)
		}
	}
}

// vouchesFor is false while this voter waits for that peer itself, since all three may have gone back.
// The voters of a cluster that has just been made on one host have nothing to go back from.
func (c *Core) vouchesFor(seat int) bool {
	return c.muster.until[seat] == 0 || c.cfg.Standing.From == unwritten && c.base.tail.Size == 0
}

// lacksTerm reports that a peer has certified the end of this voter's term, and so may have another membership.
func (c *Core) lacksTerm() bool {
	ahead := func(seat int) bool { return c.fresh(seat) && c.peers[seat].status.Certified.Term > c.term.number }
	return c.seated() && (ahead((c.me+1)%seats) || ahead((c.me+2)%seats))
}

// lacksEpoch reports that a witness has proved this voter's membership superseded. Whatever that still certified would be a fork.
func (c *Core) lacksEpoch() bool {
	w := &c.muster.witnessed
	return w.Cluster == c.cluster && w.Epoch > c.members.Epoch
}

// dismiss ends a wait. What the peer has sent meanwhile is dropped, since it may have been found out since.
func (c *Core) dismiss(seat int) {
	if c.muster.until[seat] != 0 {
		c.muster.until[seat] = 0
		c.dropWaiting(c.members.Seats[seat].Identity)
	}
}

// WitnessAnswering says since when the longest of the witnesses' unfinished answers has been coming, or zero if none is.
// One that began within a wait is heard out, so the caller must bound each.
func (c *Core) WitnessAnswering(since time.Duration) { c.muster.answering = since }

// expireMuster keeps what a peer has sent during the wait only if nothing has cast doubt on it.
func (c *Core) expireMuster() {
	for seat, until := range c.muster.until {
		if until == 0 || c.now.Mono < until || c.lacksTerm() {
			continue
		}
		if since := c.muster.answering; since != 0 && since < until {
			continue
		}
		if c.fresh(seat) && !c.lacksWitnessed() {
			c.muster.until[seat] = 0
		}
		c.dismiss(seat)
	}
}

func (c *Core) lacksWitnessed() bool {
	w := c.muster.witnessed
	return w.Cluster == c.cluster && !positionOf(w.Tail).Before(c.base.order.next)
}

// noteLogGoesOn follows each certificate that this voter has put together. One from its own journal, or from a peer in doubt, shows nothing.
func (c *Core) noteLogGoesOn() {
	if c.seated() && c.inTouch() && !c.mustering() {
		c.muster.owed, c.muster.begun = [seats]bool{}, [seats]bool{}
	}
}

func (c *Core) mustering() bool {
	m, i, j := &c.muster, (c.me+1)%seats, (c.me+2)%seats
	return c.proven() && (m.owed[i] && m.owed[j] || m.until[i] != 0 || m.until[j] != 0 || c.lacksEpoch())
}

// abstains reports that this voter neither leads nor takes its peers' votes for now. It may hedge, since that signs nothing.
func (c *Core) abstains() bool { return c.clogged() || c.mustering() }

// showWitnessed passes on a certificate beyond the log to those who signed it, since its witness may not reach them.
func (c *Core) showWitnessed() {
	m := &c.muster
	if !c.lacksWitnessed() || c.since(m.shownAt) < c.cfg.Timing.Patience {
		return
	}
	m.shownAt = c.now.Mono
	for _, s := range m.witnessed.Signatures {
		if int(s.Seat) != c.me {
			c.send(c.members.Seats[s.Seat].Identity, Signature{positionOf(m.witnessed.Tail), m.witnessed.Chain, s})
		}
	}
}
