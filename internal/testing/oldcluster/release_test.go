package oldcluster_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"tally/internal/credentials/pki"
	"tally/internal/storage/archive"
	"tally/internal/storage/archive/bucket"
	"tally/internal/storage/archive/s3test"
	"tally/internal/storage/disk/disktest"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
)

// mustKeep demands that both commands which let an operator go on to the next disk refuse, for a last copy. Neither may ever succeed.
func (c *old) mustKeep(t *testing.T, holder *testcluster.Node) {
	t.Helper()
	for _, command := range [][]string{{"status", "--wait", "--timeout", "3s"}, {"release", holder.Name, "--timeout", "3s"}} {
		c.awaitRefusal(t, 6, "last copy", command...)
	}
}

// holdMore has a voter keep its log from where that starts now, while the others prune on. It returns that start.
func (c *old) holdMore(holder *testcluster.Node, others ...*testcluster.Node) uint64 {
	holder.Stop()
	holder.Start("--archive", c.archive)
	holder.AwaitReady()
	first := holder.Status().GetStorage().GetFirstIndex()
	c.Prune(first+3*archive.PackSize, others...)
	return first
}

// Until the others have saved what they hold, their disks are the last copies, and must not be taken next.
func TestAWipedVoterIsNotBackWhileTheArchiveIsLost(t *testing.T) {
	c := startOld(t, 0)
	a, b := c.Voters[0], c.Voters[1]
	c.Prune(1, c.Voters...)
	c.holdMore(b, a, c.Voters[2])
	c.takeArchiveAway(t)
	testkit.Must(t, os.Mkdir(c.archive, 0o700))
	a.Kill()
	a.Wipe()
	for range 2 { // A restart changes nothing.
		a.Start(c.retaining...)
		c.awaitUnbacked(t, a)
		c.mustKeep(t, b)
		a.Stop()
	}
	a.Start(c.retaining...)
	last := (a.Status().GetStorage().GetFirstIndex() - 1) / 4096 * 4096
	c.MustRun("archive", "init", c.archive)
	c.MustRun("archive", "give-up", c.archive, "--from", "0", "--to", fmt.Sprint(last+4096))
	c.MustRun("status", "--wait", "--timeout", "60s")
	c.MustRun("release", b.Name)
}

// A copy keeps the receiver's keys. A torn one has lost its head, as one of a running node can.
func TestNoCopiedFolderLetsTheNextDiskGoWhileTheArchiveIsAway(t *testing.T) {
	t.Parallel()
	for _, source := range []string{"voter", "torn learner"} {
		t.Run(source, func(t *testing.T) {
			c := startOld(t, 1)
			a, holder, from := c.Voters[0], c.Voters[2], c.Voters[1]
			if source != "voter" {
				from = c.Learners[0]
			}
			c.holdMore(holder, a, c.Voters[1], c.Learners[0])
			a.Stop()
			from.Stop()
			putBack := c.takeArchiveAway(t)
			keys, was := filepath.Join(a.DataDir, "keys"), a.DataDir+".was"
			testkit.Must(t, errors.Join(os.Rename(a.DataDir, was), os.CopyFS(a.DataDir, os.DirFS(from.DataDir)), os.RemoveAll(keys), os.Rename(filepath.Join(was, "keys"), keys)))
			if source != "voter" {
				testkit.Must(t, os.Truncate(filepath.Join(a.DataDir, "head"), 0))
			}
			from.Start(c.retaining...)
			a.Start(c.retaining...)
			c.awaitUnbacked(t, a)
			c.mustKeep(t, holder)
			putBack()
			c.MustRun("status", "--wait", "--timeout", "60s")
			c.MustRun("release", holder.Name)
		})
	}
}

