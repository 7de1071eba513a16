package alarms_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"

	"tally/internal/credentials/pki"
	"tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
)

func startRetaining(t *testing.T) (c *testcluster.Cluster, archive string) {
	testcluster.Parallel(t)
	c, archive = testcluster.New(t, testcluster.Options{}), t.TempDir()
	for _, n := range c.Voters {
		n.Start("--archive", archive, "--retain", "1MiB")
	}
	c.AwaitVoting()
	return c, archive
}

func TestSnapshotsThatCannotBeWritten(t *testing.T) {
	c, archive := startRetaining(t)
	c.Prune(1, c.Voters...)
	learner := newHost(t, c, c.AddNode("branch", pki.Learner))
	learner.settings.Archive, learner.settings.Retain = archive, 1<<20
	learner.fail("write", "snapshots", syscall.ENOSPC)
	learner.start()
	learner.AwaitOwnAlarm("feed_entries_gone")
	learner.disk.Set(nil)
	learner.AwaitCleared("feed_entries_gone")
	learner.awaitReady()

	learner.fail("write", "snapshots", syscall.ENOSPC)
	c.Fill(4000, 300)
	learner.AwaitOwnAlarm("snapshot_failed")
	learner.disk.Set(nil)
	c.Fill(4000, 300)
	learner.AwaitCleared("snapshot_failed")
}

func TestASnapshotThatCannotBeInstalled(t *testing.T) {
	c, _ := startRetaining(t)
	c.Prune(1, c.Voters...)
	learner := newHost(t, c, c.AddNode("branch", pki.Learner))
	var fetched atomic.Bool
	learner.disk.Set(func(op, name string) error {
		if ofSnapshot := strings.Contains(name, "/snapshots"); op == "write" && ofSnapshot {
			fetched.Store(true)
		} else if op == "write" && fetched.Load() {
			return syscall.EIO
		}
		return nil
	})
	learner.start()
	learner.AwaitLoggedAlarm("replica_stopped")
	learner.stop()
	learner.disk.Set(nil)
	learner.start()
	learner.awaitReady()
	learner.AwaitCleared("replica_stopped")
}

func TestANodeWhoseInstallationFailsHalfwayEnds(t *testing.T) {
	c, _ := startRetaining(t)
	c.Prune(1, c.Voters...)
	learner := newHost(t, c, c.AddNode("branch", pki.Learner))
	learner.fail("list", "set-aside", syscall.EIO)
	learner.start()
	learner.AwaitLoggedAlarm("replica_stopped")
	c.Await(func() error {
		if !strings.Contains(learner.Log(), "msg=ended") {
			return errors.New("it follows the log no more, and still runs")
		}
		return nil
	})
	learner.disk.Set(nil)
	learner.start()
	learner.awaitReady()
}

func TestALearnerThatRetentionOutruns(t *testing.T) {
	testkit.Slow(t)
	c, _ := startRetaining(t)
	c.Prune(1, c.Voters...)
	learner := c.AddNode("branch", pki.Learner)
	learner.Start()
	c.Await(func() error {
		learner.AwaitReady()
		if strings.Contains(learner.Log(), "catch_up_outrun") {
			return nil
		}
		learner.Pause()
		// That is more than the sockets hold for it.
		for range 10 {
			c.Fill(40, 100_000)
		}
		end := c.Voters[0].Status().GetVerifiedIndex()
		c.Prune(end, c.Voters...)
		learner.Resume()
		c.Await(func() error {
			if verified := learner.Status().GetVerifiedIndex(); verified < end {
				return fmt.Errorf("the learner is at %d of %d", verified, end)
			}
			return nil
		})
		return fmt.Errorf("no alarm after index %d", end)
	})
	learner.AwaitOwnAlarm("catch_up_outrun")
	learner.Stop()
	learner.Start()
	learner.AwaitCleared("catch_up_outrun")
}

func TestAnArchiveThatCannotBeWritten(t *testing.T) {
	testcluster.Simulate(t, func(t *testing.T) {
		c, archive := startRetaining(t)
		c.Prune(1, c.Voters...)
		cluster := logtest.Must(filepath.Glob(filepath.Join(archive, c.Genesis.ID().String()[:8]+"*")))[0]
		testkit.Must(t, os.Rename(cluster, cluster+"-away"))
		testkit.Must(t, os.Symlink(cluster, cluster)) // every use of it fails, and none says that it is missing
		c.Fill(5000, 300)
		c.AwaitAnyAlarm("archive_failing")
		testkit.Must(t, os.Remove(cluster))
		testkit.Must(t, os.Rename(cluster+"-away", cluster))
		c.AwaitCleared("archive_failing")
	})
}

func TestAnArchiveThatGivesAFalseAnswer(t *testing.T) {
	testcluster.Simulate(t, func(t *testing.T) {
		c, archive := startRetaining(t)
		paid, a := pay(c), c.Voters[0]
		c.Prune(paid.Index+1, c.Voters...) // A voter that still held the entry would mend the archive.
		synctest.Wait()                    // No node runs until the test waits again.
		damage(t, archive, forge)
		if out := c.Run("entry", fmt.Sprint(paid.Index), "--node", a.Address); strings.Contains(out.Stdout, "900 euros") {
			t.Errorf("a forged entry was served: %s", out.Stdout)
		}
		a.AwaitOwnAlarm("archive_damaged")
		a.Stop()
		a.Start("--archive", archive, "--retain", "1MiB")
		a.AwaitReady()
		a.AwaitOwnAlarm("archive_damaged")
		damage(t, archive, func(data []byte) []byte { return []byte(strings.ReplaceAll(string(data), "900 euros", "100 euros")) })
		c.MustRun("entry", fmt.Sprint(paid.Index), "--node", a.Address)
		a.AwaitCleared("archive_damaged")
	})
}
