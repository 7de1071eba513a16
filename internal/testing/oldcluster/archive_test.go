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
	"sync"
	"testing"
	"time"

	"tally/client"
	"tally/internal/credentials/pki"
	"tally/internal/storage/archive"
	"tally/internal/storage/archive/s3test"
	"tally/internal/storage/store"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
	"tally/verify"
)

func firstIndexes(nodes ...*testcluster.Node) (firsts []uint64) {
	for _, n := range nodes {
		firsts = append(firsts, n.Status().GetStorage().GetFirstIndex())
	}
	return firsts
}

// fillPastSnapshots saves enough for the nodes to prune, if anything lets them.
func fillPastSnapshots(c *testcluster.Cluster) {
	user := c.Client("admin")
	for range 3 {
		c.Fill(archive.PackSize, 300)
		last := logtest.Must(user.Submit(c.Context(), client.Command{ID: client.NewID(), Opaque: true, Data: []byte("x")}))
		c.Await(func() error {
			_, err := user.ProveResult(c.Context(), last.Index)
			return err
		})
	}
}

func TestNothingIsPrunedIntoAnEmptyMountPoint(t *testing.T) {
	t.Parallel()
	c, volume := testcluster.New(t, testcluster.Options{NoNotaries: true}), t.TempDir()
	var mountPoints []string
	for i, n := range c.Voters {
		mountPoints = append(mountPoints, t.TempDir())
		n.Start("--archive", mountPoints[i], "--retain", "1MiB")
	}
	fillPastSnapshots(c)
	for _, n := range c.Voters {
		c.AwaitAlarm(n.Name, "archive_unknown")
	}
	if firsts := firstIndexes(c.Voters...); slices.Max(firsts) > 0 {
		t.Fatalf("the logs start at %v", firsts)
	}
	for _, point := range mountPoints {
		testkit.Must(t, errors.Join(os.Rename(point, point+"-hidden"), os.Symlink(volume, point)))
	}
	c.Prune(1, c.Voters...)
	c.Voters[0].AwaitCleared("archive_unknown")
}

func TestAnArchiveThatIsUnmountedLaterIsNotFilledAgain(t *testing.T) {
	c := startOld(t, 0)
	c.replace("a", c.Voters[0], "a2") // It takes until the archive is a fact.
	c.Await(func() error {
		_, err := os.Stat(filepath.Join(c.Node("a2").DataDir, "archive"))
		return err
	})
	testkit.Must(t, errors.Join(os.Rename(c.archive, c.archive+"-volume"), os.Mkdir(c.archive, 0o700)))
	fillPastSnapshots(c.Cluster)
	c.AwaitAlarm("b", "archive_unknown")
	if written := logtest.Must(os.ReadDir(c.archive)); len(written) > 0 || slices.Max(firstIndexes(c.Voters[1:]...)) > 0 {
		t.Fatalf("the mount point holds %v, and the logs start at %v", written, firstIndexes(c.Voters[1:]...))
	}
}

func TestANodeThatIsBehindLeavesAnEmptyMountPointAlone(t *testing.T) {
	c := startOld(t, 0)
	c.Prune(1, c.Voters...)
	late := c.AddNode("late", pki.Learner)
	for _, n := range c.Voters {
		n.Stop() // So the newcomer meets the mount point long before it has the archive's fact.
	}
	testkit.Must(t, errors.Join(os.Rename(c.archive, c.archive+"-volume"), os.Mkdir(c.archive, 0o700)))
	late.Start(c.retaining...)
	late.AwaitOwnAlarm("feed_no_source")
	for _, n := range c.Voters {
		n.Start(c.retaining...)
	}
	late.AwaitReady()
	c.AwaitAlarm("b", "archive_unknown")
	if written := logtest.Must(os.ReadDir(c.archive)); len(written) > 0 {
		t.Fatalf("the mount point holds %v", written)
	}
}

func TestAVanishedObjectStopsAllPruningUntilItIsBack(t *testing.T) {
	c := startOld(t, 1)
	nodes := append(c.Voters[:3:3], c.Learners...)
	c.Prune(1, nodes...)
	head := c.firstHead()
	testkit.Must(t, os.Rename(head, filepath.Join(c.archive, "away")))
	for _, n := range c.Voters {
		c.AwaitAlarm(n.Name, "archive_incomplete")
	}
	c.MustFail(6, []string{"audit", c.archive})
	end := c.Voters[0].Status().GetVerifiedIndex()
	fillPastSnapshots(c.Cluster)
	if firsts := firstIndexes(nodes...); slices.Max(firsts) > end {
		t.Fatalf("the logs start at %v, and had %d entries when the object was missed", firsts, end)
	}
	testkit.Must(t, os.Rename(filepath.Join(c.archive, "away"), head))
	c.Prune(end+1, nodes...)
	c.Voters[0].AwaitCleared("archive_incomplete")
}

func TestAThinLearnerShowsAnAttachmentThatIsOnlyInTheArchive(t *testing.T) {
	c := startOld(t, 0)
	thin := c.AddNode("thin", pki.Learner)
	thin.Start("--thin")
	thin.AwaitReady()
	c.Prune(1, c.Voters...)
	if thin.Status().GetStorage().GetFirstIndex() > 0 {
		t.Fatal("the thin learner does not hold the entry itself")
	}
	c.checkPayment(t, thin)
}

