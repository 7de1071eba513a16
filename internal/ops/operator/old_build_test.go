package operator_test

import (
	"os"
	"os/exec"
	"testing"

	"tally/internal/testing/kit"
	"tally/internal/testing/kit/testcluster"
	"tally/internal/testing/kit/testprogram"
)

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
	testkit.Slow(t)
	t.Parallel()
	program := testprogram.Release(t, testprogram.Release5)
	c := testcluster.New(t, testcluster.Options{Learners: 8, NoNotaries: true, Unattended: true}) // more than the voters have slots for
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
	c.Resume()
	allServe()
	each(c.Voters, upgrade)
	last := c.Learners[0]
	each(c.Learners, upgrade)

	finish := []string{"upgrade", "finish"}
	for _, voter := range c.Voters {
		n := spareNotary(c, voter.Name+"-notary")
		c.Notaries, finish = append(c.Notaries, n), append(finish, "--notary", voter.Name+"="+n.Address)
	}
	c.Voters[0].Stop() // Notaries that only wait keep no node from stepping back.
	stops[c.Voters[0]] = startOld(t, program, "voter", c.Voters[0])
	allServe()
	upgrade(c.Voters[0])

	last.Stop()
	stops[last] = startOld(t, program, "learner", last)
	allServe()
	c.MustFail(exitVetoed, finish, "--leave-learners")
	upgrade(last)
	each(c.Voters, (*testcluster.Node).Stop)
	c.MustFail(exitVetoed, []string{"upgrade", "finish", "--leave-learners"})
	each(c.Voters, start)
	allServe()
	c.MustRun(finish...)
	allServe()
	cutPower(t, votersAndNotaries(c))
	allServe()
}
