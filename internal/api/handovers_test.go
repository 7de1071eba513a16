package api

import (
	"testing"

	"tally/internal/testing/kit/logtest"
	"tally/verify"
)

func TestNoHandoverLiesPastTheVerifiedIndex(t *testing.T) {
	log := logtest.New("handovers")
	log.Fill(3)
	first := log.Readmit(1).Certificate.Size
	log.Fill(3)
	second := log.Readmit(2).Certificate.Size
	for size, want := range map[uint64]int{first - 1: 0, first: 1, second - 1: 1, second: 2} {
		prefix := logtest.Must(verify.ReopenAt(log.History(), log.Tree.Frontier(size)))
		if got := len(handoversWithin(prefix, 0)); got != want {
			t.Errorf("the first %d entries have %d handovers, and it gives %d", size, want, got)
		}
	}
}
