//go:build knownbugs

package operator_test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"tally/client"
	"tally/internal/net/pki"
	"tally/internal/testing/kit"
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
	revert := a.CopyWithMemory()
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

func TestAPowerCutAfterTheFirstStepFromTheSecondReleaseIsResumedWithAWitness(t *testing.T) {
	u := startUpgrading(t, beforePermits)
	u.MustRun("status", "--wait")
	mustSave(t, u.Cluster, "open", u.Learners...)
	u.upgrade(u.Voters[0])
	u.old[u.Voters[1]]()
	u.old[u.Voters[2]]()
	u.old[u.Learners[0]]()
	clear(u.old)
	u.Voters[0].Kill()
	each(u.nodes(), func(n *testcluster.Node) { reboot(t, n); n.Start() })
	mustTakeTheWord(t, u.Cluster)
}

// A paused process plays the snapshot, and a second one on a copy of its folder the machine's first life after it.
func TestALearnerThatGoesBackWithItsMemoryExposesNoLessThanBefore(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{Learners: 1})
	n := c.Learners[0]
	mustSave(t, c, "open", n)
	n.Pause()
	data, elsewhere := filepath.Join(t.TempDir(), "data"), dialOnly(n)
	testkit.Must(t, os.CopyFS(data, os.DirFS(n.DataDir)))
	firstLife := n.StartUnder("", nil, append(elsewhere, "--data", data, "--mark-dir", testcluster.MemoryDir(t))...)
	for range 8 { // More than the paused one's sockets hold.
		c.Fill(8, 512<<10)
	}
	index := mustSave(t, c, "pay Alice").Index
	c.Await(func() error {
		if out := c.Run("entry", strconv.FormatUint(index, 10), "--node", elsewhere[1], "--stale", "--timeout", "2s"); out.Code != 0 {
			return errors.New(out.Stderr)
		}
		return nil
	})
	testkit.Must(t, firstLife.Process.Kill())
	each(c.Voters, (*testcluster.Node).Kill)
	n.Resume()
	if c.Run("entry", "0", "--node", n.Address, "--stale", "--timeout", "10s").Code == 0 && n.Status().GetVerifiedIndex() <= index {
		knownbugs.Show(t, "it has served entry %d, and now serves a log that ends before it", index)
	}
}

func TestALearnerThatARetiredVoterNeverKnewKeepsItFromGoingOn(t *testing.T) {
	expectNoSecondHistory(t, func(*testcluster.Node) []string { return nil })
}

func TestALearnerThatGreetsLateKeepsTwoRetiredVotersFromGoingOn(t *testing.T) {
	expectNoSecondHistory(t, func(learner *testcluster.Node) []string {
		return []string{"--peer", slowWayTo(t, learner.Address, 4*time.Second)}
	})
}

// expectNoSecondHistory starts two retired voters with some flags, one of them from a snapshot of its memory.
func expectNoSecondHistory(t *testing.T, flags func(learner *testcluster.Node) []string) {
	c := testcluster.Start(t, testcluster.Options{})
	a, away := c.Voters[0], c.Voters[2]
	away.Stop()
	a.Stop()
	revert := a.CopyWithMemory()
	a.Start()
	learner := c.AddNode("later", pki.Learner)
	learner.Start()
	replaceAll(t, c, learner)
	revert()
	before := learner.Status().GetLogTimeMs()
	a.Start(flags(learner)...)
	away.Start(flags(learner)...)
	for deadline := time.Now().Add(15 * time.Second); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		if away.Status().GetLogTimeMs() > before {
			knownbugs.Show(t, "two retired voters certify a second history")
			return
		}
	}
}
