//go:build knownbugs

package replica_test

import (
	"testing"

	"tally/internal/testing/knownbugs"
)

func TestALearnerThatIsCutOffAsTheMembershipChangesKeepsItsBalances(t *testing.T) {
	s := newServing(t)
	s.answersAllAt(s.size())
	s.log.Readmit(2)
	s.step()
	if err := s.ask("balance", staleReads["balance"]); err != nil {
		knownbugs.Show(t, "%v", err)
	}
}
