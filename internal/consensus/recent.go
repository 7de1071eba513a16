package consensus

import (
	"cmp"
	"slices"
	"time"

	"tally/verify"
)

// recent is the last second of certified slots, up to the base. The feed serves any laggard in the
// end, but it starts with a handshake, and a voter that needs the laggard for its quorum cannot wait for that.
type recent []recentSlot

type recentSlot struct {
	Decided
	at         time.Duration
	signatures []Signature // of its certificate, if it has its own
}

// farBehind reports that a peer is catching up, and will not reach this voter's next batches while it keeps them.
// The feed brings them to it later, and needs the room on the link. While this voter is stalled the quorum may need the peer,
// which then gets them if it can be retold what it lacks. Any other could not use them, and they would lengthen the stall.
func (c *Core) farBehind(seat int) bool {
	s := c.statusOf(seat)
	if s == nil || s.Ready || len(c.recent) == 0 || c.since(c.progress.at) > c.margin() && !s.Certified.Before(c.recent[0].At) {
		return false
	}
	// Over a slow link its status is old news, and it may be nearer than that says.
	return c.trails(seat, c.cfg.Timing.Keep/2+c.roundTrip(c.me, seat)-c.peers[seat].quickest)
}

// trails reports that a peer's last status lacks a slot that this voter certified longer ago than some time.
func (c *Core) trails(seat int, by time.Duration) bool {
	i, _ := slices.BinarySearchFunc(c.recent, c.now.Mono-by, func(r recentSlot, at time.Duration) int { return cmp.Compare(r.at, at) })
	return i > 0 && c.peers[seat].status.Certified.Before(c.recent[i-1].At)
}

// retell gives a near peer the certified slots that it lacks, while this voter is stalled. If the quorum waits
// for that peer, each slot's batches go ahead of it. Otherwise the peer fetches them as it would any others.
func (c *Core) retell(seat int) {
	p, slots := &c.peers[seat], c.recent
	from := p.status.Certified
	if len(slots) == 0 || from.Before(slots[0].At) || !from.Before(c.base.order.next) ||
		c.since(c.progress.at) < c.margin() || c.since(p.retoldAt) < c.patience() || c.late(seat) {
		return
	}
	p.retoldAt = c.now.Mono
	to, room := c.members.Seats[seat].Identity, 0
	if c.waitsFor(seat) {
		room = maxRetold
	}
	for _, s := range slots {
		if s.At.Before(from) {
			continue
		}
		if s.At.Term == c.term.number {
			room -= c.pushBatches(seat, s.Value.Cut, room)
		}
		c.sendSlot(to, s)
	}
	c.pushBatches(seat, c.have(), room)
}

// proveBase sends the last certificate to each peer that may lack it. This voter's status tells them that it is ahead, so they wait,
// and they may be unable to call its feed. But one of them signed that slot, and so has all else in its journal (R5).
// If that one has forgotten it, this finds it out, provided that there are counts (R9).
func (c *Core) proveBase() {
	if c.proveGaps(); c.proof.Cluster == c.cluster {
		c.prove(certifiedBy(c.proof))
	}
}

func (c *Core) prove(cert Certified) {
	for seat, s := range c.members.Seats {
		if seat == c.me || c.fresh(seat) && cert.At.Before(c.peers[seat].status.Certified) || !c.guard.Counting() {
			continue
		}
		for _, signature := range cert.Signatures {
			c.send(s.Identity, Signature{cert.At, cert.Chain, signature})
		}
	}
}

func (c *Core) sendSlot(to string, s recentSlot) {
	for _, signature := range s.signatures { // first, so that the peer need not sign the slot
		c.send(to, signature)
	}
	c.send(to, s.Decided)
}

// relaySlots passes each certified slot, once, to a peer that has asked for the third voter's lane, since it misses that
// one's cuts and signatures too. Once that one is gone, it goes on only until the peer has the end of its term.
func (c *Core) relaySlots(seat int) {
	p, owner := &c.peers[seat], third(c.me, seat)
	misses := p.status.Relay[owner] && (!c.silent(owner) || owner == c.term.plan.Leader || p.status.Certified.Term < c.term.number)
	if !misses || !c.fresh(seat) || c.late(seat) || len(c.recent) == 0 || p.status.Certified.Before(c.recent[0].At) {
		return
	}
	first := len(c.recent)
	for first > 0 && !c.recent[first-1].At.Before(p.relayed) && !c.recent[first-1].At.Before(p.status.Certified) {
		first--
	}
	for _, s := range c.recent[first:] {
		c.sendSlot(c.members.Seats[seat].Identity, s)
	}
	p.relayed = c.base.order.next
}

// startRelay sends a peer the part of a lane that came before it asked for the lane to be passed on.
func (c *Core) startRelay(seat int, before [seats]bool) {
	if owner := third(c.me, seat); c.peers[seat].status.Relay[owner] && !before[owner] && !c.late(seat) {
		var cut [seats]uint64
		cut[owner] = c.have()[owner]
		c.pushBatches(seat, cut, maxResend)
	}
}

// pushBatches sends a peer what its status shows it to lack of a cut, and returns the bytes.
func (c *Core) pushBatches(seat int, cut [seats]uint64, limit int) (bytes int) {
	s := c.peers[seat].status
	for i, boot := range s.Lanes {
		if boot == c.term.plan.Boots[i] {
			bytes += c.resendBatches(seat, Need{boot, s.Have[i] + 1, cut[i]}, limit-bytes)
		}
	}
	return bytes
}

// seal notes the certificate of the last slot, and returns its signatures as messages.
func (r recent) seal(cert verify.Certificate) []Signature {
	last := &r[len(r)-1]
	last.signatures = []Signature{{last.At, cert.Chain, cert.Signatures[0]}, {last.At, cert.Chain, cert.Signatures[1]}}
	return last.signatures
}

func (c *Core) collectRecent() {
	for len(c.recent) > 0 && c.since(c.recent[0].at) > c.cfg.Timing.Keep {
		c.recent = c.recent[1:]
	}
}
