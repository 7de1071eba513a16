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
		for range 4 {
			s.Note(timing, c.best)
			for range span {
				s.Note(timing, c.usual)
			}
		}
		if got := s.Cut(timing); (got - c.want).Abs() > 10*us {
			t.Errorf("%+v: got %v", c, got)
		}
	}
}

func TestADiskThatHasBecomeSlowerIsOnlySlow(t *testing.T) {
	var s Strain
	timing := DefaultTiming()
	s.Note(timing, time.Millisecond)
	for range 3 * span {
		s.Note(timing, 5*time.Millisecond)
	}
	if got := s.Cut(timing); got != timing.Cut {
		t.Errorf("it cuts every %v", got)
	}
}
