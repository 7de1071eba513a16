//go:build slow

package client_test

import (
	"context"
	"errors"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connecthttp"

	"tally/client"
	"tally/internal/api/gen/tallyv1"
	"tally/internal/api/gen/tallyv1/tallyv1connect"
	"tally/internal/credentials/pki"
	"tally/internal/node/config"

	"tally/internal/testing/kit/testcluster"
	"tally/ledger"
)

// churn makes rows and frees them again, so that they change their slots, while readers ask for them with no freshness.
type churn struct {
	*testcluster.Cluster
	t        *testing.T
	ctx      context.Context //nolint:containedctx // It ends the writer and the readers.
	stop     context.CancelFunc
	running  sync.WaitGroup
	mu       sync.Mutex
	booked   map[string][]valueAt // by subject, oldest first
	answered map[string][]valueAt
}

// valueAt is a subject's value once so many entries are applied. It is zero for one that is not found.
type valueAt struct {
	index uint64
	value int64
}

func startChurn(t *testing.T, c *testcluster.Cluster) *churn {
	w, admin := &churn{Cluster: c, t: t, booked: map[string][]valueAt{}, answered: map[string][]valueAt{}}, c.Client("admin")
	w.ctx, w.stop = context.WithCancel(t.Context())
	t.Cleanup(w.running.Wait)
	book := func(command ledger.Command, value int64, subjects ...string) {
		b, err := admin.Book(c.Context(), command, "")
		if err != nil || b.Outcome.Code != ledger.OK {
			t.Errorf("%s: %v, %v", ledger.Describe(command), b.Outcome.Code, err)
		}
		for _, subject := range subjects {
			w.booked[subject] = append(w.booked[subject], valueAt{b.Index + 1, value})
		}
	}
	book(ledger.Open{Account: 1, Issuing: true}, 0)
	book(ledger.Open{Account: 2}, 0)
	w.running.Go(func() {
		for n := int64(1); w.ctx.Err() == nil; n++ {
			book(ledger.Transfer{From: 1, To: 2, Amount: 1}, n, "balance", "balance without a proof", "history")
			book(ledger.Mandate{Account: 2, Name: "bob", Limit: n % 3}, n%3, "mandate")
			book(ledger.Mandate{Account: 2, Name: "eve", Limit: n % 2}, 0)
		}
	})
	return w
}

// read asks one node again and again.
func (w *churn) read(n *testcluster.Node) {
	r, shown := w.Client("admin", n), new(atomic.Uint64)
	_, party := w.Party("admin")
	web := party.Transport(nil).HTTPClient()
	w.t.Cleanup(web.CloseIdleConnections)
	plain := tallyv1connect.NewLedgerServiceClient(connect.NewClient(connecthttp.NewTransport(web, "https://"+n.Address)))
	for subject, ask := range map[string]func() (int64, client.Verified, error){
		"balance": func() (int64, client.Verified, error) {
			b, err := r.Balance(w.ctx, 2, client.Freshness{})
			return b.Balance, b.Verified, err
		},
		"balance without a proof": func() (int64, client.Verified, error) {
			b, err := plain.GetBalance(w.ctx, &tallyv1.GetBalanceRequest{Account: new(uint64(2))})
			return b.GetAccount().GetBalance(), client.Verified{Index: b.GetVerified().GetIndex()}, err
		},
		"history": func() (int64, client.Verified, error) {
			h, err := r.History(w.ctx, client.HistoryQuery{Account: 2, Limit: 1}, client.Freshness{})
			return h.Account.Balance, h.Verified, err
		},
		"mandate": func() (int64, client.Verified, error) {
			m, verified, err := r.Mandate(w.ctx, 2, "bob", client.Freshness{})
			return m.Left, verified, err
		},
	} {
		w.running.Go(func() {
			for w.ctx.Err() == nil {
				before := shown.Load()
				value, verified, err := ask()
				switch {
				case err == nil || errors.Is(err, client.ErrNotFound):
					w.note(subject, valueAt{verified.Index, value})
					if shown.CompareAndSwap(before, max(before, verified.Index)); verified.Index < before {
						w.t.Errorf("%s went back from %d to %d for the %s", n.Name, before, verified.Index, subject)
					}
				case w.ctx.Err() == nil:
					w.t.Errorf("the %s at %s: %v", subject, n.Name, err)
				}
				time.Sleep(time.Millisecond)
			}
		})
	}
}

func (w *churn) note(subject string, answer valueAt) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.answered[subject] = append(w.answered[subject], answer)
}

// passStateHashes waits until a node proves two more.
func (w *churn) passStateHashes(n *testcluster.Node) {
	for range 2 {
		w.Await(func() error {
			_, err := w.Client("admin", n).ProvedBalance(w.Context(), 2, barrier)
			return err
		})
	}
}

// finish holds each answer against what had been booked at its index.
func (w *churn) finish() {
	w.stop()
	w.running.Wait()
	for subject, booked := range w.booked {
		if len(w.answered[subject]) == 0 {
			w.t.Errorf("nobody answered for the %s", subject)
		}
		booked = slices.Insert(booked, 0, valueAt{})
		for _, answer := range w.answered[subject] {
			next, _ := slices.BinarySearchFunc(booked, answer.index+1, func(b valueAt, index uint64) int { return int(b.index) - int(index) })
			if want := booked[next-1].value; answer.value != want {
				w.t.Fatalf("the %s at index %d was given as %d, and is %d", subject, answer.index, answer.value, want)
			}
		}
	}
}

func TestANodeInTouchAnswersEveryReadAndNeverGoesBack(t *testing.T) {
	t.Parallel()
	place := t.TempDir()
	c := testcluster.Start(t, testcluster.Options{Clients: []string{"bob", "eve"}, Learners: 1, Args: []string{"--archive", place, "--retain", "1MiB"}})
	c.MustRun("archive", "init", place, "--genesis", filepath.Join(c.Dir, config.GenesisFile))
	w, learner := startChurn(t, c), c.Learners[0]
	w.passStateHashes(learner)
	w.read(learner)
	w.passStateHashes(learner)

	// A new learner would copy the whole log from any node that still has it, the first learner too.
	c.Prune(1, slices.Concat(c.Voters, c.Learners)...)
	late := c.AddNode("late", pki.Learner) // It starts from a snapshot.
	late.Start("--retain", "1MiB")
	late.AwaitReady()
	if late.Status().GetStorage().GetFirstIndex() == 0 {
		t.Error("the new learner has the whole log")
	}
	w.read(late)
	w.passStateHashes(late)

	next := c.AddNode("a2", pki.Voter)
	next.Start()
	c.MustRun("replace", "a", "--with", next.Address)
	next.AwaitReady()
	w.passStateHashes(learner)
	w.passStateHashes(late)

	c.Voters[1].Kill()
	w.read(next)
	w.passStateHashes(learner)
	w.finish()
}
