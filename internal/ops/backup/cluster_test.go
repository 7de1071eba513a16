package backup_test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"tally/client"
	"tally/internal/credentials/pki"
	"tally/internal/retention"
	"tally/internal/storage/archive"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/testcluster"
	"tally/ledger"
	"tally/verify"
)

func TestAVoterAndALearnerAreRestoredUnderLoad(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{Learners: 1})
	load, voter, learner := c.StartLoad(), c.Voters[1], c.Learners[0]
	dir := filepath.Join(t.TempDir(), "monday")
	c.MustRun("backup", dir, "--config", voter.Dir)
	c.MustRun("backup", dir, "--check", "--genesis", filepath.Join(voter.Dir, "genesis.json"))
	c.MustAuditWithNoEnd(dir)
	c.MustFail(1, []string{"backup", dir, "--config", voter.Dir}, "not empty")
	c.MustFail(1, []string{"restore", dir, "--config", voter.Dir, "--overwrite"}, "stop that node")

	for _, n := range []*testcluster.Node{voter, learner} {
		load.AwaitProgress()
		n.Kill()
		c.MustFail(1, []string{"restore", dir, "--config", n.Dir}, "--overwrite")
		if out := c.MustRun("restore", dir, "--config", n.Dir, "--overwrite", "--dry-run"); !strings.Contains(out, "Nothing was changed") {
			t.Errorf("a dry run said: %s", out)
		}
		c.MustRun("restore", dir, "--config", n.Dir, "--overwrite")
		n.Start()
		n.AwaitReady()
	}
	load.Finish(voter, learner)
	memberships := voter.Status().GetMemberships()
	if was, is := memberships[0].GetSeats()[1], memberships[len(memberships)-1].GetSeats()[1]; is.GetGeneration() <= was.GetGeneration() {
		t.Errorf("the restored voter still has generation %d", is.GetGeneration())
	}

	if err := os.Truncate(filepath.Join(dir, "head"), 10); err != nil {
		t.Fatal(err)
	}
	c.MustFail(6, []string{"backup", dir, "--check"}, "head has changed")
}

func TestTheOnlyCopyOfASavedCommandIsNotOverwritten(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{})
	holder, wiped, behind := c.Voters[0], c.Voters[1], c.Voters[2]
	dir := filepath.Join(t.TempDir(), "monday")
	c.MustRun("backup", dir, "--config", holder.Dir)
	behind.Kill()
	admin := c.Client("admin")
	receipt, err := admin.Submit(c.Context(), client.LedgerCommand(ledger.Open{Account: 7}, ""))
	testkit.Must(t, err)
	holder.Kill()
	wiped.Kill()
	wiped.Wipe()

	restore := []string{"restore", dir, "--config", holder.Dir, "--overwrite", "--timeout", "1s"}
	c.MustFail(3, restore, "only copy")
	c.MustRun(append(restore, "--risk-data-loss", "--dry-run")...)
	for _, n := range []*testcluster.Node{wiped, behind} {
		n.Start()
		n.Status()
	}
	if out := c.Run(restore...); out.Code == 0 || !strings.Contains(out.Stderr, "only copy") {
		t.Fatalf("with another voter unproven, the restore gave %+v", out)
	}
	holder.Start()
	for _, n := range c.Voters {
		n.AwaitReady()
	}
	holder.Kill()
	c.MustRun("restore", dir, "--config", holder.Dir, "--overwrite", "--timeout", "1m")
	_, err = c.Client("admin", wiped).Balance(c.Context(), 7, receipt.Fresh())
	testkit.Must(t, err)
}

func TestAFolderThatARunningNodeHasLeftBehindIsNotBackedUp(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{Learners: 1})
	n, moved, dir := c.Learners[0], filepath.Join(t.TempDir(), "data"), filepath.Join(t.TempDir(), "monday")
	n.Stop()
	testkit.Must(t, os.CopyFS(moved, os.DirFS(n.DataDir)))
	n.Start("--data", moved)
	n.AwaitReady()
	c.MustFail(1, []string{"backup", dir, "--config", n.Dir}, "--data")
	c.MustRun("backup", dir, "--config", n.Dir, "--data", moved)
}

func TestAFolderThatAStoppedNodeHasLeftBehindIsNotTakenForItsOwn(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{Learners: 1})
	n, moved, dir := c.Learners[0], filepath.Join(t.TempDir(), "data"), filepath.Join(t.TempDir(), "monday")
	n.Stop()
	testkit.Must(t, os.CopyFS(moved, os.DirFS(n.DataDir)))
	n.Start("--data", moved)
	n.AwaitReady()
	n.Stop()
	for _, command := range [][]string{{"backup", dir}, {"restore", dir, "--overwrite"}, {"successor", "fence", dir}, {"state", "adopt", "--from", c.Voters[0].Address}} {
		c.MustFail(1, append(command, "--config", n.Dir), moved, "--data")
	}
	n.Start()
	n.AwaitReady()
	c.MustRun("backup", dir, "--config", n.Dir)
}

