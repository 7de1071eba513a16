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

// margin is the silence or extra delay that is taken as the leader's fault.
func (c *Core) margin() time.Duration {
	var noise policy.Noise
	if leader := c.term.plan.Leader; leader != NoLeader {
		noise = c.peers[leader].noise
	}
	return c.cfg.Timing.Margin(noise, c.quickest(), c.now.Mono)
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
	c.CrowdedUntil(now.Mono + 2*c.cfg.Timing.Silence)
}

func (c *Core) queueing() policy.Queueing {
	return policy.Queueing{Deaf: c.since(c.progress.deafAt), Crowded: c.now.Mono < c.progress.crowdedUntil}
}

func (c *Core) silent(seat int) bool {
	p, limit := &c.peers[seat], c.margin()
	switch {
	case c.queueing().Crowded:
		limit = max(limit, c.cfg.Timing.Patience)
	case seat == c.term.plan.Leader:
		limit = c.cfg.Timing.Absence(p.noise, c.quickest(), c.now.Mono)
	}
	return c.since(p.heard) > limit+c.restSlack()
}

// LinkDown says that the last connection from a transport identity has ended, so that its silence need not be waited out.
func (c *Core) LinkDown(identity string) {
	if seat, ok := c.members.SeatOf(identity); ok {
		c.peers[seat].heard = longAgo
	}
}
