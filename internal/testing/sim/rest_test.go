package sim

import (
	"slices"
	"testing"
	"time"
)

// rest stops the load until the voters have rested for a while. The next commands come after gap.
func (s *bench) rest(gap time.Duration) {
	for _, m := range s.machines {
		m.core.AllowRest(true)
	}
	s.pace = gap
	s.measure(2 * ms)
	s.pace = ms
}

func TestRestCostsTheFirstCommandsNothing(t *testing.T) {
	t.Parallel()
	s := newBench(t, 12*ms, 22*ms, 28*ms)
	before := s.report(c)
	for gap := 1500 * ms; gap < 1560*ms; gap += 13 * ms {
		s.rest(gap)
		s.measure(gap + 400*ms)
		if after := s.report(c); after.Term != before.Term || after.Hedges != before.Hedges || slices.Max(s.worst[:]) > 24*ms {
			t.Fatalf("the term went from %d to %d, with latencies of %v", before.Term, after.Term, s.worst)
		}
	}
	s.machines[a].pausedUntil = s.now + time.Hour
	s.measure(time.Second)
	if s.gap > 75*ms {
		t.Errorf("after the rest, a takeover left a gap of %v", s.gap)
	}
}

func TestALeaderThatFailsWhileAllRestIsReplaced(t *testing.T) {
	t.Parallel()
	for _, before := range []time.Duration{ms, 40 * ms, 200 * ms} {
		s := newBench(t, 12*ms, 22*ms, 28*ms)
		s.rest(2 * time.Second)
		s.measure(2*time.Second - before)
		s.machines[a].pausedUntil = s.now + time.Hour
		s.measure(time.Second)
		if worst := max(s.worst[b], s.worst[c]); worst == 0 || worst > 170*ms {
			t.Errorf("with the leader paused %v before the first commands, they took %v", before, s.worst)
		}
	}
}
