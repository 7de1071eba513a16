package client_test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"tally/client"
	"tally/internal/credentials/pki"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
	"tally/ledger"
	"tally/verify"
)

func note(text string) client.Command {
	return client.Command{ID: client.NewID(), Data: []byte(text), Attachment: []byte("memo of " + text), Opaque: true}
}

func TestResendsClashesAndLimits(t *testing.T) {
	testcluster.Simulate(t, func(t *testing.T) {
		c := testcluster.Start(t, testcluster.Options{Clients: []string{"alice"}})
		ctx, admin, alice := c.Context(), c.Client("admin"), c.Client("alice")
		command := client.LedgerCommand(ledger.Open{Account: 1}, "")
		first, again := logtest.Must(admin.Submit(ctx, command)), logtest.Must(c.Client("admin").Submit(ctx, command))
		if again.Index != first.Index || !bytes.Equal(again.Result, first.Result) {
			t.Errorf("a resend gives %+v, and the first %+v", again, first)
		}
		if _, err := alice.Submit(ctx, command); !errors.Is(err, client.ErrClash) {
			t.Errorf("the same command from another submitter: %v", err)
		}
		command.Attachment = []byte("another memo")
		if _, err := admin.Submit(ctx, command); !errors.Is(err, client.ErrClash) {
			t.Errorf("the same id with other bytes: %v", err)
		}

		largest := client.NewCommand([]byte("x"), bytes.Repeat([]byte("y"), verify.MaxPayload-1))
		receipt := logtest.Must(admin.Submit(ctx, largest))
		if found := logtest.Must(admin.Entry(ctx, receipt.Index, receipt.Fresh())); !bytes.Equal(found.Entry.Attachment, largest.Attachment) {
			t.Error("the largest command comes back changed")
		}
		for _, bad := range []client.Command{{Data: []byte("no id")}, client.NewCommand([]byte("xx"), largest.Attachment)} {
			if _, err := admin.Submit(ctx, bad); !errors.Is(err, client.ErrInvalid) {
				t.Errorf("a bad command: %v", err)
			}
		}
	})
}

func TestAForgottenIDIsLookedUpAndNeverReissued(t *testing.T) {
	testcluster.Simulate(t, func(t *testing.T) {
		c := testcluster.Start(t, testcluster.Options{Horizon: time.Second})
		ctx, admin := c.Context(), c.Client("admin")
		unsent, saved := note("never sent"), note("saved")
		var first client.Receipt
		c.Await(func() (err error) { // on a busy machine the first try may be too late
			saved = note("saved")
			first, err = admin.Submit(ctx, saved)
			return err
		})
		c.Await(func() error {
			if forgotten := logtest.Must(admin.Certificate(ctx, client.Freshness{})).Forgotten; forgotten < saved.ID.Time() {
				return errors.New("the id is still remembered")
			}
			return nil
		})
		if again := logtest.Must(admin.Submit(ctx, saved)); again.Index != first.Index {
			t.Errorf("a late resend is at index %d, and the first at %d", again.Index, first.Index)
		}
		if _, err := admin.Submit(ctx, unsent); !errors.Is(err, client.ErrExpired) {
			t.Errorf("an old id that is not in the log: %v", err)
		}
		future := client.Command{ID: verify.NewID(time.Now().Add(time.Hour).UnixMilli(), [10]byte{1})}
		if _, err := admin.Submit(ctx, future); !errors.Is(err, client.ErrUnknown) {
			t.Errorf("an id from the future: %v", err)
		}
		if commands := clientEntries(ctx, t, admin.Reader); len(commands) != 1 || commands[saved.ID] != first.Index {
			t.Errorf("the log holds %v", commands)
		}
	})
}

// clientEntries reads the whole log, and fails the test if an id is there twice.
func clientEntries(ctx context.Context, t *testing.T, r *client.Reader) map[verify.ID]uint64 {
	t.Helper()
	ids, end, next := map[verify.ID]uint64{}, logtest.Must(r.Certificate(ctx, client.Freshness{Barrier: true})).Size, uint64(0)
	for batch, err := range r.Tail(ctx, client.TailQuery{Until: &end}) {
		if err != nil || batch.First != next {
			t.Fatalf("a batch from %d where %d is next: %v", batch.First, next, err)
		}
		for i := range batch.Entries.Len() {
			if _, twice := ids[batch.Entries.ID(i)]; twice {
				t.Errorf("%v is in the log twice", batch.Entries.ID(i))
			} else if batch.Entries.Kind(i).FromClient() {
				ids[batch.Entries.ID(i)] = next
			}
			next++
		}
	}
	if next != end {
		t.Fatalf("the tail ends at %d, not %d", next, end)
	}
	return ids
}

// steadyLoad keeps some commands in flight, and remembers every receipt.
type steadyLoad struct {
	mu       sync.Mutex
	receipts map[verify.ID]uint64
	stop     func()
}

func startLoad(ctx context.Context, t *testing.T, c *client.Client) *steadyLoad {
	t.Helper()
	l := &steadyLoad{receipts: map[verify.ID]uint64{}}
	running, cancel := context.WithCancel(ctx)
	var workers sync.WaitGroup
	l.stop = func() {
		cancel()
		workers.Wait()
	}
	t.Cleanup(l.stop)
	for range 8 {
		workers.Go(func() {
			for running.Err() == nil {
				receipt, err := c.Submit(ctx, note("load"))
				if err != nil {
					t.Error(err)
					return
				}
				l.mu.Lock()
				l.receipts[receipt.ID] = receipt.Index
				l.mu.Unlock()
			}
		})
	}
	return l
}

