package oldcluster_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"tally/client"
	"tally/internal/credentials/pki"
	"tally/internal/storage/archive"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
)

// takeArchiveAway returns what puts it back.
func (c *old) takeArchiveAway(t *testing.T) (putBack func()) {
	testkit.Must(t, os.Rename(c.archive, c.archive+".away"))
	return func() { testkit.Must(t, os.Rename(c.archive+".away", c.archive)) }
}

// takePartsAway leaves the archive its label and its heads, and returns what puts the entries back.
func (c *old) takePartsAway(t *testing.T) (putBack func()) {
	parts, away := logtest.Must(filepath.Glob(filepath.Join(c.archive, "*/packs/*/[0-9]*.[0-9a-f]*"))), t.TempDir()
	for _, part := range parts {
		testkit.Must(t, os.Rename(part, filepath.Join(away, filepath.Base(part))))
	}
	return func() {
		for _, part := range parts {
			testkit.Must(t, os.Rename(filepath.Join(away, filepath.Base(part)), part))
		}
	}
}

func TestALearnerStaysStaleUntilASnapshotIsProvedToContinueItsLog(t *testing.T) {
	c := startOld(t, 1)
	learner := c.Learners[0]
	logtest.Must(c.Client("admin", learner).Entry(c.Context(), c.receipt.Index, c.receipt.Fresh()))
	learner.Stop()
	c.Prune(1, c.Voters...)
	putBack := c.takeArchiveAway(t)
	for _, n := range c.Voters { // They may hold the proof's hashes in memory.
		n.Stop()
		n.Start(c.retaining...)
		n.AwaitReady()
	}
	learner.Start()
	learner.AwaitOwnAlarm("snapshot_unjoined")
	if first := learner.Status().GetStorage().GetFirstIndex(); first > 0 {
		t.Fatalf("it has dropped its log, and starts at %d", first)
	}
	putBack()
	learner.AwaitCleared("snapshot_unjoined")
	logtest.Must(c.Client("admin", learner).Certificate(c.Context(), client.Freshness{Barrier: true}))
}

func TestALearnerThatWasDownWhenTheArchiveWasLostSavesItsCopy(t *testing.T) {
	c := startOld(t, 0)
	learner := c.AddNode("whole", pki.Learner)
	learner.Start()
	c.Fill(archive.PackSize, 0) // too little to prune
	saved := logtest.Must(archive.Open(c.archive, c.Genesis))
	holdsPayment := func() error {
		for sealed, err := range saved.Seals(t.Context()) {
			if err == nil {
				err = saved.ReadBack(t.Context(), sealed.Anchor, 0, c.receipt.Index+1)
			}
			return err
		}
		return errors.New("nothing is sealed")
	}
	c.Await(holdsPayment)
	c.Await(func() error {
		_, err := os.Stat(filepath.Join(learner.DataDir, "archive")) // It has learnt the place.
		return err
	})
	logtest.Must(c.Client("admin", learner).Certificate(c.Context(), client.Freshness{Barrier: true}))
	end := learner.Status().GetVerifiedIndex()
	learner.Stop()
	c.Prune(end+2*archive.PackSize, c.Voters...)
	for _, n := range c.Voters { // They may hold the proof's hashes in memory.
		n.Stop()
	}
	testkit.Must(t, errors.Join(os.RemoveAll(c.archive), os.Mkdir(c.archive, 0o700)))
	c.MustRun("archive", "init", c.archive)
	for _, n := range c.Voters {
		n.Start(c.retaining...)
	}
	learner.Start()
	c.Await(holdsPayment)
}

func TestAVoterSaysWhenNobodyCanGiveItTheRecentIDs(t *testing.T) {
	a, mend := startWithoutTheArchive(t, (*old).takePartsAway)
	a.AwaitOwnAlarm("ids_missing")
	mend(func() { a.AwaitCleared("ids_missing") })
}

// Without the archive it cannot tell that the learner's snapshot is of this log, so it does not get as far as the ids.
func TestAVoterSaysWhenALearnersSnapshotNeedsTheArchive(t *testing.T) {
	a, mend := startWithoutTheArchive(t, (*old).takeArchiveAway)
	a.AwaitOwnAlarm("feed_entries_gone")
	mend(func() { a.AwaitCleared("feed_entries_gone") })
}

// startWithoutTheArchive starts a wiped voter beside a pruned learner alone. Mend makes the archive whole, waits, and then starts the other voters.
func startWithoutTheArchive(t *testing.T, takeAway func(*old, *testing.T) (putBack func())) (_ *testcluster.Node, mend func(await func())) {
	c := startOld(t, 1)
	a, learner := c.Voters[0], c.Learners[0]
	c.Prune(1, learner)
	c.Prune(learner.Status().GetVerifiedIndex(), learner) // Only a later snapshot is sure to name the archive.
	for _, n := range c.Voters {
		n.Stop()
	}
	putBack := takeAway(c, t)
	a.Wipe()
	a.LoseMark()
	a.Start("--peer", learner.Address)
	return a, func(await func()) {
		putBack()
		await()
		for _, n := range c.Voters[1:] {
			n.Start(c.retaining...)
		}
		c.checkPayment(t, a)
	}
}