// The archive has lost its seals, so an audit stops before the damaged pack. No listing shows the damage either.
func TestAnOutgoingVotersDiskIsKeptUntilTheArchiveHasItsBytes(t *testing.T) {
	c := startOld(t, 0)
	a := c.Voters[0]
	c.holdMore(a, c.Voters[1:]...)
	newcomer := c.replace("a", a, "d")
	c.Await(func() error { // If it found no seal at first, it would save its whole log, and so mend the pack.
		if newcomer.Status().GetStorage().GetArchiveFoundMs() == 0 {
			return errors.New("the newcomer has not checked the archive")
		}
		return nil
	})
	part := c.glob(fmt.Sprintf("*/packs/*/%020d.[0-9a-f]*", 2*archive.PackSize))[0]
	sound := logtest.Must(os.ReadFile(part))
	spoilt := slices.Clone(sound)
	spoilt[len(spoilt)/2] ^= 1
	testkit.Must(t, errors.Join(os.WriteFile(part, spoilt, 0o600), os.RemoveAll(c.glob("*/seals")[0])))
	if out := c.Run("replace", "a", "--with", newcomer.Address); !strings.Contains(out.Stdout, "keep its disk until tally release") {
		t.Fatalf("replace says %+v", out)
	}
	c.MustRun("credentials", "revoke", a.Name, "--dir", c.Dir)
	if out := c.Run("release", "--config", a.Dir); out.Code != 6 || !strings.Contains(out.Stdout, "the pack at index 8192") {
		t.Fatalf("release says %+v", out)
	}
	testkit.Must(t, os.WriteFile(part, sound, 0o600))
	c.MustRun("release", "--config", a.Dir)
}

func TestAnOutgoingVotersDiskIsKeptAfterAGiveUp(t *testing.T) {
	c := startOld(t, 0)
	a := c.Voters[0]
	c.holdMore(a, c.Voters[1:]...)
	newcomer := c.replace("a", a, "d")
	c.giveUp(t, 0)
	c.Await(func() error {
		if out := c.Run("replace", "a", "--with", newcomer.Address); !strings.Contains(out.Stdout, "keep its disk") {
			return fmt.Errorf("replace says %+v", out)
		}
		return nil
	})
	if out := c.Run("release", "--config", a.Dir); out.Code != 6 {
		t.Fatalf("release says %+v", out)
	}
}

// startInMemory gives a cluster that lies in memory, and a spare voter on a disk.
func startInMemory(t *testing.T) (*testcluster.Cluster, *testcluster.Node) {
	memory := testcluster.MemoryDir(t)
	t.Setenv("TMPDIR", memory)
	t.Setenv("GOTMPDIR", memory)
	volume, _ := disktest.Volatile(t)
	c := testcluster.Start(t, testcluster.Options{})
	spare := c.AddNode("d", pki.Voter)
	spare.Start("--data", filepath.Join(volume, "data"))
	return c, spare
}

func TestADeadVotersDiskIsKeptWhileTheOtherVotersLieInMemory(t *testing.T) {
	c, spare := startInMemory(t)
	c.Voters[0].Kill()
	if out := c.MustRun("replace", "a", "--with", spare.Address, "--timeout", "60s"); !strings.Contains(out, "keep its disk until tally release") {
		t.Fatalf("replace says %s", out)
	}
}

func TestARunningOutgoingVoterSaysThatItsDiskMayGo(t *testing.T) {
	c := startOld(t, 0)
	a := c.Voters[0]
	c.holdMore(a, c.Voters[1:]...)
	newcomer := c.AddNode("d", pki.Voter)
	newcomer.Start()
	if out := c.Run("replace", "a", "--with", newcomer.Address, "--timeout", "60s"); !strings.Contains(out.Stdout, "its disk is no longer needed") {
		t.Fatalf("replace says %+v", out)
	}
	c.MustRun("release", a.Name)
	c.takeArchiveAway(t)
	c.MustFail(1, []string{"replace", "a", "--with", newcomer.Address}, "last copy")
}

func TestADiskIsReleasedOnlyWhileTwoOtherVotersHoldItsLog(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{NoNotaries: true, Learners: 1})
	a, b, learner := c.Voters[0], c.Voters[1], c.Learners[0]
	c.MustRun("open", "1")
	for _, node := range []string{a.Name, learner.Name, learner.Address} {
		c.MustRun("release", node)
	}
	c.MustFail(1, []string{"release", "--config", a.Dir}, "is running")
	c.MustFail(2, []string{"release"}, "name a running node")
	c.MustFail(3, []string{"release", "nobody"}, "--config")
	b.Stop()
	c.MustRun("release", "--config", b.Dir)
	c.MustRun("release", learner.Name)
	c.MustFail(6, []string{"release", a.Name, "--timeout", "3s"}, "keep the disk")
}

func (c *old) spoilPayment(t *testing.T, nodes ...*testcluster.Node) {
	for _, n := range nodes {
		for _, name := range logtest.Must(filepath.Glob(filepath.Join(n.DataDir, "log", "*.seg"))) {
			file := logtest.Must(os.OpenFile(name, os.O_RDWR, 0))
			for data, at := logtest.Must(io.ReadAll(file)), 0; bytes.Contains(data[at:], c.payment.Data); at++ {
				at += bytes.Index(data[at:], c.payment.Data)
				logtest.Must(file.WriteAt([]byte("?"), int64(at)))
			}
			testkit.Must(t, file.Close())
		}
	}
}

