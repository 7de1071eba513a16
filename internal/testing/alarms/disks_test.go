package alarms_test

import (
	"bytes"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"testing"

	"tally/client"
	"tally/internal/credentials/pki"
	"tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
)

// damage changes each file under a folder in place.
func damage(t *testing.T, dir string, harm func([]byte) []byte) {
	t.Helper()
	testkit.Must(t, filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		data, err := os.ReadFile(path)
		if err != nil || len(data) == 0 {
			return err
		}
		return os.WriteFile(path, harm(data), 0o600)
	}))
}

func forge(data []byte) []byte {
	return bytes.ReplaceAll(data, []byte("100 euros"), []byte("900 euros"))
}

// pay saves a command that forge changes.
func pay(c *testcluster.Cluster) client.Receipt {
	return logtest.Must(c.Client("admin").Submit(c.Context(), client.Command{ID: client.NewID(), Opaque: true, Data: []byte("pay 100 euros")}))
}

func TestADiskThatFillsUp(t *testing.T) {
	c, a := hostVoter(t)
	load := c.StartLoad()
	a.free.Store(1 << 30)
	a.AwaitOwnAlarm("disk_filling")
	a.fail("write", "", syscall.ENOSPC)
	a.AwaitOwnAlarm("disk_full")
	a.free.Store(roomy)
	a.disk.Set(nil)
	a.AwaitCleared("disk_full")
	a.AwaitCleared("disk_filling")

	a.stop()
	a.LoseMark()
	a.fail("write", "keys", syscall.ENOSPC)
	a.start()
	a.AwaitOwnAlarm("voter_disk_full")
	a.disk.Set(nil)
	a.AwaitCleared("voter_disk_full")
	a.awaitReady()
	load.Finish()
}

func TestADiskThatFailsAWrite(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{})
	learner := newHost(t, c, c.AddNode("branch", pki.Learner))
	learner.start()
	learner.awaitReady()
	load := c.StartLoad()
	learner.fail("write", "log", syscall.EIO)
	learner.AwaitLoggedAlarm("disk_failed")
	learner.stop()
	learner.disk.Set(nil)
	learner.start()
	learner.awaitReady()
	learner.AwaitCleared("disk_failed")
	load.Finish()
}

func TestANotarysDiskThatFails(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{})
	c.Notaries[1].Stop()
	running := newHost(t, c, c.Notaries[1])
	running.role = pki.Notary
	running.fail("write", "records", syscall.EIO)
	running.start()
	c.Voters[1].Stop()
	c.Voters[1].Start()
	running.AwaitLoggedAlarm("disk_failed")

	c.Notaries[0].Stop()
	starting := newHost(t, c, c.Notaries[0])
	starting.role = pki.Notary
	starting.fail("sync", "", syscall.EIO)
	starting.start()
	starting.AwaitLoggedAlarm("disk_failed")
}

// alone returns a learner that holds a payment among many entries, with every node stopped.
func alone(t *testing.T) (*testcluster.Cluster, *testcluster.Node, client.Receipt) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Learners: 1})
	c.Fill(600, 10)
	paid, learner := pay(c), c.Learners[0]
	c.Fill(9000, 10) // more than the store's cache of tiles covers, so that reading the payment takes the disk
	c.MustRun("entry", fmt.Sprint(paid.Index), "--node", learner.Address)
	for _, n := range append(c.Learners, c.Voters...) {
		n.Stop()
	}
	return c, learner, paid
}

func startVoters(c *testcluster.Cluster) {
	for _, n := range c.Voters {
		n.Start()
	}
}

func TestADamagedEntry(t *testing.T) {
	c, learner, _ := alone(t)
	damage(t, learner.DataDir, forge)
	learner.Start()
	learner.AwaitOwnAlarm("disk_damaged")
	startVoters(c)
	learner.AwaitCleared("disk_damaged")
}

func TestADamagedIndex(t *testing.T) {
	c, learner, paid := alone(t)
	startVoters(c)
	learner.Start()
	learner.AwaitReady()
	for _, n := range c.Voters {
		n.Stop()
	}
	learner.Pause()
	for _, folder := range []string{"index", "log"} {
		damage(t, filepath.Join(learner.DataDir, folder), func(data []byte) []byte { return make([]byte, len(data)) })
	}
	learner.Resume()
	c.Run("entry", fmt.Sprint(paid.Index), "--node", learner.Address, "--stale")
	learner.AwaitOwnAlarm("index_damaged")
	learner.Kill()
	testkit.Must(t, os.RemoveAll(filepath.Join(learner.DataDir, "index")))
	startVoters(c)
	learner.Start()
	learner.AwaitReady()
	learner.AwaitCleared("index_damaged")
}

func TestALogThatLostItsEnd(t *testing.T) {
	c, learner, _ := alone(t)
	damage(t, learner.DataDir, func(data []byte) []byte {
		data[len(data)/9] ^= 1
		return data[:len(data)*2/3+1]
	})
	learner.Start()
	learner.AwaitOwnAlarm("disk_lost_data")
	startVoters(c)
	learner.AwaitReady()
	learner.Stop()
	learner.Start()
	learner.AwaitCleared("disk_lost_data")
}

func TestALearnerWhoseSyncHangs(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{})
	learner := newHost(t, c, c.AddNode("branch", pki.Learner))
	learner.start()
	learner.awaitReady()
	load, healed := c.StartLoad(), make(chan struct{})
	heal := sync.OnceFunc(func() { close(healed) })
	defer heal()
	learner.disk.Set(func(op, name string) error {
		if op == "sync" && filepath.Base(filepath.Dir(name)) == "log" {
			<-healed
		}
		return nil
	})
	learner.AwaitOwnAlarm("disk_stuck")
	if out := c.Run("status", "--wait", "--timeout", "5s"); out.Code == 0 {
		t.Errorf("every node is said to work: %s", out.Stdout)
	}
	heal()
	learner.AwaitCleared("disk_stuck")
	load.Finish()
}
