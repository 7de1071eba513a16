package sim

import (
	"testing"
	"time"
)

func TestOnlyALossThatCameBeforeASnapshotWasFoundOutExcusesAStop(t *testing.T) {
	t.Parallel()
	for name, want := range map[string]struct {
		early, wipes bool // b is harmed before a is found out, and loses its data
		excused      bool
	}{
		"two at once":            {true, true, true},
		"one after the other":    {false, true, false},
		"the other has its data": {true, false, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newNotarised(t)
			for _, m := range s.machines {
				m.core.UseCounts()
			}
			image := s.machines[a].takeImage()
			s.pass(100 * ms)
			s.machines[a].notary.downUntil = s.now + time.Second
			s.machines[a].revertTo(image)
			if s.machines[b].halt(); want.early {
				s.machines[b].harm()
			}
			s.pass(2 * time.Second)
			s.machines[c].halt() // So nobody is readmitted.
			if want.wipes {
				s.machines[b].disk = disk{}
				s.machines[b].harm()
			}
			switchOn(s.machines[b])
			s.pass(time.Second)
			if s.result.Stats["snapshots found out"] == 0 || s.lostTwoAtOnce() != want.excused {
				t.Errorf("excused: %v, after %v\n%s", s.lostTwoAtOnce(), s.result.Stats, s.describe())
			}
		})
	}
}
