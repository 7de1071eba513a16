package oldcluster_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"tally/internal/storage/archive"
	"tally/internal/storage/disk/disktest"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
)

func TestAnArchiveInsideTheDataFolderIsNoOtherCopy(t *testing.T) {
	c := newOld(t, 0)
	a := c.Voters[0]
	inside := filepath.Join(a.DataDir, "old")
	testkit.Must(t, errors.Join(os.MkdirAll(inside, 0o700), os.Remove(c.archive), os.Symlink(inside, c.archive)))
	c.start(t)
	c.Prune(1, c.Voters...)
	c.MustFail(6, []string{"release", a.Name}, "is the archive")
	if out := c.MustRun("release", c.Voters[1].Name); !strings.Contains(out, "Keep the rest of its disk") {
		t.Errorf("of a disk that all share, release says %s", out)
	}
	a.Stop()
	c.MustFail(6, []string{"release", "--config", a.Dir}, "is the archive")
}

func TestAnArchiveOnTheNodesOwnDiskIsNoOtherCopy(t *testing.T) {
	volume, _ := disktest.Rotting(t)
	c := newOld(t, 1)
	learner := c.Learners[0]
	testkit.Must(t, errors.Join(os.Remove(c.archive), os.Symlink(volume, c.archive)))
	c.start(t)
	c.MustRun("archive", "init", c.archive)
	c.MustRun("release", learner.Name)
	learner.Stop()
	moved := filepath.Join(volume, "data")
	testkit.Must(t, os.CopyFS(moved, os.DirFS(learner.DataDir)))
	c.MustFail(6, []string{"release", "--config", learner.Dir, "--data", moved}, "is the archive")
}

func TestADiskIsKeptForTheLastRootsOfLostPacks(t *testing.T) {
	c := startOld(t, 0)
	a := c.Voters[0]
	c.Prune(3*archive.PackSize, c.Voters...)
	c.MustRun("release", c.Voters[1].Name) // So a has every root, even if it has taken a snapshot.
	a.Stop()
	c.MustRun("release", "--config", a.Dir)
	for _, n := range c.Voters[1:] {
		n.Stop()
	}
	lost := slices.Concat(c.glob("*/packs/*/*.head")[:3], c.glob("*/roots/*/*")) // Or the other voters would copy the roots from there.
	for _, n := range c.Voters[1:] {
		lost = append(lost, logtest.Must(filepath.Glob(filepath.Join(n.DataDir, "index", "roots-*")))...)
	}
	for _, name := range lost {
		testkit.Must(t, os.Remove(name))
	}
	for _, n := range c.Voters[1:] {
		n.Start(c.retaining...)
	}
	c.awaitRefusal(t, 6, "last copy of roots", "release", "--config", a.Dir, "--timeout", "3s")
}

// awaitRefusal is for a command that takes all its time to refuse, within which a slow node may give it another reason. It may never succeed.
func (c *old) awaitRefusal(t *testing.T, code int, why string, command ...string) {
	t.Helper()
	c.Await(func() error {
		if out := c.Run(command...); out.Code == 0 {
			t.Fatalf("%v says %+v", command, out)
		} else if out.Code != code || !strings.Contains(out.Stdout+out.Stderr, why) {
			return fmt.Errorf("%v says %+v", command, out)
		}
		return nil
	})
}

// The archive may be exported from that very disk, and only its mount be missing there.
func TestADiskIsKeptWhileItsNodeDoesNotSeeTheArchive(t *testing.T) {
	c := startOld(t, 1)
	a, learner := c.Voters[0], c.Learners[0]
	c.Prune(1, c.Voters...)
	for _, n := range c.Voters[1:] {
		n.Stop()
		n.Start("--archive", c.archive)
		n.AwaitReady()
	}
	c.Prune(max(c.Voters[1].Status().GetStorage().GetFirstIndex(), c.Voters[2].Status().GetStorage().GetFirstIndex()), a, learner)
	c.MustRun("release", a.Name)
	c.MustRun("release", learner.Name)
	learner.Stop()
	c.takeArchiveAway(t)
	testkit.Must(t, os.Mkdir(c.archive, 0o700))
	c.MustFail(6, []string{"release", a.Name}, "mount it")
	if out := c.MustRun("release", "--config", learner.Dir); !strings.Contains(out, "Keep the rest of its disk") {
		t.Errorf("of a learner that need not see the archive, release says %s", out)
	}
	a.Stop()
	c.MustFail(6, []string{"release", "--config", a.Dir}, "mount it")
}