func TestAVoterWithDamageThatItHasNotFoundIsNoCopy(t *testing.T) {
	t.Parallel()
	for _, how := range []string{"release", "restore"} {
		t.Run(how, func(t *testing.T) {
			c := newOldWith(t, testcluster.Options{NoNotaries: true})
			c.retaining = nil
			a, backup := c.Voters[0], filepath.Join(t.TempDir(), "backup")
			c.start(t)
			c.MustRun("backup", backup, "--config", a.Dir)
			c.payment.Data = []byte("a later payment")
			c.MustRun("submit", string(c.payment.Data))
			c.Fill(20000, 300) // So that no voter can mend it from its memory.
			c.MustRun("release", c.Voters[1].Name)
			a.Stop()
			c.MustRun("release", "--config", a.Dir)
			if c.spoilPayment(t, c.Voters[1:]...); how == "release" {
				c.MustFail(6, []string{"release", "--config", a.Dir}, "last copy", "damaged")
			} else {
				c.MustFail(1, []string{"restore", backup, "--config", a.Dir, "--overwrite"}, "two voters do not hold")
			}
		})
	}
}

// Both have the same damage, as when one folder was copied from the other. So the stopped voter has the only sound copy of that entry.
func TestAVoterThatCannotMendAnEntryIsNoCopyOfTheLog(t *testing.T) {
	c := newOld(t, 0)
	c.retaining = nil
	c.start(t)
	a := c.Voters[0]
	c.Fill(20000, 300) // So that no read of the payment is answered from memory.
	a.Stop()
	c.MustRun("release", "--config", a.Dir)
	c.spoilPayment(t, c.Voters[1:]...)
	for _, n := range c.Voters[1:] { // A read finds the damage sooner than the scrub.
		if c.Run("entry", fmt.Sprint(c.receipt.Index), "--node", n.Address, "--timeout", "2s").Code == 0 {
			t.Fatal("the entry is not damaged")
		}
		n.AwaitOwnAlarm("disk_damaged")
	}
	c.MustFail(6, []string{"release", "--config", a.Dir, "--timeout", "3s"}, "last copy")
	a.Start()
	for _, n := range c.Voters[1:] {
		n.AwaitCleared("disk_damaged")
	}
	c.MustRun("release", a.Name)
}

// No voter's disk matters to that range, so only the learner's own answer can keep it.
func TestALearnersDiskIsKeptForALostRangeThatNoVoterHolds(t *testing.T) {
	c := startOld(t, 1)
	learner := c.Learners[0]
	c.holdMore(learner, c.Voters...)
	learner.Stop()
	c.MustRun("release", "--config", learner.Dir)
	for _, object := range c.glob("*/packs/*/00000000000000000000.*") {
		testkit.Must(t, os.Remove(object))
	}
	c.MustFail(6, []string{"release", "--config", learner.Dir}, "last copy of entries from index 0")
	c.MustRun("release", c.Voters[0].Name)
}

func TestADiskIsReleasedOnlyWhileTheS3ServerGivesItsEntries(t *testing.T) {
	s3test.SetKeys(t)
	server := s3test.NewMock(t)
	c := &old{Cluster: testcluster.New(t, testcluster.Options{NoNotaries: true, Horizon: 5 * time.Second}), archive: server.Location}
	c.retaining = []string{"--archive", c.archive, "--retain", "1MiB"}
	c.start(t)
	a := c.Voters[0]
	c.holdMore(a, c.Voters[1:]...)
	c.MustRun("release", a.Name)
	a.Stop()
	c.MustRun("release", "--config", a.Dir)
	part := func(name string) bool {
		return strings.Contains(name, "00000000000000004096.") && !strings.HasSuffix(name, ".head")
	}
	objects := logtest.Must(bucket.Open(c.archive))
	folder := fmt.Sprintf("%v/packs/%020d", c.Genesis.ID(), 0)
	names := logtest.Must(objects.List(t.Context(), folder))
	testkit.Must(t, objects.Put(t.Context(), folder+"/"+names[slices.IndexFunc(names, part)], []byte("something else")))
	c.MustFail(6, []string{"release", "--config", a.Dir}, "the pack at index 4096")
}
