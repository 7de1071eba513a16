package snapshot_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tally/client"
	"tally/internal/api/gen/tallyv1"
	"tally/internal/credentials/pki"
	"tally/internal/storage/archive"
	"tally/internal/testing/kit/testcluster"
	"tally/ledger"
)

func TestNodesReturnFromSnapshotsOnceTheLogIsGone(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{Learners: 1, Horizon: time.Hour, Args: []string{"--retain", "1MiB", "--archive", t.TempDir()}})
	admin, wiped, held := c.Client("admin"), c.Voters[2], c.Learners[0]
	submit := func(command client.Command) client.Receipt {
		receipt, err := admin.Submit(c.Context(), command)
		if err != nil {
			t.Error(err)
		}
		return receipt
	}
	pay := func() client.Command {
		return client.LedgerCommand(ledger.Transfer{To: 1, Amount: 1}, strings.Repeat("x", 1000))
	}
	submit(client.LedgerCommand(ledger.Open{Issuing: true}, ""))
	submit(client.LedgerCommand(ledger.Open{Account: 1, Count: 50_000}, ""))
	early := pay()
	first, paid := submit(early), int64(1)
	held.Kill()
	heldAt := submit(client.LedgerCommand(ledger.Open{Account: 1}, "")).Index
	wiped.Kill()
	wiped.Wipe()

	c.Await(func() error {
		var sent sync.WaitGroup
		for range 500 {
			paid++
			sent.Go(func() { submit(pay()) })
		}
		sent.Wait()
		if oldest := min(c.Voters[0].Status().GetStorage().GetFirstIndex(), c.Voters[1].Status().GetStorage().GetFirstIndex()); oldest <= heldAt+100 {
			return fmt.Errorf("a voter still holds index %d", oldest)
		}
		return nil
	})
	nodes := []*testcluster.Node{wiped, held, c.AddNode("new", pki.Learner)}
	for _, n := range nodes {
		n.Start()
	}
	for _, n := range nodes {
		if n.AwaitReady(); !strings.Contains(n.Log(), "snapshot installed") {
			t.Errorf("%s took no snapshot", n.Name)
		}
	}

	// Now no certificate is made unless the wiped voter, too, knows the early command's id.
	c.Voters[0].Kill()
	if again := submit(early); again.Index != first.Index {
		t.Errorf("a resend of the entry at index %d got index %d", first.Index, again.Index)
	}
	last := submit(pay())
	for _, n := range nodes {
		reader := c.Client("admin", n)
		c.Await(func() error {
			got, err := reader.Balance(c.Context(), 1, last.Fresh())
			if err == nil && got.Balance != paid+1 {
				t.Errorf("%s has the balance %d after %d payments", n.Name, got.Balance, paid+1)
			}
			return err
		})
	}
}

func TestEveryEntryOutlivesWipingEachVoterInTurn(t *testing.T) {
	packs, away := t.TempDir(), filepath.Join(t.TempDir(), "away")
	c := testcluster.Start(t, testcluster.Options{Args: []string{"--retain", "256KiB", "--archive", packs}})
	admin := c.Client("admin")
	var last atomic.Uint64
	c.Await(func() error {
		var sent sync.WaitGroup
		for range 500 {
			sent.Go(func() {
				receipt, err := admin.Submit(c.Context(), client.LedgerCommand(ledger.Open{Account: 1}, strings.Repeat("x", 1000)))
				if err != nil {
					t.Error(err)
				}
				last.Store(receipt.Index)
			})
		}
		sent.Wait()
		for _, n := range c.Voters {
			if n.Status().GetStorage().GetFirstIndex() == 0 {
				return fmt.Errorf("%s still holds the whole log", n.Name)
			}
		}
		return nil
	})

	// The log is quiet now, so its last pack stays unfinished and never reaches the archive.
	// The voters start again with the archive down, and must still know which snapshot to lend.
	for _, n := range c.Voters {
		n.Kill()
	}
	if err := os.Rename(packs, away); err != nil {
		t.Fatal(err)
	}
	for _, n := range c.Voters {
		n.Start()
	}
	for _, n := range c.Voters {
		n.AwaitReady()
	}
	for _, n := range c.Voters {
		n.Kill()
		n.Wipe()
		n.Start()
		// It is not ready while the archive is away. An operator who goes on regardless must lose nothing either.
		c.Await(func() error {
			if state := n.Status().GetVoter().GetState(); state != tallyv1.VoterState_VOTER_STATE_VOTING {
				return fmt.Errorf("%s is %v", n.Name, state)
			}
			return nil
		})
		if !strings.Contains(n.Log(), "snapshot installed") {
			t.Errorf("%s took no snapshot", n.Name)
		}
	}
	if err := os.Rename(away, packs); err != nil {
		t.Fatal(err)
	}
	for _, n := range c.Voters {
		n.AwaitReady()
	}
	for index := uint64(0); index <= last.Load(); index += archive.PackSize {
		if _, err := admin.Entry(c.Context(), index, client.Freshness{MinIndex: index + 1}); err != nil {
			t.Errorf("entry %d: %v", index, err)
		}
	}
}
