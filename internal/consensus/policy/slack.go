package policy

import (
	"time"

	"tally/verify"
)

// Slack is how long a voter's batches and signatures may wait for company on their way to one peer.
// A packet costs both ends a system call and a wake-up, however little it holds.
type Slack struct{ Batch, Signature time.Duration }

// Slack takes half of the time that the peer has to spare, and leaves the rest for jitter and lost packets.
func (m *Map) Slack(leader, from, to int) (s Slack) {
	if leader == NoLeader || leader == from {
		return s
	}
	usable := func(spare time.Duration) time.Duration { return min(max(spare/2, 0), 2*m.Cut) }
	// A follower needs a batch only when the cut that names it has come round by the leader.
	s.Batch = usable((m.RoundTrip[from][leader] + m.RoundTrip[leader][to] - m.RoundTrip[from][to]) / 2)
	// The last of three signatures is needed only if one of the others fails.
	var others time.Duration
	for v := range verify.Seats {
		if v != from {
			others = max(others, m.signed(leader, v, to))
		}
	}
	s.Signature = usable(m.signed(leader, from, to) - others)
	return s
}
