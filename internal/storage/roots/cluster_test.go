//go:build slow

package roots_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"tally/client"
	"tally/internal/storage/archive"
	"tally/internal/storage/disk"
	"tally/internal/storage/roots"
	"tally/internal/storage/store"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
)

func startArchiving(t *testing.T, notaries bool) (c *testcluster.Cluster, place string) {
	place = t.TempDir()
	c = testcluster.Start(t, testcluster.Options{Learners: 1, NoNotaries: !notaries, Args: []string{"--archive", place, "--retain", "1MiB"}})
	c.MustRun("archive", "init", place)
	return c, place
}

// losePacks loses their roots in the archive too, so that the nodes must stand in.
func losePacks(t *testing.T, place string, from, to uint64) {
	for pack := from; pack < to; pack++ {
		for _, kind := range []string{"packs", "roots"} {
			for _, object := range logtest.Must(filepath.Glob(fmt.Sprintf("%s/*/%s/*/%020d*", place, kind, pack*archive.PackSize))) {
				testkit.Must(t, os.Remove(object))
			}
		}
	}
}

// awaitRoots waits until a data folder has the roots of the first packs.
func awaitRoots(c *testcluster.Cluster, dir string, packs int) {
	c.Await(func() error {
		_, err := roots.Files{FS: disk.OS{}, Dir: filepath.Join(dir, store.RootsDir)}.Read(context.Background(), roots.Subtree{}, packs)
		return err
	})
}

func awaitServed(c *testcluster.Cluster, n *testcluster.Node, index uint64) {
	settings := c.ClientConfig("admin", n)
	settings.Alone = true // Or a voter would answer for it.
	reader := logtest.Must(client.NewReader(settings))
	defer reader.Close()
	c.Await(func() error {
		_, err := reader.Entry(c.Context(), index, client.Freshness{})
		return err
	})
}

func TestTwoLostPacksInARowHideNoOther(t *testing.T) {
	t.Parallel()
	c, place := startArchiving(t, false)
	a, b, third, learner := c.Voters[0], c.Voters[1], c.Voters[2], c.Learners[0]
	c.Prune(5*archive.PackSize, a, b, third, learner)

	// Like the voters of an earlier release, these have pruned without keeping any roots.
	for _, n := range c.Voters {
		n.Stop()
		for _, name := range logtest.Must(filepath.Glob(filepath.Join(n.DataDir, store.RootsDir, "roots-*"))) {
			testkit.Must(t, os.Remove(name))
		}
	}
	for _, n := range c.Voters {
		n.Start()
	}
	for _, n := range c.Voters {
		awaitRoots(c, n.DataDir, 5)
	}
	backup := filepath.Join(t.TempDir(), "backup")
	c.MustRun("backup", backup, "--config", a.Dir)
	awaitRoots(c, backup, 5)

	losePacks(t, place, 3, 5)
	c.MustRun("archive", "give-up", place, "--from", fmt.Sprint(3*archive.PackSize), "--to", fmt.Sprint(5*archive.PackSize))
	// A new voter can now get the roots only from its peers, and no node has any head in memory.
	third.Stop()
	third.Wipe()
	third.Start()
	awaitRoots(c, third.DataDir, 5)
	for _, n := range []*testcluster.Node{a, b, learner} {
		n.Stop()
		n.Start()
		n.AwaitReady()
	}
	for _, n := range []*testcluster.Node{a, third, learner} {
		for pack := range uint64(3) {
			awaitServed(c, n, pack*archive.PackSize+7)
		}
	}
	c.MustFail(3, []string{"entry", fmt.Sprint(3 * archive.PackSize), "--node", a.Address}, "00000000000000012288.head")
}

// strand stops a node that holds the whole log, lets some voters prune past its end, and loses the archive. It returns where their logs start.
func strand(t *testing.T, c *testcluster.Cluster, place string, n *testcluster.Node, voters ...*testcluster.Node) (lost uint64) {
	n.Stop()
	n.Start("--retain", "256MiB")
	c.Prune(archive.PackSize, voters...)
	end := logtest.Must(c.Client("admin", n).Certificate(c.Context(), client.Freshness{Barrier: true})).Size
	n.Stop()
	c.Prune(end+2*archive.PackSize, voters...)
	for _, voter := range voters {
		lost = max(lost, voter.Status().GetStorage().GetFirstIndex())
	}
	testkit.Must(t, os.Rename(place, filepath.Join(t.TempDir(), "lost")))
	testkit.Must(t, os.Mkdir(place, 0o700))
	c.MustRun("archive", "init", place)
	return lost
}

