//go:build knownbugs

package operator_test

import (
	"context"
	"testing"
	"time"

	"tally/client"
	"tally/internal/testing/kit/testcluster"
	"tally/internal/testing/knownbugs"
)

// overtake saves commands until the log has passed a receipt's index, and fails if voter a then has another entry there.
func overtake(t *testing.T, c *testcluster.Cluster, first client.Receipt) {
	t.Helper()
	last := mustSave(t, c, "pay Bob")
	for last.Index < first.Index {
		last = mustSave(t, c, "pay Bob")
	}
	reader := c.Client("admin", c.Voters[0])
	c.Await(func() error {
		found, err := reader.Entry(c.Context(), first.Index, last.Fresh())
		if err == nil && found.Leaf != first.Leaf {
			knownbugs.Show(t, "index %d has a receipt, and now holds another entry", first.Index)
		}
		return err
	})
}

func TestAVoterThatGoesBackWithItsMemoryForksNothingBesideAPeerThatWasAway(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{})
	a, b, away := c.Voters[0], c.Voters[1], c.Voters[2]
	away.Stop()
	a.Stop()
	revert := copyWithMemory(t, a)
	a.Start()
	first := mustSave(t, c, "pay Alice")
	a.Kill()
	b.Kill()
	revert()
	a.Start()
	away.Start()
	overtake(t, c, first)
}

func TestAFalseWordForksNothingWhileTheWitnessIsOff(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{Learners: 1})
	rollBack := copyVoters(t, c)
	first := mustSave(t, c, "pay Alice", c.Learners[0])
	c.Learners[0].Stop()
	rollBack()
	forget(t, c)
	c.MustRun(resume("--no-witnesses")...)
	overtake(t, c, first)
}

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
