//go:build knownbugs

package enrolment

import (
	"errors"
	"testing"
	"time"

	"tally/internal/net/enrol"
	"tally/internal/net/pki"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/knownbugs"
)

func TestABackdatedKeyThatAnEarlierReleaseListedIsTracedToTheSecondRoot(t *testing.T) {
	authority := logtest.Must(pki.CreateAuthority(t.TempDir(), "cluster"))
	defer authority.Close()
	testkit.Must(t, errors.Join(authority.BeginRotation(), authority.FinishRotation(), authority.BeginRotation()))
	thief := enrol.Holder{Keys: []enrol.Key{{Start: time.Now().AddDate(0, 0, -9).Unix()}}}
	if root := describe("admin", thief, logtest.Must(authority.Trust())).GetKeys()[0].GetRoot(); root != 2 {
		knownbugs.Show(t, "its root is given as %d, so the end of the rotation does not revoke it", root)
	}
}
