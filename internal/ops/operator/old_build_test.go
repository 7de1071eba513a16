package operator_test

import (
	"os"
	"os/exec"
	"testing"

	"tally/internal/testing/kit"
	"tally/internal/testing/kit/testcluster"
	"tally/internal/testing/kit/testprogram"
)

// beforePermits is the second release, whose voters took any three as a quorum.
const beforePermits = "536a348"

func TestStatusSaysThatAnOldBuildVoidsTheGuarantee(t *testing.T) {
	t.Parallel()
	program := testprogram.Release(t, beforePermits)
	c := testcluster.New(t, testcluster.Options{Unattended: true})
	a := c.Voters[0]
	stop := startOld(t, program, "voter", a)
	c.AwaitAlarm("a", "voter_old_build")
	stop()
	a.Start()
	a.Status()
	c.AwaitCleared("voter_old_build")
}

// startOld runs a node with an earlier release's program, and returns what stops it.
func startOld(t *testing.T, program, role string, n *testcluster.Node, flags ...string) (stop func()) {
	t.Helper()
	old := exec.CommandContext(t.Context(), program, append([]string{role, "--config", n.Dir, "--mark-dir", n.MarkDir}, flags...)...)
	testkit.Must(t, old.Start())
	return func() {
		testkit.Must(t, old.Process.Kill())
		_ = old.Wait() // It was killed.
	}
}

// initOld replaces a new cluster's folders, since one that this build makes starts under the present rules.
func initOld(t *testing.T, program string, c *testcluster.Cluster) {
	t.Helper()
	args := []string{"init", c.Dir}
	each(c.Voters, func(n *testcluster.Node) { args = append(args, "--voter", n.Name+"="+n.Address) })
	each(c.Learners, func(n *testcluster.Node) { args = append(args, "--learner", n.Name+"="+n.Address) })
	testkit.Must(t, os.RemoveAll(c.Dir))
	testkit.Must(t, exec.CommandContext(t.Context(), program, args...).Run())
	c.Reload()
}

func TestLearnersOfTheLastReleaseServeThroughARollingUpgrade(t *testing.T) {
	t.Parallel()
	program := testprogram.Release(t, beforePermits)
	c := testcluster.New(t, testcluster.Options{Learners: 8, Unattended: true}) // more than the voters have slots for
	initOld(t, program, c)
	stops := map[*testcluster.Node]func(){}
	each(c.Voters, func(n *testcluster.Node) { stops[n] = startOld(t, program, "voter", n) })
	each(c.Learners, func(n *testcluster.Node) { stops[n] = startOld(t, program, "learner", n) })
	allServe := func() {
		c.MustRun("status", "--wait")
		mustSave(t, c, "pay Alice", c.Learners...)
		each(c.Learners, func(n *testcluster.Node) { c.MustRun("entry", "0", "--node", n.Address) }) // behind a barrier
	}
	upgrade := func(n *testcluster.Node) {
		stops[n]()
		n.Start()
		allServe()
	}
	allServe()
	each(c.Voters, upgrade)
	last := c.Learners[0]
	each(c.Learners, upgrade)

	last.Stop()
	stops[last] = startOld(t, program, "learner", last)
	allServe()
	c.MustFail(exitVetoed, []string{"upgrade", "finish"}, "--leave-learners")
	upgrade(last)
	each(c.Voters, (*testcluster.Node).Stop)
	c.MustFail(exitVetoed, []string{"upgrade", "finish", "--leave-learners"})
	each(c.Voters, start)
	allServe()
	c.MustRun("upgrade", "finish")
	allServe()
}
