//go:build knownbugs

package enrolment_test

import (
	"testing"

	"tally/internal/testing/kit/testcluster"
	"tally/internal/testing/knownbugs"
)

func TestAClientThatHasNotRefreshedTakesNoReplacedKeyForANode(t *testing.T) {
	c := cluster{Cluster: testcluster.Start(t, testcluster.Options{}), t: t}
	c.Voters[0].Stop()
	stolen := c.copyOf(c.Voters[0].Dir)
	c.MustRun("credentials", "renew", "a", "--dir", c.Dir)
	c.Voters[0].Start()
	c.awaitEndOf(stolen, c.Voters...)
	if _, user := c.Party("admin"); user.Keeper.Confirm(certificateIn(stolen)) == nil {
		knownbugs.Show(t, "a client would send its commands to the holder of a's old key")
	}
}
