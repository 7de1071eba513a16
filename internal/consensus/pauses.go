package consensus

import (
	"time"

	"tally/internal/consensus/policy"
)

// pauses is what this voter knows of how each voter's host holds it up.
type pauses struct {
	usualSync time.Duration
	sync      policy.Delay
	judgedAt  time.Duration
	behindAt  time.Duration // when this voter was last not ready
	own       policy.Steadiness
	ledSince  time.Duration // when the lead last moved
}

// noteLeader comes before each term, and holds off a leader that has had to be replaced.
func (c *Core) noteLeader(next int) {
	old := c.term.plan.Leader
	if old == next {
		return
	}
	if old != NoLeader && old != c.me && c.seated() && c.term.startedAt != 0 {
		p, failed := &c.peers[old], c.term.hedgedAt != longAgo || c.silent(old)
		p.holdOff = c.cfg.Timing.HoldOff(p.holdOff, failed, c.since(c.pauses.ledSince))
	}
	c.pauses.ledSince = c.now.Mono
}

// judgePauses runs before each Status.
func (c *Core) judgePauses() {
	p, t := &c.pauses, c.cfg.Timing
	p.usualSync = smooth(p.usualSync, c.syncTime())
	if c.ready() {
		p.sync.Note(t, c.syncTime()-p.usualSync, c.since(p.judgedAt))
	} else { // The syncs of a catch-up are long, and say nothing of the host.
		p.behindAt = c.now.Mono
	}
	p.judgedAt = c.now.Mono
	for seat := range seats {
		steadiest := far
		for _, other := range [...]int{(seat + 1) % seats, (seat + 2) % seats} {
			// A mean starts from zero, so a voter that is much younger would pass for steady.
			if c.statusOf(other) != nil && c.readyFor(other) > min(t.PauseLife(), c.readyFor(seat)*2/3) {
				steadiest = min(steadiest, c.delayOf(other))
			}
		}
		c.steadiness(seat).Judge(t, c.delayOf(seat), steadiest, c.now.Mono)
	}
}

func (c *Core) readyFor(seat int) time.Duration {
	if seat == c.me {
		return c.since(c.pauses.behindAt)
	}
	return c.since(c.peers[seat].behindAt)
}

func (c *Core) steadiness(seat int) *policy.Steadiness {
	if seat == c.me {
		return &c.pauses.own
	}
	return &c.peers[seat].steadiness
}

// delayOf is by how much a seat's host holds up its voter. A pause shows in its syncs and on both its links,
// which an uneven disk, a bad line and a peer's pause do not. Before rules 6 no Status can say it, so it is zero for all.
func (c *Core) delayOf(seat int) time.Duration {
	switch {
	case seat != c.me:
		return min(max(c.peers[seat].status.Delay, 0), far)
	case !c.sixthRules:
		return 0
	}
	return min(c.pauses.sync.Mean, c.peers[(seat+1)%seats].delay.Mean, c.peers[(seat+2)%seats].delay.Mean)
}

// spared reports that a follower falters, and that the leader is steady and has room for that one's work.
func (c *Core) spared(seat int) bool {
	leader, boots := c.term.plan.Leader, c.term.plan.Boots
	return leader != NoLeader && c.steadiness(seat).Falters(c.now.Mono) && !c.steadiness(leader).Falters(c.now.Mono) &&
		c.now.Mono >= c.progress.crowdedUntil && c.lane(boots[seat]).bytes+c.lane(boots[leader]).bytes < maxSpared
}

// maxSpared is the most that those two lanes may hold, which is about a second's batches. A flood needs all three voters.
const maxSpared = 2 * maxRetold

// Faltering reports that this voter's clients do better to send their commands to the leader, and to expect receipts from all three.
func (c *Core) Faltering() bool { return c.seated() && c.spared(c.me) }
