package operator_test

import (
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"testing"

	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/testcluster"
	"tally/internal/testing/kit/testprogram"
)

// upgrading is a cluster with one learner that an earlier release has made and runs.
type upgrading struct {
	*testcluster.Cluster
	t       *testing.T
	program string
	old     map[*testcluster.Node]func() // stops each node that is not yet upgraded
}

func startUpgrading(t *testing.T, release string) *upgrading {
	t.Helper()
	u := &upgrading{t: t, program: testprogram.Release(t, release), old: map[*testcluster.Node]func(){}}
	u.Cluster = testcluster.New(t, testcluster.Options{Learners: 1, NoNotaries: true, Unattended: true})
	initOld(t, u.program, u.Cluster)
	each(u.nodes(), u.startOld)
	t.Cleanup(func() {
		for _, stop := range u.old {
			stop()
		}
	})
	return u
}

func (u *upgrading) nodes() []*testcluster.Node { return slices.Concat(u.Voters, u.Learners) }

func (u *upgrading) startOld(n *testcluster.Node) {
	role := "voter"
	if n == u.Learners[0] {
		role = "learner"
	}
	u.old[n] = startOld(u.t, u.program, role, n)
}

// upgrade is one step of the runbook.
func (u *upgrading) upgrade(n *testcluster.Node) {
	u.old[n]()
	delete(u.old, n)
	n.Start()
	u.MustRun("status", "--wait")
}

// cutPower brings every node back on the build that it ran.
func (u *upgrading) cutPower() {
	for _, n := range u.nodes() {
		if stop := u.old[n]; stop != nil {
			stop()
		} else {
			n.Kill()
		}
	}
	for _, n := range u.nodes() {
		if reboot(u.t, n); u.old[n] != nil {
			u.startOld(n)
		} else {
			n.Start()
		}
	}
}

func TestAPowerCutAtEachStepOfAnUpgradeIsResumedWithAWitness(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	u := startUpgrading(t, testprogram.Release5)
	const moved = "--old-host-off" // The voters run on other mark folders than tally init chose.
	resumeAsBefore := func(flags ...string) {
		u.Await(func() error {
			out, err := exec.CommandContext(t.Context(), u.program, resume(append(flags, moved, "--connection", u.UserDir("admin"))...)...).CombinedOutput()
			if err != nil {
				return fmt.Errorf("the earlier release's command: %w: %s", err, out)
			}
			return nil
		})
	}
	resumeAsBefore("--no-witnesses") // the first start
	mustSave(t, u.Cluster, "open", u.Learners...)
	u.Learners[0].AwaitWitness()
	u.cutPower()
	resumeAsBefore()
	for _, n := range []*testcluster.Node{u.Voters[0], u.Learners[0], u.Voters[1], u.Voters[2]} {
		u.upgrade(n)
		u.Learners[0].AwaitWitness()
		u.cutPower()
		if out := u.MustRun(resume(moved)...); !strings.Contains(out, "1 of 1 learners") {
			t.Fatalf("after %s it says %q", n.Name, out)
		}
	}
}
