package sim

import (
	"testing"
	"time"

	"tally/verify"
)

func TestTheLogOutrunsOnlyOneVotersApplyingAndTheSecondsOnlyInAnOutage(t *testing.T) {
	t.Parallel()
	s := newPacedBench(t, 100*ms, 12*ms, 22*ms, 28*ms)
	var behind [verify.Seats]bool
	s.every(5*ms, func() bool {
		for seat, m := range s.machines {
			m.core.NoteApplying(behind[seat])
		}
		return true
	})
	want := func(when string, wait time.Duration, mayOutrun, fit bool) {
		t.Helper()
		s.measure(wait)
		if core := s.machines[b].core; core.MayOutrunApplying() != mayOutrun || core.Fit() != fit {
			t.Errorf("%s, it may outrun its applying: %v, and is fit: %v", when, core.MayOutrunApplying(), core.Fit())
		}
	}
	behind[b] = true
	want("alone behind", 100*ms, true, false)
	behind[c] = true
	want("with a second one behind", 100*ms, false, false)
	s.machines[a].pausedUntil = s.now + time.Hour
	want("with nobody ahead", time.Second, false, true)
	behind[c] = false
	want("in an outage", time.Second, true, false)
	want("after a long outage", s.timing.Outage(), false, false)
}
