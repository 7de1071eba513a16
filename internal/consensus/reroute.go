package consensus

import "time"

// A connection delivers in order, so everything on it waits behind bytes that met a full buffer, a bad
// route or a lost packet, even once the trouble is over. The caller keeps idle connections to each peer,
// and the core says when to try one. Trying costs nothing, since messages may arrive in any order.

// Paths is how many connections to each peer the caller takes in turn.
const Paths = 3

// late reports that the link to a seat takes far longer than it has been seen to.
func (c *Core) late(seat int) bool { return c.roundTrip(c.me, seat) > c.usual(seat) }

// lateToThird is late for the third voter's link to a seat.
func (c *Core) lateToThird(seat int) bool {
	other := third(c.me, seat)
	return c.roundTrip(other, seat) > c.distance(other, seat)+c.cfg.Timing.Jump()
}

// usual is the longest round trip to a seat that is not late.
func (c *Core) usual(seat int) time.Duration { return c.peers[seat].quickest + c.cfg.Timing.Jump() }

// waitsFor reports that nothing will be decided soon without a seat, because the third voter has fallen silent.
func (c *Core) waitsFor(seat int) bool {
	return (c.term.closing || c.since(c.progress.at) > c.margin()) && c.silent(third(c.me, seat)) && !c.silent(seat) && c.busy()
}

// reroute moves each late link to another connection, if one is worth trying.
func (c *Core) reroute() {
	for seat := range seats {
		if seat == c.me {
			continue
		}
		p := &c.peers[seat]
		if c.late(seat) && c.since(p.reroutedAt) >= c.rerouteAfter(seat) && c.now.Mono >= p.clearAt[0] {
			c.out.Reroute = append(c.out.Reroute, c.members.Seats[seat].Identity)
			p.reroutedAt, c.progress.statusAt = c.now.Mono, longAgo
			p.clearAt = [...]time.Duration{p.clearAt[1], c.now.Mono + c.roundTrip(c.me, seat)/2 + c.cfg.Timing.Patience}
		}
		p.overtook = false
	}
}

// rerouteAfter spaces the tries, because one made while the trouble lasts clogs that connection too.
func (c *Core) rerouteAfter(seat int) time.Duration {
	switch timing, other := c.cfg.Timing, third(c.me, seat); {
	case c.peers[seat].overtook:
		return 0
	case c.waitsFor(seat) && c.peers[other].roundTrip <= c.usual(other): // if both were late, the trouble is here
		return max(timing.Patience, c.since(c.progress.at)/2)
	default:
		return 5 * timing.Settle
	}
}
