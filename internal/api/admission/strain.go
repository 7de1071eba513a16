package admission

import "time"

const (
	// smallQueue may be in the lane whatever the delay, until there is an overload.
	smallQueue = 256 << 10
	// overloadBytes is how much must have waited its turn, with no lull, to make an overload.
	overloadBytes = restingWindow
	// lull is the time without a queue that ends an overload. It outlasts the trip of a far client's next commands.
	lull = 200 * time.Millisecond
)

// strain tells an overload from a pause or a burst. All three make commands late, so it counts work and not time:
// only an overload keeps a queue up while much goes through it.
type strain struct {
	passed int
	endsAt time.Duration // or zero while commands wait
}

// note counts commands that have left the queue, and says whether others still wait.
func (s *strain) note(cost int, waiting bool, now time.Duration) {
	if s.ended(now) {
		s.passed = 0
	}
	s.passed, s.endsAt = s.passed+cost, now+lull
	if waiting {
		s.endsAt = 0
	}
}

func (s *strain) ended(now time.Duration) bool { return s.endsAt != 0 && now > s.endsAt }

func (s *strain) overloaded(now time.Duration) bool { return s.passed > overloadBytes && !s.ended(now) }
