package policy

import (
	"slices"
	"time"

	"tally/verify"
)

// NoLeader stands for no seat.
const NoLeader = verify.Seats

// Map is what a voter knows of the three seats and the links between them.
type Map struct {
	RoundTrip [verify.Seats][verify.Seats]time.Duration
	Distance  [verify.Seats][verify.Seats]time.Duration // the quickest that each round trip has been, or Far
	Sync      [verify.Seats]time.Duration
	Behind    [verify.Seats]bool // it cannot sign now

	Margin time.Duration // see [Timing.Margin]
	Cut    time.Duration
}

// Latency predicts how long a seat's clients wait under a leader: the batch reaches the leader,
// the cut reaches each voter, each syncs, and the second signature comes back.
func (m *Map) Latency(leader, seat int) time.Duration {
	var signed [verify.Seats]time.Duration
	for v := range signed {
		signed[v] = m.signed(leader, v, seat)
	}
	slices.Sort(signed[:])
	// The followers can certify without the leader's signature, but a term starts only after its sync.
	return m.RoundTrip[seat][leader]/2 + signed[1] + max(m.Sync[leader]-m.Margin, 0)
}

// signed is the time from a leader's cut until a voter's signature of it reaches a seat.
func (m *Map) signed(leader, voter, seat int) time.Duration {
	if m.Behind[voter] {
		return Far
	}
	return (m.RoundTrip[leader][voter]+m.RoundTrip[voter][seat])/2 + m.Sync[voter]
}

// abandoned is the latency at which a seat's clients have gone elsewhere, so that any more counts the same.
const abandoned = Far / 4

// cost sums the three regions' latencies. The clients of an absent seat send to the leader, so the nearer that is the better.
func (m *Map) cost(leader int) (sum time.Duration) {
	for seat := range verify.Seats {
		latency := m.Latency(leader, seat)
		sum += min(latency, abandoned)
		if latency >= abandoned && slices.Max(m.Distance[seat][:]) < Far {
			sum += m.Distance[seat][leader]
		}
	}
	return sum
}

// Lose takes a seat as absent, before its round trips have grown to show that.
func (m *Map) Lose(seat int) { m.Delay(seat, Far) }

// Delay lengthens both of a seat's round trips.
func (m *Map) Delay(seat int, by time.Duration) {
	for other := range verify.Seats {
		if other != seat {
			longer := min(m.RoundTrip[seat][other]+by, Far)
			m.RoundTrip[seat][other], m.RoundTrip[other][seat] = longer, longer
		}
	}
}

// Best returns the candidate that would serve best, or NoLeader.
func (m *Map) Best(candidates [verify.Seats]bool) int {
	leader, lowest := NoLeader, time.Duration(0)
	for seat, candidate := range candidates {
		if !candidate {
			continue
		}
		if cost := m.cost(seat); leader == NoLeader || cost < lowest {
			leader, lowest = seat, cost
		}
	}
	return leader
}

// ClearlyBetter is the hysteresis that keeps the lead from flapping between seats that serve alike.
func (m *Map) ClearlyBetter(rival, leader int) bool {
	if rival == NoLeader {
		return false
	}
	var gain, total time.Duration
	for seat := range verify.Seats {
		now, then := m.Latency(leader, seat), m.Latency(rival, seat)
		if min(now, then) < abandoned {
			gain, total = gain+min(now, abandoned)-min(then, abandoned), total+min(now, then)
		}
	}
	return gain > max(3*m.Cut, total/20)
}

// Overtakes reports whether a seat whose batch is so late would gain by hedging in favour of a rival.
func (m *Map) Overtakes(rival, leader, seat int, lateness time.Duration) bool {
	if rival == NoLeader {
		return false
	}
	clearly := m.Latency(rival, seat) + m.Margin
	return lateness > clearly && m.Latency(leader, seat) > clearly && m.ClearlyBetter(rival, leader)
}