func TestBarrierReadsAloneLetRetentionAct(t *testing.T) {
	c := startOld(t, 0)
	reader := c.Client("admin", c.Voters[0])
	c.Await(func() error {
		var readers sync.WaitGroup
		for _, n := range c.Voters {
			reader := c.Client("admin", n)
			for range 8 {
				readers.Go(func() {
					for range 100 {
						logtest.Must(reader.Certificate(c.Context(), client.Freshness{Barrier: true}))
					}
				})
			}
		}
		readers.Wait()
		if c.Voters[0].Status().GetStorage().GetFirstIndex() == 0 {
			return errors.New("nothing is pruned")
		}
		return nil
	})
	logtest.Must(reader.Entry(c.Context(), c.receipt.Index, client.Freshness{}))
}

func TestLearnersReadBackWhatTheyPruneAndEachObjectIsStoredOnce(t *testing.T) {
	s3test.SetKeys(t)
	server := s3test.NewMock(t)
	c := testcluster.New(t, testcluster.Options{NoNotaries: true, Learners: 3})
	flags := []string{"--archive", server.Location, "--retain", "1MiB"}
	for _, n := range c.Voters {
		n.Start(flags...)
	}
	c.Prune(1, c.Voters...)
	t.Setenv("AWS_ACCESS_KEY_ID", "learner")
	for _, n := range c.Learners {
		n.Start(flags...)
		n.AwaitReady()
	}
	before, all, listed, began := server.RequestsOnEntries("learner"), server.Requests("learner"), server.Listings("learner"), time.Now()
	c.Prune(c.Voters[0].Status().GetVerifiedIndex(), c.Learners...)
	// A learner looks at most once for each pack, and once a minute. A look is a listing, the label before and after, the head in turn,
	// the head before its step, and a listing of the give-ups. Before it prunes a pack it reads its head twice, and its part.
	sent, listings := server.Requests("learner")-all, server.Listings("learner")-listed
	packs := int(c.Voters[0].Status().GetVerifiedIndex() / archive.PackSize)
	looks := packs + int(time.Since(began)/time.Minute) + 1
	parts, again := server.RequestsOnEntries("learner")-before, server.Overwrites()
	if parts == 0 || parts > packs*len(c.Learners) || again > 0 {
		t.Fatalf("the learners sent %d requests on the entries of %d packs, and %d objects were stored again", parts, packs, again)
	}
	if listings > 2*looks*len(c.Learners) || sent > min((6*looks+3*packs)*len(c.Learners), 6*(listings+len(c.Learners))+3*parts) {
		t.Fatalf("the learners sent %d requests with %d listings, where each had cause for %d looks at %d packs", sent, listings, looks, packs)
	}
}

// journalStart returns where the oldest record lies that a stopped voter has not released.
func journalStart(c *testcluster.Cluster, n *testcluster.Node) (start int64) {
	s := logtest.Must(store.Open(store.Options{Dir: n.DataDir, Genesis: c.Genesis, ReadOnly: true}))
	defer s.Close()
	_ = s.Replay(func(at store.Position, _ []byte) error { // The first is enough.
		start = int64(at)
		return io.EOF
	})
	return start
}

func TestAVoterThatLacksAFileOfItsLogDoesNotCountAsVoting(t *testing.T) {
	c := startOld(t, 0)
	a := c.Voters[0]
	c.Fill(1000, 300) // too little to prune
	var second string
	c.Await(func() error { // A file with votes that still count would be a loss of another kind.
		a.Stop()
		files := logtest.Must(filepath.Glob(filepath.Join(a.DataDir, "log", "*.seg")))
		if len(files) > 2 && journalStart(c.Cluster, a) > 2*logtest.Must(os.Stat(files[0])).Size() {
			second = files[1]
			return nil
		}
		a.Start(c.retaining...)
		a.AwaitReady()
		c.Fill(10, 0)
		return errors.New("its journal still reaches into its second file")
	})
	testkit.Must(t, errors.Join(os.Remove(second), os.Symlink("no/where", second))) // The link keeps it from being mended.
	a.Start(c.retaining...)
	c.Await(func() error {
		s := a.Status()
		if s.GetVoter().GetWaitingFor() == "" {
			t.Fatal("it counts as voting")
		}
		if !strings.Contains(s.GetNotReady(), "copying back") {
			return fmt.Errorf("it says %q", s.GetNotReady())
		}
		return nil
	})
	for began := time.Now(); time.Since(began) < 3*time.Second; time.Sleep(50 * time.Millisecond) { // It may only have been catching up.
		if a.Status().GetVoter().GetWaitingFor() == "" {
			t.Fatal("it counts as voting")
		}
	}
	testkit.Must(t, os.Remove(second))
	a.AwaitReady()
	a.AwaitCleared("disk_damaged")
}

