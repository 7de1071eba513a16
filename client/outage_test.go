package client_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	"tally/client"
	"tally/internal/api/gen/tallyv1"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
	"tally/ledger"
)

func TestAStaleReadWithNoVoterTakesALearnersWordAndSaysSo(t *testing.T) {
	b := startBank(t)
	booked := logtest.Must(b.admin.Book(b.Context(), ledger.Transfer{From: 1, To: 10, Amount: 5}, ""))
	logtest.Must(b.Client("admin", b.Voters[0]).AwaitResult(b.Context(), booked.Index)) // so that the mock's voter has it
	// It gives the same answer to the same request, so it outlasts the voters.
	l := (&liar{edit: func(m proto.Message) {
		if page, is := m.(*tallyv1.GetHistoryResponse); is {
			e := page.GetEntries()[0]
			page.Movements[0].Hidden, page.Entries[0] = true, &tallyv1.Entry{Index: e.GetIndex(), Proof: e.GetProof(), ResultProof: e.GetResultProof()}
		}
	}, refuse: func(method string) error {
		if method != "Lookup" && method != "GetHistory" && method != "GetHandovers" {
			return connect.NewError(connect.CodeUnavailable, "no state hash has passed it")
		}
		return nil
	}}).serve(t, b.Cluster, "learner")
	reads := [][]string{{"lookup", booked.ID.String()}, {"history", "10"}}
	for _, read := range reads {
		b.Run(append(read, "--stale", "--node", l.address)...)
	}
	b.Run("history", "10", "--min-index", "1", "--node", l.address)
	b.Run("lookup", booked.ID.String(), "--min-index", "1", "--node", l.address)
	for _, v := range b.Voters {
		v.Kill()
	}
	for _, read := range reads {
		if out := b.Run(append(read, "--stale", "--node", l.address)...); out.Code != 0 || !strings.Contains(out.Stderr, "no voter has confirmed") {
			t.Errorf("%s exits %d: %s", read[0], out.Code, out.Stderr)
		}
	}
	if out := b.Run("lookup", booked.ID.String(), "--min-index", "1", "--node", l.address, "--timeout", "3s"); out.Code == 0 || !strings.Contains(out.Stderr, "is saved") {
		t.Errorf("without --stale a look-up exits %d: %s", out.Code, out.Stderr)
	}
	if out := b.Run("history", "10", "--min-index", "1", "--node", l.address); out.Code == 0 {
		t.Errorf("without --stale it took the learner's word: %s", out.Stdout)
	}
}

// cutOffAfterHiddenEntry gives alice a reader that reaches one honest learner. Her account 10 has a hidden entry, and then a plain one.
func cutOffAfterHiddenEntry(b bank) (r *client.Reader, hidden, plain uint64) {
	b.book(b.alice, ledger.Mandate{Account: 10, Name: "bob", Limit: 50}, "")
	hidden = b.book(b.bob, ledger.Legs{{From: 10, To: 20, Amount: 7}, {From: 20, To: 1, Amount: 1}}, "")
	plain = b.book(b.alice, ledger.Transfer{From: 10, To: 20, Amount: 3}, "")
	logtest.Must(b.Client("alice", b.Voters[0]).ProvedBalance(b.Context(), 10, barrier))
	l := &liar{edit: func(m proto.Message) { // The mock reads as a node, from which nothing is hidden.
		page, _ := m.(*tallyv1.GetHistoryResponse)
		for i, e := range page.GetEntries() {
			if e.GetIndex() == hidden {
				page.Movements[i].Hidden, page.Entries[i] = true, &tallyv1.Entry{Index: hidden, Proof: e.GetProof(), ResultProof: e.GetResultProof()}
			}
		}
	}}
	return readerWith(b, "alice", noVoters, l.serve(b.t, b.Cluster, "learner").address), hidden, plain
}

func TestAHiddenEntryThatIsNotShownNeedsNoVoter(t *testing.T) {
	b := startBank(t)
	r, hidden, plain := cutOffAfterHiddenEntry(b)
	for at, want := range map[uint64]int64{hidden: 100, plain: 93} {
		if got, err := r.BalanceAt(b.Context(), 10, client.Point{Index: at}); err != nil || got.Balance != want {
			t.Errorf("before entry %d: %+v, %v", at, got, err)
		}
	}
	for posting, err := range r.Movements(b.Context(), []uint64{10}, hidden+1) {
		if err != nil || posting.Index != plain {
			t.Errorf("following from after it: entry %d, %v", posting.Index, err)
		}
		break
	}
	query := client.StatementQuery{Account: 10, Since: client.Point{Index: hidden}, Until: &client.Point{Index: hidden + 1}, Patience: time.Second}
	if s, err := r.Statement(b.Context(), query, client.Freshness{}, nil); !errors.Is(err, client.ErrUnavailable) {
		t.Errorf("a statement that shows it: %+v, %v", s, err)
	}
}

func TestAStaleStatementNeedsNoQuorumBeforeTheUpgradeIsFinished(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Unswitched: true})
	last := c.Voters[2]
	logtest.Must(c.Client("admin").Book(c.Context(), ledger.Open{Account: 1, Issuing: true}, ""))
	c.MustRun("statement", "1", "--node", last.Address)
	c.Voters[0].Kill()
	c.Voters[1].Kill()
	if out := c.Run("statement", "1", "--stale", "--node", last.Address); out.Code != 0 || !strings.Contains(out.Stderr, "no voter has confirmed") {
		t.Errorf("it exits %d: %s", out.Code, out.Stderr)
	}
}
