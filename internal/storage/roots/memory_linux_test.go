//go:build slow

package roots_test

import (
	"errors"
	"strings"
	"testing"

	"tally/internal/testing/kit/testcluster"
)

func TestALearnerServesNoForkOfResumedMemoryInsideThePackThatIsGivenUp(t *testing.T) {
	t.Parallel()
	c, learner := forkInsideALostPack(t, (*testcluster.Node).CopyWithMemory, func(*testcluster.Cluster) {})
	c.Await(func() error {
		if c.Run("health", learner.Address).Code == 0 {
			t.Error("the learner serves another history")
			return nil
		}
		status, _ := c.Operator.Status(c.Context(), learner.Address) // It may not listen yet.
		for _, alarm := range status.GetAlarms() {
			if alarm.GetCode() == "conflict" || strings.Count(alarm.GetDetail(), "no notaries") == len(c.Voters) {
				return nil
			}
		}
		return errors.New("it has neither rejoined nor been refused by every voter")
	})
}
