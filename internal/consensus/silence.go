package consensus

import (
	"time"

	"tally/internal/consensus/policy"
)

// hear notes a message from a seat, and learns from each short silence that was that seat's alone and ended
// by itself.
func (c *Core) hear(seat int) {
	if !c.seated() || seat == c.me {
		return
	}
	p, now := &c.peers[seat], c.now.Mono
	gap := c.since(p.heard)
	if min(gap, c.since(c.peers[third(c.me, seat)].heard)) > c.cfg.Timing.HeldUp()+c.restSlack() {
		c.progress.deafAt = now
	}
	if gap < c.cfg.Timing.Patience && c.progress.deafAt <= p.heard && p.status.Ready && c.restSlack() == 0 {
		p.noise.Note(c.cfg.Timing, gap, now)
	}
	p.heard = now
}

// jitter is how late a seat's holder may be while it is healthy. It is zero for NoLeader.
func (c *Core) jitter(seat int) time.Duration {
	if seat == NoLeader {
		return 0
	}
	return c.cfg.Timing.Jitter(c.peers[seat].noise, c.now.Mono)
}

// margin is the silence or extra delay that is taken as the leader's fault.
func (c *Core) margin() time.Duration {
	return c.cfg.Timing.Margin(c.jitter(c.term.plan.Leader), c.quickest())
}

func (c *Core) quickest() time.Duration {
	return min(c.peers[0].quickest, c.peers[1].quickest, c.peers[2].quickest)
}

// CrowdedUntil says until when this voter's links are full.
func (c *Core) CrowdedUntil(t time.Duration) {
	c.progress.crowdedUntil = max(c.progress.crowdedUntil, t)
}

// Mending says that a peer's messages keep coming, and wait behind one that was lost. So it is not silent.
// Parity mends a stray loss at once, and a wait that lasts is the first sign of a full link.
func (c *Core) Mending(now Clock, identity string) {
	c.tick(now)
	seat, ok := c.members.SeatOf(identity)
	if !ok || c.since(c.peers[seat].heard) < c.cfg.Timing.Silence/2 {
		return
	}
	c.peers[seat].heard = now.Mono
	c.progress.mendingUntil = now.Mono + 2*c.cfg.Timing.Silence
}

func (c *Core) crowded() bool {
	return c.now.Mono < max(c.progress.crowdedUntil, c.progress.mendingUntil) || c.transit.longest > 0
}

func (c *Core) queueing(seat int) policy.Queueing {
	return policy.Queueing{Deaf: c.since(c.progress.deafAt), Jitter: c.jitter(seat), Crowded: c.crowded()}
}

func (c *Core) silent(seat int) bool {
	p, limit := &c.peers[seat], c.cfg.Timing.Margin(c.jitter(seat), c.quickest())
	switch {
	case c.crowded():
		limit = max(limit, c.cfg.Timing.Patience)
	case seat == c.term.plan.Leader:
		limit = c.cfg.Timing.Absence(c.jitter(seat), c.quickest())
	}
	return c.since(p.heard) > limit+c.restSlack()
}

// absent reports that a seat is silent, and that the third voter says so too or cannot have said otherwise yet.
func (c *Core) absent(seat int) bool {
	return c.silent(seat) && (c.peers[third(c.me, seat)].status.Relay[seat] || c.since(c.peers[seat].statusAt) < c.margin()+c.cfg.Timing.Patience)
}

// LinkDown says that the last connection from a transport identity has ended, so that its silence need not be waited out.
func (c *Core) LinkDown(identity string) {
	if seat, ok := c.members.SeatOf(identity); ok {
		c.peers[seat].heard = longAgo
	}
}
