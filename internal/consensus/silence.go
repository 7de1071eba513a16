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
	return c.cfg.Timing.Margin(noise, min(c.peers[0].quickest, c.peers[1].quickest, c.peers[2].quickest), c.now.Mono)
}

// CrowdedUntil says until when this voter's links are full.
func (c *Core) CrowdedUntil(t time.Duration) { c.progress.crowdedUntil = t }

func (c *Core) queueing() policy.Queueing {
	return policy.Queueing{Deaf: c.since(c.progress.deafAt), Crowded: c.now.Mono < c.progress.crowdedUntil}
}

func (c *Core) silent(seat int) bool { return c.since(c.peers[seat].heard) > c.margin()+c.restSlack() }

// LinkDown says that the last connection from a transport identity has ended, so that its silence need not be waited out.
func (c *Core) LinkDown(identity string) {
	if seat, ok := c.members.SeatOf(identity); ok {
		c.peers[seat].heard = longAgo
	}
}