func (l *steadyLoad) count() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return len(l.receipts)
}

func (l *steadyLoad) advance(c *testcluster.Cluster) {
	target := l.count() + 100
	c.Await(func() error {
		if l.count() < target {
			return errors.New("receipts have stopped")
		}
		return nil
	})
}

func TestFollowsEveryVoterBeingReplaced(t *testing.T) {
	testcluster.Simulate(t, func(t *testing.T) {
		c := testcluster.Start(t, testcluster.Options{Learners: 1})
		ctx, admin := c.Context(), c.Client("admin")
		early := logtest.Must(admin.Submit(ctx, note("before")))
		bare := logtest.Must(admin.Entry(ctx, early.Index, early.Fresh())).Record
		bare.State, bare.ResultProof = nil, nil // A state hash may have passed it by now, and this file is to be one without.
		files := [][]byte{logtest.Must(json.Marshal(logtest.Must(admin.Trust().Evidence(bare))))}
		load := startLoad(ctx, t, admin)
		for _, old := range c.Voters {
			next := c.AddNode(old.Name+"2", pki.Voter)
			next.Start()
			c.MustRun("replace", old.Name, "--with", next.Address)
			next.AwaitReady()
			load.advance(c)
			old.Kill()
			load.advance(c)
		}
		load.stop()

		// This client knows only the genesis, whose voters are all gone, and a learner.
		newcomer := c.Client("admin")
		late := logtest.Must(newcomer.Submit(ctx, note("after")))
		logged := clientEntries(ctx, t, newcomer.Reader)
		for id, index := range load.receipts {
			if at, ok := logged[id]; !ok || at != index {
				t.Fatalf("%v has a receipt for index %d, and is at %d", id, index, at)
			}
		}
		c.Await(func() error {
			found, err := newcomer.ProveResult(ctx, late.Index)
			if err == nil {
				files = append(files, logtest.Must(json.Marshal(logtest.Must(newcomer.Trust().Evidence(found.Record)))))
			}
			return err
		})
		for i, file := range files {
			var evidence client.Evidence
			if err := json.Unmarshal(file, &evidence); err != nil {
				t.Fatal(err)
			}
			if records, err := evidence.Check(c.Genesis); err != nil || (records[0].State != nil) != (i == 1) || i == 1 && len(evidence.Handovers) < 3 {
				t.Errorf("receipt %d, with %d handovers: %v", i, len(evidence.Handovers), err)
			}
		}
	})
}

func TestATailResumesAtAnotherNode(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Learners: 2})
	ctx, admin := c.Context(), c.Client("admin")
	defer startLoad(ctx, t, admin).stop()
	next := uint64(0)
	for batch, err := range admin.Tail(ctx, client.TailQuery{Attachments: true, Until: new(uint64(1000))}) {
		if err != nil || batch.First != next || batch.Entries.Thin() {
			t.Fatalf("a batch from %d where %d is next: %v", batch.First, next, err)
		}
		if next == 0 {
			c.Learners[0].Kill()
		}
		next += uint64(batch.Entries.Len())
	}
	if next != 1000 {
		t.Errorf("the tail ends at %d", next)
	}
}

func TestFreshnessWithoutAQuorum(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Learners: 1})
	ctx, admin := c.Context(), c.Client("admin")
	receipt := logtest.Must(admin.Submit(ctx, client.LedgerCommand(ledger.Open{Account: 1}, "")))
	if b, err := admin.Balance(ctx, 2, receipt.Fresh()); !errors.Is(err, client.ErrNotFound) || b.Verified.Index <= receipt.Index {
		t.Errorf("an account that is not open: %+v, %v", b, err)
	}
	c.Voters[0].Kill()
	c.Voters[1].Kill()
	c.Await(func() error {
		if _, err := admin.Balance(ctx, 1, client.Freshness{MaxStaleness: 300 * time.Millisecond}); !errors.Is(err, client.ErrUnavailable) {
			return fmt.Errorf("a stale learner gives: %w", errors.Join(err, errors.New("an answer")))
		}
		return nil
	})
	stale := logtest.Must(admin.Balance(ctx, 1, client.Freshness{}))
	for _, fresh := range []client.Freshness{{Barrier: true}, {MinIndex: stale.Verified.Index + 1000}} {
		short, cancel := context.WithTimeout(ctx, 300*time.Millisecond)
		if _, err := admin.Balance(short, 1, fresh); !errors.Is(err, client.ErrUnavailable) {
			t.Errorf("a read with %+v: %v", fresh, err)
		}
		cancel()
	}
}

func TestAThinLearnerFetchesAttachments(t *testing.T) {
	testcluster.Simulate(t, func(t *testing.T) {
		c := testcluster.Start(t, testcluster.Options{})
		thin := c.AddNode("thin", pki.Learner)
		thin.Start("--thin")
		thin.AwaitReady()
		ctx, admin, command := c.Context(), c.Client("admin", thin), note("document")
		receipt := logtest.Must(admin.Submit(ctx, command))
		if found := logtest.Must(admin.Entry(ctx, receipt.Index, receipt.Fresh())); !bytes.Equal(found.Entry.Attachment, command.Attachment) {
			t.Errorf("the attachment is %q", found.Entry.Attachment)
		}
		for _, err := range admin.Tail(ctx, client.TailQuery{Attachments: true, Until: new(receipt.Index + 1)}) {
			if err != nil {
				t.Error(err)
			}
		}
	})
}
