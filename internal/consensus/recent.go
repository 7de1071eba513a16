package consensus

import "time"

// recent is the last second of certified slots, up to the base. The feed serves any laggard in the
// end, but it starts with a handshake, and a voter that needs the laggard for its quorum cannot wait for that.
type recent struct {
	slots      []recentSlot
	signatures [2]Signature // of the last slot
}

type recentSlot struct {
	Decided
	at time.Duration
}

// retell gives a near peer the certified slots that it lacks, while this voter is stalled. The peer
// fetches their batches as it would any others.
func (c *Core) retell(seat int) {
	p, slots := &c.peers[seat], c.recent.slots
	from := p.status.Certified
	if len(slots) == 0 || from.Before(slots[0].At) || !from.Before(c.base.order.next) ||
		c.since(c.progress.at) < c.margin() || c.since(p.retoldAt) < c.patience() || c.roundTrip(c.me, seat) > c.patience() {
		return
	}
	p.retoldAt = c.now.Mono
	to := c.members.Seats[seat].Identity
	for _, s := range c.recent.signatures { // first, so that the peer need sign none of the slots
		c.send(to, s)
	}
	for _, s := range slots {
		if !s.At.Before(from) {
			c.send(to, s.Decided)
		}
	}
}

func (c *Core) sweepRecent() {
	r := &c.recent
	for len(r.slots) > 0 && c.since(r.slots[0].at) > c.cfg.Timing.Keep {
		r.slots = r.slots[1:]
	}
}
