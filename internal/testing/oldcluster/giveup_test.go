package oldcluster_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"tally/internal/storage/archive"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/testcluster"
)

// giveUp gives up the pack that starts at an index, and takes its head away. What it returns fails until that is back.
func (c *old) giveUp(t *testing.T, first uint64) (saved func() error) {
	t.Helper()
	head := c.glob(fmt.Sprintf("*/packs/*/%020d.head", first))[0]
	c.MustRun("archive", "give-up", c.archive, "--from", strconv.FormatUint(first, 10), "--to", strconv.FormatUint(first+archive.PackSize, 10))
	testkit.Must(t, os.Remove(head))
	return func() error {
		_, err := os.Stat(head)
		return err
	}
}

// setAside has a node that retains all fall behind, and take a snapshot. Its old log has the first pack.
func (c *old) setAside(n *testcluster.Node, others ...*testcluster.Node) {
	n.Stop()
	n.Start("--archive", c.archive)
	c.Prune(1, others...)
	c.Await(func() error {
		if n.Status().GetVerifiedIndex() < archive.PackSize {
			return errors.New("it lacks some of the first pack")
		}
		return nil
	})
	n.Stop()
	c.Prune(others[0].Status().GetVerifiedIndex()+archive.PackSize, others...)
	n.Start("--archive", c.archive)
	c.Await(func() error {
		if s := n.Status(); s.GetStorage().GetFirstIndex() == 0 || s.GetNotReady() != "" {
			return fmt.Errorf("it is not ready at a snapshot: %s", s.GetNotReady())
		}
		return nil
	})
}

// wipeBeside wipes voter b while voter a has the last copy of a pack, and does not use the archive. Then it lets a save that.
func (c *old) wipeBeside(t *testing.T, saved func() error) {
	t.Helper()
	b := c.Voters[1]
	b.Stop()
	b.Wipe()
	c.startBeside(t, saved)
}

// startBeside is the rest of wipeBeside, once b has its new folder.
func (c *old) startBeside(t *testing.T, saved func() error) {
	t.Helper()
	a, b := c.Voters[0], c.Voters[1]
	b.Start(c.retaining...)
	checks := map[int64]bool{}
	c.Await(func() error {
		s := b.Status()
		if s.GetNotReady() == "" {
			t.Fatalf("it is ready from index %d on, and the archive lacks a pack that a voter holds", s.GetStorage().GetFirstIndex())
		}
		if s.GetStorage().GetFirstIndex() > 0 {
			checks[s.GetStorage().GetArchiveFoundMs()] = true
		}
		if len(checks) < 6 {
			return fmt.Errorf("it has checked the archive only %d times", len(checks))
		}
		return nil
	})
	c.mustKeep(t, a)
	a.Stop()
	a.Start("--archive", c.archive)
	b.AwaitReady()
	c.MustRun("status", "--wait", "--timeout", "60s")
	testkit.Must(t, saved())
}

func startUnswitched(t *testing.T, learners int) *old {
	t.Helper()
	c := newOldWith(t, testcluster.Options{Learners: learners, Horizon: 5 * time.Second, Unswitched: true})
	c.start(t)
	return c
}

func TestAWipedVoterWaitsForAGivenUpPackThatAnotherHasSetAside(t *testing.T) {
	c := startOld(t, 0)
	a := c.Voters[0]
	c.setAside(a, c.Voters[1:]...)
	a.Stop()
	a.Start("--archive", t.TempDir())
	c.wipeBeside(t, c.giveUp(t, 0))
}

// Under rules 1 voters log nothing of the archive, and the holder is asked all the same.
func TestUnderTheFirstRulesAWipedVoterWaitsForAGivenUpPackThatAnotherHasSetAside(t *testing.T) {
	c := startUnswitched(t, 0)
	a := c.Voters[0]
	c.setAside(a, c.Voters[1:]...)
	a.Stop()
	a.Start("--archive", t.TempDir())
	c.wipeBeside(t, c.giveUp(t, 0))
}

func TestUnderTheFirstRulesAWipedVoterWaitsForAGivenUpPackThatAnotherHolds(t *testing.T) {
	c := startUnswitched(t, 0)
	a := c.Voters[0]
	c.Prune(1, c.Voters...)
	a.Stop()
	a.Start()
	first := a.Status().GetStorage().GetFirstIndex()
	c.Prune(first+2*archive.PackSize, c.Voters[1:]...)
	c.wipeBeside(t, c.giveUp(t, first))
}

func TestUnderTheFirstRulesALearnerSavesAGivenUpPackThatItHasSetAside(t *testing.T) {
	c := startUnswitched(t, 1)
	learner := c.Learners[0]
	c.setAside(learner, c.Voters...)
	learner.Stop()
	saved := c.giveUp(t, 0)
	learner.Start("--archive", c.archive)
	c.Await(saved)
}

func TestARestoredVoterWaitsForAGivenUpPackOfOneThatNeverReachedTheArchive(t *testing.T) {
	c := newOld(t, 0)
	b, backup := c.Voters[1], filepath.Join(t.TempDir(), "backup")
	c.Voters[0].Start("--archive", t.TempDir())
	for _, n := range c.Voters[1:] {
		n.Start(c.retaining...)
	}
	for _, n := range c.Voters {
		n.AwaitReady()
	}
	c.Prune(1, c.Voters[1:]...)
	b.Stop()
	c.MustRun("backup", backup, "--config", b.Dir)
	b.Wipe()
	c.MustRun("restore", backup, "--config", b.Dir)
	c.startBeside(t, c.giveUp(t, 0))
}

func TestAVoterOnALearnersPrunedFolderWaitsForTheArchiveThatOnlyTheLearnerHas(t *testing.T) {
	c := newOld(t, 1)
	a, learner := c.Voters[0], c.Learners[0]
	c.MustRun("archive", "init", c.archive)
	for _, n := range c.Voters {
		n.Start()
	}
	learner.Start(c.retaining...)
	for _, n := range c.Voters {
		n.AwaitReady()
	}
	c.Prune(1, learner)
	learner.Stop()
	a.Stop()
	a.Wipe()
	testkit.Must(t, os.Rename(learner.DataDir, a.DataDir))
	putBack := c.takeArchiveAway(t)
	a.Start()
	learner.Start()
	a.AwaitReady()
	c.mustKeep(t, c.Voters[1])
	putBack()
	for _, n := range c.Voters[1:] { // Only a holder's own look counts.
		n.Stop()
		n.Start("--archive", c.archive)
	}
	c.MustRun("status", "--wait", "--timeout", "60s")
}

func TestUnderTheFirstRulesALearnerWithAStateNotesWhatIsAgreed(t *testing.T) {
	c := startUnswitched(t, 1)
	c.Prune(1, c.Learners[0])
	c.Await(func() error {
		c.Fill(500, 300)
		_, err := os.Stat(filepath.Join(c.Learners[0].DataDir, "agreed"))
		return err
	})
}
