package operator_test

import (
	"errors"
	"testing"

	"tally/internal/testing/kit/testcluster"
)

func TestAVoterWhoseNotaryIsDownPassesItsBarriersThroughItsPeers(t *testing.T) {
	t.Parallel()
	c := startNotarized(t, testcluster.Options{})
	c.MustRun("open", "77")
	c.Notaries[0].Kill()
	c.AwaitAlarm("a", "notary_unreachable")
	c.Await(func() error {
		if out := c.Run("balance", "77", "--node", c.Voters[0].Address); out.Code != 0 {
			return errors.New(out.Stderr)
		}
		return nil
	})
}
