//go:build knownbugs

package operator_test

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"tally/internal/testing/kit/testcluster"
	"tally/internal/testing/knownbugs"
)

func TestAStartOnAnEmptyMountCostsAVoterNothing(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{})
	mistaken := c.Voters[2]
	mistaken.Stop()
	mistaken.Start("--data", t.TempDir())
	mistaken.AwaitReady()
	mistaken.Stop()
	c.Voters[1].Kill()
	mistaken.Start()
	ctx, cancel := context.WithTimeout(t.Context(), 15*time.Second)
	defer cancel()
	if _, err := save(ctx, c, "pay Alice"); err != nil {
		knownbugs.Show(t, "back on its true disk, it makes no quorum with a peer: %v", err)
	}
}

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
	c := testcluster.Start(t, testcluster.Options{Learners: 1})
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
