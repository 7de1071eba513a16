package operator_test

import (
	"testing"

	"tally/internal/testing/kit/testcluster"
)

func TestAVoterThatIsRetiredByNoticeLeadsALearnerToTheNewVoters(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Learners: 1})
	learner, first := c.Learners[0], c.Voters[0]
	learner.Stop()
	first.Stop() // So its log lacks the handover, and the others bar it from then on.
	for _, old := range c.Voters {
		newcomer := candidate(c, old.Name+"2")
		c.MustRun("replace", old.Name, "--with", newcomer.Address)
		newcomer.AwaitReady()
		if old == first {
			old.Start()
			old.AwaitOwnAlarm("voter_retired")
		} else {
			old.Kill()
		}
	}
	learner.Start()
	learner.AwaitReady()
}
