package policy

import "time"

// Transit is how long the longest messages have lately taken to arrive, from their first byte to their last.
type Transit struct{ longest fading }

// Note learns from one message.
func (r *Transit) Note(t Timing, took, now time.Duration) {
	r.longest.raise(took, now, t.TransitLife())
}

// Left is zero for what holds up no Status.
func (r *Transit) Left(t Timing, now time.Duration) time.Duration {
	if r.longest.length == 0 {
		return 0
	}
	if left := r.longest.left(now, t.TransitLife()); left >= t.Status {
		return left
	}
	return 0
}

// Stretched allows for messages that take so long to arrive. It doubles that, since the next may share its link with another.
func (t Timing) Stretched(transit time.Duration) Timing {
	more := 2 * min(transit, Far)
	t.Silence, t.Patience, t.Keep = t.Silence+more, t.Patience+more, t.Keep+2*more
	return t
}
