package backup_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tally/internal/testkit/testcluster"
)

func TestAVoterAndALearnerAreRestoredUnderLoad(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{Learners: 1})
	load, voter, learner := c.StartLoad(), c.Voters[1], c.Learners[0]
	dir := filepath.Join(t.TempDir(), "monday")
	c.MustRun("backup", dir, "--config", voter.Dir)
	c.MustRun("backup", dir, "--check", "--genesis", filepath.Join(voter.Dir, "genesis.json"))
	c.MustRun("audit", dir)
	c.MustFail(1, []string{"backup", dir, "--config", voter.Dir}, "not empty")
	c.MustFail(1, []string{"restore", dir, "--config", voter.Dir, "--overwrite"}, "stop that node")

	for _, n := range []*testcluster.Node{voter, learner} {
		load.AwaitProgress()
		n.Kill()
		c.MustFail(1, []string{"restore", dir, "--config", n.Dir}, "--overwrite")
		if out := c.MustRun("restore", dir, "--config", n.Dir, "--overwrite", "--dry-run"); !strings.Contains(out, "Nothing was changed") {
			t.Errorf("a dry run said: %s", out)
		}
		c.MustRun("restore", dir, "--config", n.Dir, "--overwrite")
		n.Start()
		n.AwaitReady()
	}
	load.Finish(voter, learner)
	memberships := voter.Status().GetMemberships()
	if was, is := memberships[0].GetSeats()[1], memberships[len(memberships)-1].GetSeats()[1]; is.GetGeneration() <= was.GetGeneration() {
		t.Errorf("the restored voter still has generation %d", is.GetGeneration())
	}

	if err := os.Truncate(filepath.Join(dir, "head"), 10); err != nil {
		t.Fatal(err)
	}
	c.MustFail(6, []string{"backup", dir, "--check"}, "head has changed")
}
