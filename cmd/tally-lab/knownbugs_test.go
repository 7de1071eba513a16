//go:build knownbugs

package main

import (
	"testing"

	"tally/internal/testing/knownbugs"
	labreport "tally/internal/testing/lab/report"
)

func TestEveryCommandIsSavedInTimeUnderMixedFaults(t *testing.T) {
	report := reportOf(t, 0, "run", "../../scenarios/mixed-tight.json")
	if p99 := report.Latency.P99; p99 == nil || *p99 > 50 || report.Saved < report.Submitted {
		knownbugs.Show(t, "the p99 is %s ms, and %d of %d commands were saved", labreport.Figure(p99), report.Saved, report.Submitted)
	}
}
