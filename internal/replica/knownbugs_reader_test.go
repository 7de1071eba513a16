//go:build knownbugs

package replica_test

import (
	"testing"

	"tally/internal/api/gen/tallyv1"
	"tally/internal/testing/knownbugs"
)

func TestALearnerThatMissedARevocationShowsItsHolderNothing(t *testing.T) {
	r := newReader(t)
	r.learner.cut(true)
	r.revoke()
	if r.ask(&tallyv1.GetBalanceRequest{Account: new(uint64(1))}) == nil {
		knownbugs.Show(t, "the revoked reader is shown a balance")
	}
}