func giveUp(c *testcluster.Cluster, place string, lost uint64, notaries bool) {
	c.MustRun("archive", "give-up", place, "--from", "0", "--to", fmt.Sprint(lost))
	if !notaries {
		c.MustRun("archive", "give-up", place, "--from", "0", "--to", fmt.Sprint(lost), "--never-restored")
	}
}

func TestALearnerRejoinsAfterThePackInWhichItEndsIsGivenUp(t *testing.T) {
	t.Parallel()
	t.Run("with notaries", func(t *testing.T) { rejoinAfterAGiveUp(t, true) })
	t.Run("on the operator's word", func(t *testing.T) { rejoinAfterAGiveUp(t, false) })
}

func rejoinAfterAGiveUp(t *testing.T, notaries bool) {
	t.Parallel()
	c, place := startArchiving(t, notaries)
	learner := c.Learners[0]
	lost := strand(t, c, place, learner, c.Voters...)
	learner.Start("--retain", "256MiB")
	learner.AwaitOwnAlarm("snapshot_unjoined") // The pack may yet be put back, and then all of its log can be compared.
	giveUp(c, place, lost, notaries)
	learner.AwaitReady()
	learner.AwaitCleared("snapshot_unjoined")
	for _, n := range append(c.Voters, learner) { // Only the learner had this one.
		awaitServed(c, n, 7)
	}
}

// A voter takes the snapshot first, so it must compare the log that it has set aside. So must a learner that is killed just after it rejoins.
func TestAVoterServesAgainAfterThePackInWhichItEndedIsGivenUp(t *testing.T) {
	t.Parallel()
	t.Run("with notaries", func(t *testing.T) { serveAfterAGiveUp(t, true) })
	t.Run("on the operator's word", func(t *testing.T) { serveAfterAGiveUp(t, false) })
}

func serveAfterAGiveUp(t *testing.T, notaries bool) {
	t.Parallel()
	c, place := startArchiving(t, notaries)
	voter := c.Voters[2]
	lost := strand(t, c, place, voter, c.Voters[:2]...)
	for range 2 {
		voter.Start("--retain", "256MiB")
		voter.AwaitOwnAlarm("snapshot_unjoined")
		voter.Kill()
	}
	voter.Start("--retain", "256MiB")
	voter.AwaitOwnAlarm("snapshot_unjoined")
	giveUp(c, place, lost, notaries)
	voter.AwaitCleared("snapshot_unjoined")
	awaitServed(c, voter, 7)
}

// forkInsideALostPack puts the voters back to copies while the learner is stopped, and gives up the pack in which their logs part.
func forkInsideALostPack(t *testing.T, takeCopy func(*testcluster.Node) (putBack func()), goOn func(*testcluster.Cluster)) (*testcluster.Cluster, *testcluster.Node) {
	c, place := startArchiving(t, false)
	learner, putBack := c.Learners[0], map[string]func(){}
	restart := func(meanwhile func(*testcluster.Node)) {
		for _, n := range c.Voters {
			n.Stop()
		}
		for _, n := range c.Voters {
			meanwhile(n)
		}
		for _, n := range c.Voters {
			n.Start()
		}
	}
	restart(func(n *testcluster.Node) { putBack[n.Name] = takeCopy(n) })
	learner.Stop()
	c.Fill(100, 100)
	learner.Start()
	learner.AwaitReady()
	learner.Stop()
	restart(func(n *testcluster.Node) { putBack[n.Name]() })
	goOn(c)
	c.Prune(2*archive.PackSize, c.Voters...)
	restart(func(*testcluster.Node) { losePacks(t, place, 0, 1) })
	c.MustRun("archive", "give-up", place, "--from", "0", "--to", fmt.Sprint(archive.PackSize))
	learner.Start()
	return c, learner
}

// Voters that were put back to older disks change their keys before they go on, and those certificates are never pruned.
func TestALearnerSeesAForkOfRestoredVotersInsideThePackThatIsGivenUp(t *testing.T) {
	t.Parallel()
	_, learner := forkInsideALostPack(t, func(n *testcluster.Node) func() {
		copied := filepath.Join(t.TempDir(), "copy")
		testkit.Must(t, os.CopyFS(copied, os.DirFS(n.DataDir)))
		return func() {
			n.LoseMark()
			testkit.Must(t, os.RemoveAll(n.DataDir))
			testkit.Must(t, os.Rename(copied, n.DataDir))
		}
	}, func(c *testcluster.Cluster) {
		c.MustRun("resume", "--never-restored", "--no-witnesses", "--old-host-off", "--timeout", "60s")
	})
	learner.AwaitOwnAlarm("conflict")
}
