package testcluster_test

import (
	"testing"

	"tally/internal/testing/kit/testcluster"
)

func TestASimulatedClusterLosesNothingThroughAStoppedVoterAndARebootOfAll(t *testing.T) {
	testcluster.Simulate(t, func(t *testing.T) {
		c := testcluster.Start(t, testcluster.Options{Learners: 1})
		load := c.StartLoad()
		c.Voters[0].Stop()
		load.AwaitProgress()
		c.Voters[1].Stop()
		c.Voters[2].Stop()
		for _, n := range c.Voters {
			n.LoseMark()
			n.Start()
		}
		load.Finish(c.Voters[0], c.Learners[0])
		c.MustRun("submit", "afterwards")
	})
}
