//go:build knownbugs

package operator_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"tally/internal/api/gen/tallyv1"
	"tally/internal/testing/kit/testcluster"
	"tally/internal/testing/knownbugs"
)

// mustTakeTheWord shows the bug if tally resume misses its witness.
func mustTakeTheWord(t *testing.T, c *testcluster.Cluster) {
	t.Helper()
	c.Await(func() error {
		switch out := c.Run(resume("--old-host-off", "--timeout", "15s")...); {
		case strings.Contains(out.Stderr, "0 of 1 learners"):
			knownbugs.Show(t, "a true word is refused: %s", out.Stderr)
		case out.Code != 0:
			return errors.New(out.Stderr)
		}
		return nil
	})
}

func TestALearnerThatMissedOnlyAMomentBetweenTwoStandstillsIsAWitness(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{NoNotaries: true, Learners: 1})
	mustSave(t, c, "open", c.Learners...)
	each(c.Voters, (*testcluster.Node).Pause)
	c.Learners[0].Pause()
	time.Sleep(12 * time.Second) // The log's time leaps over this.
	each(c.Voters, (*testcluster.Node).Resume)
	mustSave(t, c, "pay Alice")
	each(c.Voters, func(n *testcluster.Node) { n.Kill(); reboot(t, n) })
	c.Learners[0].Resume()
	each(c.Voters, start)
	mustTakeTheWord(t, c)
}

// A restored notary holds back a write that records a loss, and a voter sends nothing before its first write.
// A restart makes that write the first, as a witness does by chance if it speaks early enough.
func TestTwoVotersThatKnowOfTheirLossBeforeTheirFirstWriteSaySo(t *testing.T) {
	c := restoreAllBehindALearner(t)
	two := []*testcluster.Node{c.Voters[0], c.Voters[2]}
	heldBack := func(n *testcluster.Node) { awaitAlarmSaying(c, n, "notary_unreachable", "out of touch") }
	each(c.Notaries, start)
	each(two, func(n *testcluster.Node) { n.Start(); heldBack(n); n.Kill() })
	each(two, start)
	each(two, heldBack)
	for began := time.Now(); time.Since(began) < 15*time.Second; time.Sleep(100 * time.Millisecond) {
		for _, n := range two {
			if slices.ContainsFunc(n.Status().GetAlarms(), func(a *tallyv1.Alarm) bool { return a.GetCode() == "two_voters_lost" }) {
				return
			}
		}
	}
	knownbugs.Show(t, "neither says that two voters are lost: %v", two[0].Status().GetAlarms())
}
