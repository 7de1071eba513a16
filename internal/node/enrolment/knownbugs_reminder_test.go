//go:build knownbugs

package enrolment_test

import (
	"net/http"
	"testing"

	"tally/internal/testing/kit/testcluster"
	"tally/internal/testing/knownbugs"
)

func TestARevocationHoldsBeforeTheOnlyLearnerThatKeptItHasToldAVoter(t *testing.T) {
	c := startWith(t, testcluster.Options{Learners: 1})
	alice := c.revokeAndHaveTheVotersForget()
	c.Learners[0].Stop()
	c.startVoters()
	for i, n := range c.Voters {
		if post(c.Context(), c.webOf(alice), n, "LedgerService/Open", opening(100+i), func() {}) == http.StatusOK {
			knownbugs.Show(t, "%s has saved a revoked user's command", n.Name)
		}
	}
	c.Learners[0].Start()
	c.awaitLoggedRevocation(alice)
}
