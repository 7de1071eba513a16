package archivist

import (
	"testing"
	"time"

	"tally/internal/retention"
	"tally/internal/state"
)

func TestASilentVotersLossLapsesOnlyAfterAWholeRound(t *testing.T) {
	r := record{facts: state.NewFacts(nil), place: "here", findings: map[string]finding{"a": {place: "here", size: 8192, incomplete: true}}}
	since := time.Now()
	later := since.Add(time.Second)
	for found, want := range map[retention.Report]int{
		{Identified: true, Settled: true, Size: 8192, WholeAt: later}:                   1,
		{Identified: true, Settled: true, Size: 8192, WholeAt: since.Add(-time.Second)}: 0,
		{Identified: true, Settled: true, Size: 4096, WholeAt: later}:                   0,
		{Identified: true, Settled: true, Size: 8192, WholeAt: later, Incomplete: true}: 0,
		{Identified: true, Size: 8192, WholeAt: later}:                                  0,
		{Settled: true, Size: 8192, WholeAt: later}:                                     0,
	} {
		if got := r.lapses(map[string]time.Time{"a": since}, found); len(got) != want || len(r.lapses(nil, found)) > 0 {
			t.Errorf("with %+v, %d findings lapse", found, len(got))
		}
	}
}

func TestAVoterTakesItsLossBackOnlyOnceThatIsSettled(t *testing.T) {
	r := record{facts: state.NewFacts(nil), place: "here", findings: map[string]finding{"a": {place: "here", size: 8192, incomplete: true}}}
	for settled, want := range map[bool]int{false: 0, true: 1} {
		if got := r.changes("a", "here", false, retention.Report{Identified: true, Size: 8192, Settled: settled}); len(got) != want {
			t.Errorf("settled %v: it logs %v", settled, got)
		}
	}
}
