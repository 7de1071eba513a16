package window

import "time"

const (
	// spell is the least time over which a rate is measured. It outlasts a busy host's pauses, a change
	// of leader, and the trip of a far client's next commands.
	spell = 200 * time.Millisecond
	// lasting is how long a backlog that does not grow must stand to count as an overload. That of a short fault is gone by then.
	lasting = time.Second
	// excess is more bytes that come, for each that is saved, than noise could make it seem.
	excess = 1.4
)

// strain is an unbroken run of rounds that were full or late. A pause, a longer way and an overload all make one.
// But after a pause fewer commands come than are saved, on a longer way just as many, and only in an overload more.
type strain struct {
	since time.Duration // zero if there is none
	whole work          // since then

	// The spell that is being measured.
	work           work
	inHand, rounds int

	// The last whole one.
	saved   rates
	demand  float64 // what came for each byte that was saved, or zero
	growing int     // spells in a row in which that was in excess
}

// note takes a round of the run, and reports whether it ends a spell, which has at least so many.
// The first round only starts the run, since it holds the pause or the step.
func (s *strain) note(r *round, rounds int) (ended bool) {
	if s.since == 0 {
		s.since, s.inHand = r.end, r.inHand
		return false
	}
	s.work.add(r.work())
	s.whole.add(r.work())
	if s.rounds++; s.work.took < spell || s.rounds < rounds {
		return false
	}
	s.saved, s.demand = s.work.rates(), 1+float64(r.inHand-s.inHand)/s.work.lane
	if s.growing++; s.demand < excess {
		s.growing = 0
	}
	s.work, s.inHand, s.rounds = work{}, r.inHand, 0
	return true
}

// standing reports a backlog that does not drain. That is how a flood looks once its senders have used up their credit.
func (s *strain) standing() bool { return s.demand > 0.95 }
