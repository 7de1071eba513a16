package node_test

import (
	"testing"

	"tally/internal/testing/kit/testcluster"
)

func TestNoLearnerOrNotaryStartsOnAnothersFolder(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Learners: 1})
	for role, pair := range map[string]struct{ node, owner *testcluster.Node }{
		"learner": {c.Learners[0], c.Voters[2]},
		"notary":  {c.Notaries[0], c.Notaries[2]},
	} {
		pair.node.Stop()
		pair.owner.Stop()
		start := []string{role, "--config", pair.node.Dir, "--mark-dir", pair.node.MarkDir, "--data", pair.owner.DataDir}
		c.MustFail(exitFailed, start, "is that of "+pair.owner.Name)
	}
}
