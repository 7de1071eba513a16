package oldcluster_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tally/internal/credentials/pki"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/testcluster"
)

func TestTheDiskOfAVoterThatHasSetItsLogAsideIsKeptWhileTheArchiveIsLost(t *testing.T) {
	c := startOld(t, 0)
	a := c.Voters[0]
	end := a.Status().GetVerifiedIndex()
	a.Stop()
	c.Prune(end+4096, c.Voters[1:]...)
	c.takeArchiveAway(t)
	testkit.Must(t, os.Mkdir(c.archive, 0o700))
	a.Start(c.retaining...)
	for _, n := range c.Voters {
		n.AwaitOwnAlarm("archive_unknown")
	}
	newcomer := c.AddNode("d", pki.Voter)
	newcomer.Start()
	c.awaitLastCopy(t, newcomer)
}

func TestALearnerThatWasAwayAtAGiveUpSavesWhatItHolds(t *testing.T) {
	c := startOld(t, 1)
	learner := c.Learners[0]
	learner.Stop()
	learner.Start("--archive", c.archive) // It keeps the whole log.
	c.Prune(1, c.Voters...)
	end := c.Voters[0].Status().GetVerifiedIndex()
	c.Await(func() error {
		if learner.Status().GetVerifiedIndex() < end {
			return errors.New("the learner is behind")
		}
		return nil
	})
	learner.Stop()
	head := c.firstHead()
	c.MustRun("archive", "give-up", c.archive, "--from", "0", "--to", "4096") // So no voter ever logs a loss.
	testkit.Must(t, os.Remove(head))
	learner.Start("--archive", c.archive)
	c.Await(func() error {
		_, err := os.Stat(head)
		return err
	})
}

func TestNoStateIsAdoptedIntoAFolderThatIsNotThere(t *testing.T) {
	c := startOld(t, 0)
	a := c.Voters[0]
	a.Stop()
	testkit.Must(t, os.Rename(a.DataDir, filepath.Join(t.TempDir(), "moved")))
	c.MustFail(1, []string{"state", "adopt", "--config", a.Dir, "--from", c.Voters[1].Address}, "holds no log", "--data")
	_, err := os.Stat(a.DataDir)
	testkit.WantError(t, err, os.ErrNotExist)
}

// awaitLastCopy replaces seat a until that says to keep the disk. It must never succeed.
func (c *old) awaitLastCopy(t *testing.T, newcomer *testcluster.Node) {
	t.Helper()
	c.Await(func() error {
		if out := c.Run("replace", "a", "--with", newcomer.Address, "--timeout", "10s"); out.Code == 0 {
			t.Fatalf("replace says %+v", out)
		} else if !strings.Contains(out.Stderr, "last copy") {
			return fmt.Errorf("replace says %+v", out)
		}
		return nil
	})
}
