package operator_test

import (
	"errors"
	"path/filepath"
	"strings"
	"testing"

	"tally/internal/credentials/pki"
	"tally/internal/ops/operator"
	"tally/internal/testing/kit/testcluster"
)

func TestALearnerAtASeatsAddressIsNoVoterToARestore(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{NoNotaries: true})
	a, b, backup := c.Voters[0], c.Voters[1], filepath.Join(t.TempDir(), "monday")
	mustSave(t, c, "open", a)
	a.Stop()
	c.MustRun("backup", backup, "--config", a.Dir)
	restore := []string{"restore", backup, "--config", a.Dir, "--overwrite"}
	c.MustRun(append(restore, "--dry-run")...)
	a.Start()
	c.AwaitVoting()
	b.Kill()
	c.AddNode("heir", pki.Learner).Start("--listen", b.Address)
	c.Await(func() error { return c.Operator.Probe(c.Context(), b.Address, operator.Ready) })
	a.Stop()
	c.Await(func() error {
		out := c.Run(append(restore, "--timeout", "2s")...)
		if out.Code == 0 {
			t.Fatal("it deleted the log")
		}
		if !strings.Contains(out.Stderr, "heir answers at") {
			return errors.New(out.Stderr)
		}
		return nil
	})
}

func TestWaitingForStatusPassesOnlyALearnerThatStillReports(t *testing.T) {
	testcluster.Simulate(t, func(t *testing.T) {
		c := testcluster.Start(t, testcluster.Options{NoNotaries: true})
		branch := c.AddNode("branch", pki.Learner)
		branch.Start(dialOnly(branch)...)
		awaitReport(c, branch, mustSave(t, c, "open").Index)
		c.MustRun("status", "--wait")
		branch.Kill()
		c.MustFail(exitUnhealthy, []string{"status", "--wait", "--timeout", "3s"}, "branch")
	})
}