func TestALearnerWithNoSettingsMendsFromTheArchiveWhatItsStateNeeds(t *testing.T) {
	c := startOld(t, 0)
	plain := c.AddNode("plain", pki.Learner)
	plain.Start()
	plain.AwaitReady()
	c.Prune(1, c.Voters...)
	c.Await(func() error {
		_, err := os.Stat(filepath.Join(plain.DataDir, "archive"))
		return err
	})
	plain.Stop()
	first := logtest.Must(filepath.Glob(filepath.Join(plain.DataDir, "log", "*.seg")))[0]
	spoilt := bytes.Replace(logtest.Must(os.ReadFile(first)), c.payment.Data, bytes.ToUpper(c.payment.Data), 1)
	testkit.Must(t, os.WriteFile(first, spoilt, 0o600))
	plain.Start()
	plain.AwaitReady()
	c.checkPayment(t, plain)
}

func TestAVoterThatCannotOpenTheClustersArchiveSaysSoAndTriesAgain(t *testing.T) {
	s3test.SetKeys(t)
	server, profile := s3test.NewMock(t), filepath.Join(t.TempDir(), "credentials")
	c := testcluster.New(t, testcluster.Options{NoNotaries: true})
	for _, n := range c.Voters[1:] {
		n.Start("--archive", server.Location)
	}
	t.Setenv("AWS_PROFILE", "late")
	t.Setenv("AWS_SHARED_CREDENTIALS_FILE", profile)
	late := c.Voters[0]
	late.Start()
	late.AwaitOwnAlarm("archive_failing")
	testkit.Must(t, os.WriteFile(profile, []byte("[late]\naws_access_key_id=late\naws_secret_access_key=s\n"), 0o600))
	late.AwaitCleared("archive_failing")
	c.Await(func() error {
		_, err := os.Stat(filepath.Join(late.DataDir, "archive")) // It has opened the place.
		return err
	})
}

func TestAnOutgoingVotersDiskIsKeptWhileTheArchiveIsLost(t *testing.T) {
	c := startOld(t, 0)
	c.Prune(1, c.Voters...)
	newcomer := c.replace("a", c.Voters[0], "d")
	putBack := c.takeArchiveAway(t)
	for _, n := range c.Voters[1:] {
		n.AwaitOwnAlarm("archive_failing")
	}
	c.Await(func() error {
		if out := c.Run("replace", "a", "--with", newcomer.Address, "--timeout", "2s"); out.Code == 0 || !strings.Contains(out.Stderr, "last copy") {
			return fmt.Errorf("replace says %+v", out)
		}
		return nil
	})
	putBack()
	c.MustRun("replace", "a", "--with", newcomer.Address)
}

func TestLearnersPruneOnceALossThatADeadVoterLoggedIsMended(t *testing.T) {
	c := startOld(t, 1)
	a, learner := c.Voters[0], c.Learners[0]
	c.Prune(1, a, c.Voters[1], c.Voters[2], learner)
	head := logtest.Must(filepath.Glob(filepath.Join(c.archive, "*/packs/*/*.head")))[0]
	next := a.Status().GetVerifiedIndex()
	testkit.Must(t, os.Rename(head, c.archive+".head"))
	a.AwaitOwnAlarm("archive_incomplete")
	reader := c.Client("admin", a)
	c.Await(func() error {
		for ; next < a.Status().GetVerifiedIndex(); next++ {
			found, err := reader.Entry(c.Context(), next, client.Freshness{})
			if err != nil {
				return err
			}
			amendment, _ := verify.ParseAmendment(found.Entry.Command) // Other entries have no changes.
			for _, change := range amendment.Changes {
				if change.Key == "seat/a" && bytes.HasSuffix(change.Value, []byte{1}) {
					return nil
				}
			}
		}
		return errors.New("the loss is not logged yet")
	})
	a.Kill()
	testkit.Must(t, os.Rename(c.archive+".head", head))
	c.Prune(learner.Status().GetVerifiedIndex(), learner)
}

func TestAnOutgoingVotersDiskIsKeptWhileTheArchiveHangsWithNoAlarmYet(t *testing.T) {
	c := startOld(t, 0)
	c.Prune(1, c.Voters...)
	newcomer := c.replace("a", c.Voters[0], "d")
	end := c.hangArchive(t)
	c.Await(func() error {
		if out := c.Run("replace", "a", "--with", newcomer.Address, "--timeout", "2s"); out.Code == 0 {
			t.Fatalf("replace says %+v", out)
		} else if !strings.Contains(out.Stderr, "last copy") {
			return fmt.Errorf("replace says %+v", out)
		}
		return nil
	})
	end()
}

func TestALearnerSavesAgainWhatTheVotersHaveDroppedAndMiss(t *testing.T) {
	c := startOld(t, 1)
	learner := c.Learners[0]
	learner.Stop()
	learner.Start("--archive", c.archive) // It keeps the whole log.
	learner.AwaitReady()
	c.Prune(1, c.Voters...)
	head := c.glob("*/packs/*/*.head")[0]
	testkit.Must(t, os.Remove(head))
	c.Await(func() error {
		_, err := os.Stat(head)
		return err
	})
	for _, n := range c.Voters {
		n.AwaitCleared("archive_incomplete")
	}
}
