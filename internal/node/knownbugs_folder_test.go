//go:build knownbugs

package node_test

import (
	"strings"
	"testing"

	"tally/internal/ops/operator"
	"tally/internal/testing/kit/testcluster"
	"tally/internal/testing/knownbugs"
)

func TestALearnerDoesNotStartOnAVotersFolder(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{Learners: 1})
	voter, learner := c.Voters[2], c.Learners[0]
	voter.Stop()
	learner.Stop()
	learner.Start("--data", voter.DataDir)
	c.Await(func() error {
		if strings.Contains(learner.Log(), "\ntally: ") {
			_ = learner.Wait() // It has refused.
			return nil
		}
		err := c.Operator.Probe(t.Context(), learner.Address, operator.Ready)
		if err == nil {
			knownbugs.Show(t, "the learner serves from the voter's folder, and writes there")
		}
		return err
	})
}
