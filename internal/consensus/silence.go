package consensus

import "time"

// fading is the longest of some recent durations. It halves with every life that passes.
type fading struct{ length, at time.Duration }

func (f fading) left(now, life time.Duration) time.Duration {
	return f.length >> min((now-f.at)/life, 63)
}

// raise takes a length that is longer, or so nearly as long that it confirms the old one.
func (f *fading) raise(length, now, life time.Duration) {
	if length > f.left(now, life)*3/4 {
		*f = fading{length, now}
	}
}

func (c *Core) noiseLife() time.Duration { return 2 * c.cfg.Timing.Settle }

// heldUp is the time without any event after which a voter cannot tell who else was silent.
func (c *Core) heldUp() time.Duration { return c.cfg.Timing.Status + c.cfg.Timing.Silence/2 }

// hear notes a message from a seat, and learns from each short silence that was that seat's alone and ended
// by itself. It takes two to make noise: one hiccup must not make the next real fault slower to find.
func (c *Core) hear(seat int) {
	if !c.seated() || seat == c.me {
		return
	}
	p, now := &c.peers[seat], c.now.Mono
	gap := c.since(p.heard)
	if min(gap, c.since(c.peers[third(c.me, seat)].heard)) > c.heldUp() {
		c.progress.deafAt = now
	}
	if gap < c.cfg.Timing.Patience && c.progress.deafAt <= p.heard && p.status.Ready {
		p.noise.raise(min(gap, p.hiccup.left(now, c.noiseLife())), now, c.noiseLife())
		p.hiccup.raise(gap, now, c.noiseLife())
	}
	p.heard = now
}

// margin is the silence or extra delay that is taken as the leader's fault. It grows for a leader on a starved
// host or a jittery link, since hedging there would only move the lead in circles. It also grows with the
// map, since a takeover costs two round trips however soon it starts.
func (c *Core) margin() time.Duration {
	timing := c.cfg.Timing
	quickest := min(c.peers[0].quickest, c.peers[1].quickest, c.peers[2].quickest)
	margin := max(timing.Silence, min(quickest/2, timing.Patience))
	if leader := c.term.plan.Leader; leader != NoLeader {
		return max(margin, c.peers[leader].noise.left(c.now.Mono, c.noiseLife())*3/2)
	}
	return margin
}

func (c *Core) silent(seat int) bool { return c.since(c.peers[seat].heard) > c.margin() }

// LinkDown says that the last connection from a transport identity has ended, so that its silence need not be waited out.
func (c *Core) LinkDown(identity string) {
	if seat, ok := c.members.SeatOf(identity); ok {
		c.peers[seat].heard = longAgo
	}
}
