package oldcluster_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tally/internal/node/archivist"
	"tally/internal/storage/archive"
	"tally/internal/storage/disk"
	"tally/internal/storage/disk/disktest"
	testkit "tally/internal/testing/kit"
)

func TestADiskIsKeptWhileAnEarlierPlaceOfTheArchiveOnItHasObjects(t *testing.T) {
	volume, _ := disktest.Volatile(t)
	next, _ := disktest.Volatile(t)
	c := newOld(t, 1)
	learner, data := c.Learners[0], filepath.Join(volume, "data")
	c.start(t)
	c.MustRun("archive", "init", volume)
	testkit.Must(t, os.MkdirAll(filepath.Join(volume, c.Genesis.ID().String(), "packs"), 0o700))
	c.MustRun("archive", "move", volume, next, "--keep")
	learner.Stop()
	testkit.Must(t, os.CopyFS(data, os.DirFS(learner.DataDir)))
	for _, place := range []string{volume, next} {
		learner.Start("--data", data, "--archive", place)
		c.Await(func() error {
			if noted, err := archivist.Noted(disk.OS{}, data); noted != place {
				return fmt.Errorf("it has noted %q: %w", noted, err)
			}
			return nil
		})
		learner.Stop()
	}
	release := []string{"release", "--config", learner.Dir, "--data", data, "--timeout", "60s"}
	c.MustFail(6, release, volume+" is the archive")
	c.MustRun("archive", "move", volume, next)
	if out := c.Run(release...); strings.Contains(out.Stdout, "is the archive") || !strings.Contains(out.Stdout+out.Stderr, "may go") && !strings.Contains(out.Stdout, "in memory") {
		t.Errorf("after the move: %+v", out) // The voters' folders may lie in memory.
	}
}

// beginMove gives the voters a new place that lacks some of what they have pruned.
func (c *old) beginMove(next string) {
	c.Prune(archive.PackSize, c.Voters...)
	c.MustRun("archive", "move", c.archive, next, "--keep")
	c.Prune(c.Voters[0].Status().GetVerifiedIndex()+2*archive.PackSize, c.Voters...) // These packs are only in the old place.
	for _, n := range c.Voters {
		n.Stop()
		n.Start("--archive", next)
		c.AwaitVoting()
	}
}

func TestNoDiskIsReleasedUntilAMoveOfTheArchiveIsFinished(t *testing.T) {
	c, next := startOld(t, 0), t.TempDir()
	c.beginMove(next)
	exported := filepath.Join(t.TempDir(), "exported") // The nodes have known it by another path.
	testkit.Must(t, os.Rename(c.archive, exported))
	c.awaitRefusal(t, 6, "Finish any tally archive move", "release", "a", "--timeout", "10s")
	a := c.Voters[0]
	a.Stop()
	testkit.Must(t, os.Remove(filepath.Join(a.DataDir, "archive-former"))) // As after a wipe, or a move under an earlier release.
	c.awaitRefusal(t, 6, "Finish any tally archive move", "release", "--config", a.Dir, "--timeout", "10s")
	a.Start("--archive", next)
	c.AwaitVoting()
	c.awaitRefusal(t, 6, "Finish any tally archive move", "release", "a", "--timeout", "10s")
	c.MustRun("archive", "move", exported, next)
	c.MustRun("release", "a", "--timeout", "60s")
}
