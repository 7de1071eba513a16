package operator_test

import (
	"testing"

	"tally/internal/testing/kit/testcluster"
)

func replaceNotary(seat string, next *testcluster.Node, flags ...string) []string {
	return append([]string{"notary", "replace", seat, "--with", next.Address}, flags...)
}

// Voter c cannot be admitted without b. Nothing speaks for b's disk, so c's notary must have outlasted c's power cut.
func TestALostNotaryAndAnotherVotersPowerCut(t *testing.T) {
	t.Parallel()
	for name, mend := range map[string]func(t *testing.T, c *testcluster.Cluster, next *testcluster.Node){
		"are ended by a new notary": func(_ *testing.T, c *testcluster.Cluster, next *testcluster.Node) {
			c.MustRun(replaceNotary("b", next)...)
		},
		"are ended by a resume that leaves its seat out": func(_ *testing.T, c *testcluster.Cluster, next *testcluster.Node) {
			c.MustFail(exitUnhealthy, []string{"status"}, "--without SEAT")
			c.MustRun(resume("--without", "b")...)
			c.MustRun(replaceNotary("b", next)...)
		},
		"are ended by a new notary after a power cut of all voters": func(t *testing.T, c *testcluster.Cluster, next *testcluster.Node) {
			cutPower(t, c.Voters)
			c.MustRun(replaceNotary("b", next)...)
		},
		"are ended by a new notary for a wiped voter": func(_ *testing.T, c *testcluster.Cluster, next *testcluster.Node) {
			c.Voters[1].Kill()
			c.Voters[1].Wipe()
			c.Voters[1].Start()
			c.Voters[1].AwaitOwnAlarm("notary_unreachable")
			c.MustRun(replaceNotary("b", next)...)
		},
		"need a resume once that voter's region may have been restored": func(t *testing.T, c *testcluster.Cluster, next *testcluster.Node) {
			cutPower(t, []*testcluster.Node{c.Voters[2], c.Notaries[2]})
			c.AwaitAlarm("c", "voter_unproven")
			c.AwaitFailure(exitUnavailable, replaceNotary("b", next, "--timeout", "2s"), "nothing was changed", "tally resume")
			c.AwaitFailure(exitUnavailable, resume("--timeout", "2s"), "add --notary")
			c.MustRun(resume("--notary", "b="+next.Address)...)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startNotarized(t, testcluster.Options{Learners: 1})
			c.Learners[0].AwaitWitness()
			c.Notaries[1].Kill()
			receipt := mustSave(t, c, "pay Alice", c.Learners...)
			c.Voters[1].Kill()
			c.Voters[1].Start() // It says nothing until its notary has answered.
			cutPower(t, c.Voters[2:])
			c.AwaitAlarm("b", "notary_unreachable")
			c.AwaitAlarm("c", "voter_unproven")
			mustBeStopped(t, c)
			next := spareNotary(c, "b-notary-2")
			mend(t, c, next)
			c.MustRun("status", "--wait")
			mustUse(t, c.Voters[1], next)
			mustSave(t, c, "pay Bob", c.Learners...)
			each(c.Voters, func(n *testcluster.Node) { mustHold(t, c, n, receipt) })
		})
	}
}

func TestARebootedVoterIsReadmittedWhileAnothersNotaryIsDown(t *testing.T) {
	t.Parallel()
	c := startNotarized(t, testcluster.Options{})
	c.Notaries[1].Kill()
	receipt := mustSave(t, c, "pay Alice")
	cutPower(t, c.Voters[2:])
	mustSave(t, c, "pay Bob")
	c.Notaries[1].Start()
	c.MustRun("status", "--wait")
	each(c.Voters, func(n *testcluster.Node) { mustHold(t, c, n, receipt) })
}

func TestTwoWholeVotersGoOnAfterTheLossOfARegionAndOfANotary(t *testing.T) {
	t.Parallel()
	for name, lose := range map[string]func(*testing.T, *testcluster.Cluster) (next *testcluster.Node){
		"its host": func(_ *testing.T, c *testcluster.Cluster) *testcluster.Node {
			c.Notaries[1].Kill()
			c.Voters[1].AwaitOwnAlarm("notary_unreachable")
			return c.Notaries[1].Reinstall()
		},
		"its host, in a power cut": func(t *testing.T, c *testcluster.Cluster) *testcluster.Node {
			c.Notaries[1].Kill()
			cutPower(t, c.Voters[:2])
			return c.Notaries[1].Reinstall()
		},
		"its data, in a power cut": func(t *testing.T, c *testcluster.Cluster) *testcluster.Node {
			resetNotary(t, c, c.Notaries[1])
			cutPower(t, c.Voters[1:2])
			return c.Notaries[1]
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startNotarized(t, testcluster.Options{})
			c.Voters[2].Kill()
			c.Notaries[2].Kill()
			receipt := mustSave(t, c, "pay Alice")
			next := lose(t, c)
			c.AwaitFailure(exitVetoed, resume("--without", "c", "--no-witnesses", "--timeout", "2s"), "--notary b=ADDRESS")
			c.MustRun(resume("--without", "c", "--no-witnesses", "--notary", "b="+next.Address)...)
			mustSave(t, c, "pay Bob")
			mustUse(t, c.Voters[1], next)
			each(c.Voters[:2], func(n *testcluster.Node) { mustHold(t, c, n, receipt) })
		})
	}
}
