package consensus

import (
	"slices"
	"time"

	"tally/verify"
)

// latency predicts how long a seat's clients wait under a leader: the batch reaches the leader,
// the cut reaches each voter, each syncs, and the second signature comes back.
func (c *Core) latency(leader, seat int) time.Duration {
	var signed [seats]time.Duration
	for v := range signed {
		signed[v] = (c.roundTrip(leader, v)+c.roundTrip(v, seat))/2 + c.syncTimeOf(v)
		if s := c.statusOf(v); s != nil && !s.Ready {
			signed[v] = far
		}
	}
	slices.Sort(signed[:])
	// The followers can certify without the leader's signature, but a term starts only after its sync.
	return c.roundTrip(seat, leader)/2 + signed[1] + max(c.syncTimeOf(leader)-c.margin(), 0)
}

func (c *Core) syncTimeOf(seat int) time.Duration {
	if seat == c.me {
		return min(c.syncTime(), far)
	}
	return min(max(c.peers[seat].status.SyncTime, 0), far)
}

// cost sums the latencies under a leader. A seat that is very slow counts the same however slow
// it is, since its clients go elsewhere.
func (c *Core) cost(leader int) (sum time.Duration) {
	for seat := range seats {
		sum += min(c.latency(leader, seat), far/4)
	}
	return sum
}

// clearlyBetter is the hysteresis that keeps the lead from flapping between seats that serve alike.
func (c *Core) clearlyBetter(rival, leader int) bool {
	if rival == NoLeader {
		return false
	}
	var gain, total time.Duration
	for seat := range seats {
		now, then := c.latency(leader, seat), c.latency(rival, seat)
		if min(now, then) < far/4 {
			gain, total = gain+min(now, far/4)-min(then, far/4), total+min(now, then)
		}
	}
	return gain > max(3*c.cfg.Timing.Cut, total/20)
}

// fitToLead reports whether a seat's process is current, and would be proven and admitted in the term described.
func (c *Core) fitToLead(seat int, plan Plan, members verify.Membership) bool {
	s := c.statusOf(seat)
	return s != nil && s.Ready && s.Boot == plan.Boots[seat] && s.Key == members.Seats[seat].Key
}

// successor is the next leader that a hedge names. The two voters that a silent leader leaves serve alike, so it is
// the one that will know the decision first: the one whose peer found the silence first, and so proposed first.
func (c *Core) successor(plan Plan, members verify.Membership, suspect int) int {
	if suspect == NoLeader || !c.silent(suspect) {
		return c.bestLeader(plan, members, suspect)
	}
	first := third(c.me, suspect)
	if !c.late(first) && c.peers[first].status.RoundTrips[suspect] < c.peers[suspect].quickest {
		first = c.me
	}
	if c.fitToLead(first, plan, members) && c.syncTimeOf(first) < c.margin() {
		return first
	}
	return c.bestLeader(plan, members, suspect)
}

// bestLeader returns the fit seat that would serve best, leaving out a suspect, or NoLeader.
func (c *Core) bestLeader(plan Plan, members verify.Membership, suspect int) int {
	leader, lowest := NoLeader, time.Duration(0)
	for seat := range seats {
		if c.cfg.NoFastPath || seat == suspect || !c.fitToLead(seat, plan, members) {
			continue
		}
		if cost := c.cost(seat); leader == NoLeader || cost < lowest {
			leader, lowest = seat, cost
		}
	}
	return leader
}
