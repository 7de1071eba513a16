//go:build slow

package scraps_test

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"tally/client"
	"tally/internal/storage/archive"
	"tally/internal/storage/store"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
	"tally/ledger"
)

// No node has the roots of the lost packs, as if an earlier release had pruned them.
func TestEntriesThatOnlyAnEarlierCertificateProvesAreServed(t *testing.T) {
	t.Parallel()
	place, away := t.TempDir(), t.TempDir()
	c := testcluster.New(t, testcluster.Options{Learners: 1, Clients: []string{"bob"}, Horizon: 5 * time.Second})
	learner := c.Learners[0]
	c.MustRun("archive", "init", place)
	startVoters := func(voters ...*testcluster.Node) {
		for _, n := range voters {
			n.Start("--archive", place, "--retain", "1MiB")
		}
	}
	startVoters(c.Voters...)
	learner.Start()
	c.AwaitVoting()
	admin, memo := c.Client("admin"), []byte("the memo")
	logtest.Must(admin.Submit(c.Context(), client.LedgerCommand(ledger.Open{Account: 1, Count: 2}, "")))
	refused := logtest.Must(admin.Submit(c.Context(), client.LedgerCommand(ledger.Transfer{From: 1, To: 2, Amount: 5}, string(memo))))
	note := logtest.Must(admin.Submit(c.Context(), client.Command{ID: client.NewID(), Opaque: true, Attachment: memo})).Index
	awaitSize(c, learner, note+1)
	learner.Stop()
	objects := func(pattern string, pack int) []string {
		return logtest.Must(filepath.Glob(fmt.Sprintf(pattern, place, pack*archive.PackSize)))
	}
	c.Fill(archive.PackSize, 1)
	c.Await(func() error {
		if len(objects("%s/*/seals/*/%020d", 1)) == 0 {
			return errors.New("the first pack is not sealed")
		}
		return nil
	})
	c.Prune(4*archive.PackSize, c.Voters...)
	learner.Start()
	learner.AwaitReady() // It has joined its snapshot to the log that it sets aside.
	awaitSize(c, learner, 4*archive.PackSize)
	for _, n := range append([]*testcluster.Node{learner}, c.Voters...) {
		n.Stop()
		for _, name := range logtest.Must(filepath.Glob(filepath.Join(n.DataDir, store.RootsDir, "roots-*"))) {
			testkit.Must(t, os.Remove(name))
		}
	}
	const packs = "%s/*/packs/*/%020d.*"
	first := objects(packs, 0)
	for _, name := range slices.Concat(first, objects(packs, 1), objects(packs, 2)) {
		testkit.Must(t, os.Rename(name, filepath.Join(away, filepath.Base(name))))
	}
	startVoters(c.Voters...)
	learner.Start()

	read := func(user string, n *testcluster.Node, unproved bool, index uint64) (client.Found, error) {
		settings := c.ClientConfig(user, n)
		settings.Unproved = unproved
		reader := logtest.Must(client.NewReader(settings))
		defer reader.Close()
		return reader.Entry(c.Context(), index, client.Freshness{MinIndex: 4 * archive.PackSize})
	}
	awaitEntry := func(n *testcluster.Node, index uint64, onTheWordOf string, result []byte, want error) {
		t.Helper()
		c.Await(func() error {
			found, err := read("admin", n, onTheWordOf != "", index)
			if !errors.Is(err, want) || !bytes.Equal(found.Entry.Attachment, memo) || !bytes.Equal(found.Result, result) || found.Verified.Unconfirmed != onTheWordOf {
				return fmt.Errorf("%s serves %q with the result %x, %+v: %w", n.Name, found.Entry.Attachment, found.Result, found.Verified, err)
			}
			return nil
		})
	}
	// Only the log that the learner has set aside has them, so the voters cannot replay them.
	awaitEntry(learner, note, "", nil, nil)
	awaitEntry(learner, refused.Index, "", nil, client.ErrNoResult)
	receipt := filepath.Join(t.TempDir(), "receipt.json")
	c.AwaitFailure(7, []string{"entry", fmt.Sprint(refused.Index), "--node", learner.Address, "--receipt", receipt}, "lost the proof of its result")
	c.MustFail(7, []string{"verify", receipt}, "is saved; its result is not proved")

	moveFirst := func(back bool) {
		for _, name := range first {
			if aside := filepath.Join(away, filepath.Base(name)); back {
				testkit.Must(t, os.Rename(aside, name))
			} else {
				testkit.Must(t, os.Rename(name, aside))
			}
		}
	}
	moveFirst(true)
	awaitSealed := func() {
		t.Helper()
		awaitEntry(c.Voters[0], note, "", nil, nil)
		awaitEntry(c.Voters[0], refused.Index, "", refused.Result, nil)
	}
	awaitSealed()
	c.Await(func() error {
		if _, err := read("bob", c.Voters[0], false, note); !errors.Is(err, client.ErrDenied) {
			return fmt.Errorf("another's entry gives: %w", err)
		}
		return nil
	})

	// Once that membership has retired, the same takes two voters.
	epoch := logtest.Must(read("admin", c.Voters[0], false, note)).Certificate.Epoch
	c.Voters[2].Stop()
	c.Voters[2].LoseMark()
	startVoters(c.Voters[2])
	c.Await(func() error {
		if newest, err := admin.Certificate(c.Context(), client.Freshness{}); err != nil || newest.Epoch == epoch {
			return fmt.Errorf("the membership has not changed: %w", err)
		}
		return nil
	})
	awaitSealed()

	moveFirst(false)
	for _, n := range append([]*testcluster.Node{learner}, c.Voters...) { // So none has the head in its memory.
		n.Stop()
	}
	startVoters(c.Voters...)
	learner.Start()
	awaitEntry(learner, note, learner.Address, nil, nil)
	if found, err := read("admin", learner, false, note); !errors.Is(err, client.ErrPruned) || found.Entry.Attachment != nil {
		t.Errorf("one learner and retired keys give %+v: %v", found, err)
	}
}
