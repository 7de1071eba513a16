//go:build knownbugs

package operator_test

import (
	"errors"
	"strings"
	"testing"
	"time"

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
