//go:build knownbugs && slow && linux

package roots_test

import (
	"errors"
	"testing"

	"tally/internal/testing/kit/testcluster"
	"tally/internal/testing/knownbugs"
)

func TestALearnerSeesAForkOfResumedMemoryInsideThePackThatIsGivenUp(t *testing.T) {
	c, learner := forkInsideALostPack(t, (*testcluster.Node).CopyWithMemory, func(*testcluster.Cluster) {})
	c.Await(func() error {
		if c.Run("health", learner.Address).Code == 0 {
			knownbugs.Show(t, "the learner serves another history")
			return nil
		}
		status, _ := c.Operator.Status(c.Context(), learner.Address) // It may not listen yet.
		for _, alarm := range status.GetAlarms() {
			if alarm.GetCode() == "conflict" {
				return nil
			}
		}
		return errors.New("it has neither rejoined nor seen the fork")
	})
}
