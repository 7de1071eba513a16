package policy

import (
	"testing"
	"time"
)

func TestCutsFollowWhatWritesLoseAndNotWhatTheyTake(t *testing.T) {
	const us = time.Microsecond
	for _, c := range []struct{ best, usual, want time.Duration }{
		{300 * us, 700 * us, 1000 * us}, {300 * us, 1300 * us, 2000 * us}, {300 * us, 9000 * us, 4000 * us}, {9000 * us, 9000 * us, 1000 * us},
	} {
		var s Strain
		timing := DefaultTiming()
		s.Note(timing, c.best)
		for range 1000 {
			s.Note(timing, c.usual)
		}
		if got := s.Cut(timing); (got - c.want).Abs() > 10*us {
			t.Errorf("%+v: got %v", c, got)
		}
	}
}