func TestAnOldBackupDoesNotReplaceWhatOnlyTheNodeHolds(t *testing.T) {
	c, place := testcluster.New(t, testcluster.Options{Learners: 1}), filepath.Join(t.TempDir(), "archive")
	testkit.Must(t, os.Mkdir(place, 0o700))
	c.MustRun("archive", "init", place)
	whole, learner, pruning := c.Voters[0], c.Learners[0], c.Voters[1:]
	for _, n := range pruning {
		n.Start("--archive", place, "--retain", "1MiB")
	}
	whole.Start("--archive", place)
	whole.AwaitReady()
	learner.Start("--archive", place)
	learner.AwaitReady()
	c.MustRun("open", "1")
	dir := filepath.Join(t.TempDir(), "monday")
	c.MustRun("backup", dir, "--config", whole.Dir)
	c.Prune(archive.PackSize, pruning...)
	c.Await(func() error {
		if learner.Status().GetVerifiedIndex() < archive.PackSize {
			return errors.New("the learner lags")
		}
		return nil
	})
	restore := func(n *testcluster.Node) []string {
		return []string{"restore", dir, "--config", n.Dir, "--overwrite", "--dry-run", "--timeout", "1m"}
	}
	testkit.Must(t, os.Rename(place, place+".away"))
	learner.Stop()
	c.MustFail(1, restore(learner), "two voters do not hold") // One voter still has the whole log.
	whole.Stop()
	for _, n := range []*testcluster.Node{whole, learner} {
		c.MustFail(1, restore(n), "no other copy")
	}
	testkit.Must(t, os.Rename(place+".away", place))
	for _, n := range []*testcluster.Node{whole, learner} {
		c.MustRun(restore(n)...)
	}
	for _, n := range pruning {
		n.Stop()
	}
	c.MustFail(3, append(restore(learner), "--timeout", "1s"), "only copy")
}

func TestAVoterWithAnotherRootIsNoHolder(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{})
	c.MustRun("open", "1")
	_, err := c.Operator.AwaitHolders(c.Context(), c.Genesis.Membership, "", retention.Wanted{Size: 1}, testcluster.Patience)
	testkit.Must(t, err)
	for patience := time.Second; ; patience *= 2 { // A refusal takes all the time given, and a slow voter may not answer within it.
		_, err := c.Operator.AwaitHolders(t.Context(), c.Genesis.Membership, "", retention.Wanted{Size: 1, Root: &verify.Hash{1}}, patience)
		if err != nil && strings.Contains(err.Error(), "another history") {
			return
		} else if err == nil || patience > time.Minute {
			t.Fatalf("got %v", err)
		}
	}
}

func TestOneVoterBehindTwoAddressesIsOneCopy(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{})
	c.MustRun("open", "1")
	for answers := range 2 { // The node itself, or the other voter.
		m := c.Genesis.Membership
		m.Seats[2].Address = m.Seats[answers].Address
		if first, _ := c.Operator.AwaitHolders(t.Context(), m, m.Seats[0].Identity, retention.Wanted{Size: 1}, time.Second); first != retention.NoVoters {
			t.Errorf("%s counts for another seat", m.Seats[answers].Identity)
		}
	}
}

func TestARestoreAsksTheVotersThatHoldTheSeatsByNow(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Learners: 1})
	learner, taken := c.Learners[0], filepath.Join(t.TempDir(), "backup")
	c.MustRun("backup", taken, "--config", c.Voters[0].Dir)
	c.MustRun("open", "1")
	learner.Stop()
	learner.Start()
	learner.AwaitReady() // Its log goes past the backup.
	learner.Stop()
	for i, name := range []string{"d", "e"} {
		newcomer := c.AddNode(name, pki.Voter)
		newcomer.Start()
		c.MustRun("replace", c.Voters[i].Name, "--with", newcomer.Address, "--timeout", "60s")
		c.Voters[i].Kill()
	}
	c.MustRun("restore", taken, "--config", learner.Dir, "--overwrite")
}

func TestARestoreFollowsAVoterThatMissedItsFirstQuestion(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{})
	old := c.Genesis.Membership
	for i, name := range []string{"d", "e"} {
		newcomer := c.AddNode(name, pki.Voter)
		newcomer.Start()
		c.MustRun("replace", c.Voters[i].Name, "--with", newcomer.Address, "--timeout", "60s")
		c.Voters[i].Kill()
	}
	c.Voters[2].Stop()
	asked, first := make(chan struct{}), make(chan uint64)
	go func() {
		from, once := uint64(retention.NoVoters), sync.OnceFunc(func() { close(asked) })
		c.Operator.FollowSeats(t.Context(), old, nil, testcluster.Patience, func(ctx context.Context, m verify.Membership) {
			once()
			from, _ = c.Operator.AwaitHolders(ctx, m, "", retention.Wanted{Size: 1}, testcluster.Patience)
		})
		first <- from
	}()
	<-asked
	c.Voters[2].Start()
	if from := <-first; from != 0 {
		t.Errorf("two voters hold the log only from %d", from)
	}
}
