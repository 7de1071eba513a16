package client_test

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"tally/client"
	"tally/internal/api/gen/tallyv1"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
	"tally/ledger"
)

// amongLearners leaves a reader its own nodes, and no voter.
func amongLearners(addresses ...string) func(*client.Config) {
	return func(c *client.Config) {
		c.Nodes = addresses
		c.Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
			if !slices.Contains(addresses, address) {
				return nil, errors.New("out of reach")
			}
			return new(net.Dialer).DialContext(ctx, network, address)
		}
	}
}

func cutPage(m proto.Message) (cut bool) {
	page, is := m.(*tallyv1.GetHistoryResponse)
	if cut = is && len(page.GetEntries()) > 1; cut {
		page.Entries, page.Movements = page.GetEntries()[:1], page.GetMovements()[:1]
	}
	return cut
}

func TestAStreamLeavesALearnerThatCutsThePagesOfItsBacklog(t *testing.T) {
	mustLeaveTheLearnerThatCutsPages(t, new(liar))
}

func TestACutPageDoesNotWinAStreamBackByComingFirst(t *testing.T) {
	mustLeaveTheLearnerThatCutsPages(t, &liar{edit: func(m proto.Message) {
		if _, isPage := m.(*tallyv1.GetHistoryResponse); isPage {
			time.Sleep(time.Second) // long enough for a hedge
		}
	}})
}

func mustLeaveTheLearnerThatCutsPages(t *testing.T, honest *liar) {
	b := startBank(t)
	const payments = 300
	b.bookMany(payments, func(int) client.Command { return client.LedgerCommand(ledger.Transfer{From: 1, To: 10, Amount: 1}, "") })
	logtest.Must(b.Client("admin", b.Voters[0]).ProvedBalance(b.Context(), 10, barrier))
	var cuts atomic.Int32
	l := &liar{edit: func(m proto.Message) {
		if cutPage(m) {
			cuts.Add(1)
			time.Sleep(100 * time.Millisecond) // too short for a hedge
		}
	}}
	amongBoth := amongLearners(l.serve(t, b.Cluster, "liar").address, honest.serve(t, b.Cluster, "honest").address)
	r := readerWith(b, "alice", func(c *client.Config) { amongBoth(c); c.Patience = time.Hour }, l.address)
	for _, err := range r.Movements(b.Context(), []uint64{10}, 0) {
		testkit.Must(t, err)
		break
	}
	if cuts.Load() >= payments-1 {
		t.Error("it took the learner's pages through every payment, one at a time")
	}
}

func TestAStatementLeavesALearnerThatMakesNoHeadway(t *testing.T) {
	b := startBank(t)
	const payments, patience = 300, 3 * time.Second
	var paid []uint64
	for range payments {
		paid = append(paid, b.book(b.admin, ledger.Transfer{From: 1, To: 10, Amount: 1}, ""))
	}
	logtest.Must(b.Client("admin", b.Voters[0]).ProvedBalance(b.Context(), 10, barrier))
	honest := new(liar).serve(t, b.Cluster, "honest")
	for name, test := range map[string]struct {
		until *client.Point
		waits time.Duration
		drag  func(m proto.Message, left int32) bool
	}{
		"pages": {nil, patience, func(m proto.Message, _ int32) bool { return cutPage(m) }},
		"hours": {nil, time.Hour, func(m proto.Message, _ int32) bool { return cutPage(m) }},
		"steps": {&client.Point{Index: paid[0]}, patience, func(m proto.Message, left int32) bool {
			found, is := m.(*tallyv1.SeekHistoryResponse)
			if is && left > 0 {
				found.Done, found.Reached, found.Index = false, paid[left], paid[0]
			}
			return is
		}},
	} {
		var steps atomic.Int32
		l := (&liar{edit: func(m proto.Message) {
			if test.drag(m, payments-2-steps.Load()) {
				steps.Add(1)
				time.Sleep(10 * patience / payments)
			}
		}}).serve(t, b.Cluster, name)
		r := readerWith(b, "alice", amongLearners(l.address, honest.address), l.address)
		b.Await(func() error { // On a busy machine a page may take longer than this patience.
			steps.Store(0)
			_, err := r.Statement(b.Context(), client.StatementQuery{Account: 10, Until: test.until, Patience: test.waits}, client.Freshness{}, nil)
			return err
		})
		if steps.Load() >= payments-1 {
			t.Errorf("it took the learner's %s through every payment, one at a time", name)
		}
	}
}

func TestAStatementTakesNobodysWordThatItStartsAfterTheSwitch(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Unswitched: true})
	b := bank{Cluster: c, t: t, admin: c.Client("admin")}
	b.book(b.admin, ledger.Open{Account: 1, Issuing: true}, "")
	b.book(b.admin, ledger.Open{Account: 10}, "")
	var paid []uint64
	for range 5 {
		paid = append(paid, b.book(b.admin, ledger.Transfer{From: 1, To: 10, Amount: 1}, ""))
	}
	c.Await(func() error {
		if out := c.Run("upgrade", "finish", "--leave-learners"); out.Code != 0 {
			return errors.New(out.Stderr)
		}
		return nil
	})
	b.book(b.admin, ledger.Transfer{From: 1, To: 10, Amount: 1}, "")
	l := (&liar{edit: func(m proto.Message) {
		cutPage(m) // so that a short statement needs a walk
		if found, is := m.(*tallyv1.SeekHistoryResponse); is {
			found.Lined = true
		}
	}}).serve(t, c, "liar")
	query := client.StatementQuery{Account: 10, Since: client.Point{Index: paid[2]}}
	if s, _, err := b.statement(readerAt(t, c, "admin", l.address), query, barrier); err != nil || s.Opening != 2 || s.Closing != 6 {
		t.Errorf("%+v, %v", s, err)
	}
}
