package client_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"tally/client"
	"tally/internal/api/gen/tallyv1"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
	"tally/ledger"
)

func TestALearnerThatIsCutOffAnswersFromItsLastProvedState(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Clients: []string{"bob"}, Learners: 1})
	learner := c.Learners[0]
	admin := c.Client("admin", learner)
	for _, command := range []ledger.Command{ledger.Open{Account: 1, Issuing: true}, ledger.Open{Account: 2}, ledger.Mandate{Account: 1, Name: "bob", Limit: 9}} {
		logtest.Must(admin.Book(c.Context(), command, ""))
	}
	logtest.Must(admin.ProvedBalance(c.Context(), 2, barrier))
	order := ledger.Reference{Text: "R", Date: time.Now()}
	logtest.Must(admin.Book(c.Context(), ledger.Referenced{Reference: order, Command: ledger.Hold{From: 1, To: 2, Amount: 3, Timeout: time.Hour}}, ""))
	paid := logtest.Must(admin.Book(c.Context(), ledger.Transfer{From: 1, To: 2, Amount: 5}, ""))
	shown := logtest.Must(admin.Balance(c.Context(), 2, paid.Fresh()))
	for _, v := range c.Voters { // most likely before the next state hash
		v.Kill()
	}

	if got, err := admin.Balance(c.Context(), 2, client.Freshness{}); err != nil || got.Balance != 5 || !got.AllProved() || got.Verified.Index < shown.Verified.Index {
		t.Errorf("the balance: %+v, %v", got, err)
	}
	if got, err := admin.Entry(c.Context(), paid.Index, paid.Fresh()); err != nil || !got.Confirmed {
		t.Errorf("the entry: %+v, %v", got, err)
	}
	at := []string{"--stale", "--node", learner.Address}
	for want, read := range map[string][]string{
		"Proved": {"balance", "2"}, "transfer 5": {"history", "2"}, "reserves 3": {"find", "hold", "R"}, "by 9": {"find", "mandate", "1", "bob"},
		"index": {"lookup", paid.ID.String()}, "hold": {"find", "reference", "R", "--date", order.Date.UTC().Format("2006-01-02T15:04:05.000Z")},
	} {
		if out := c.Run(append(read, at...)...); out.Code != 0 || !strings.Contains(out.Stdout, want) || strings.Contains(out.Stdout, "word") {
			t.Errorf("%v: %+v", read, out)
		}
	}
	c.MustFail(4, append([]string{"balance", "3"}, at...), "Proved")
	c.MustFail(4, append([]string{"find", "hold", "never"}, at...), "no such hold")

	// No proof shows that a reference or an id is absent.
	for code, read := range map[int][]string{4: {"find", "reference", "never"}, 5: {"lookup", client.NewID().String()}} {
		c.MustFail(3, append(read, at...), "takes two voters", "--unproved")
		c.MustFail(code, append(append(read, at...), "--unproved"), "on the word of "+learner.Address)
	}

	// Another host may have shown more under its name meanwhile, so after a restart it needs a barrier (R12).
	learner.Stop()
	learner.Start()
	learner.Status()
	if got, err := c.Client("admin", learner).Balance(c.Context(), 2, client.Freshness{}); !errors.Is(err, client.ErrUnavailable) {
		t.Errorf("the balance after a restart: %+v, %v", got, err)
	}
}

func TestAProvedBalanceWithAnOldMinIndexNeedsNoNextStateHash(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Learners: 1})
	admin := c.Client("admin", c.Learners[0])
	for _, command := range []ledger.Command{ledger.Open{Account: 1, Issuing: true}, ledger.Open{Account: 2}} {
		logtest.Must(admin.Book(c.Context(), command, ""))
	}
	old := client.Freshness{MinIndex: logtest.Must(admin.ProvedBalance(c.Context(), 2, barrier)).Verified.Index}
	paid := logtest.Must(admin.Book(c.Context(), ledger.Transfer{From: 1, To: 2, Amount: 5}, ""))
	shown := logtest.Must(admin.Balance(c.Context(), 2, paid.Fresh()))
	for _, v := range c.Voters { // most likely before the next state hash
		v.Kill()
	}
	if got, err := admin.ProvedBalance(c.Context(), 2, old); err != nil || got.Balance != 5 || !got.AllProved() || got.Verified.Index < shown.Verified.Index {
		t.Errorf("after %+v, the balance: %+v, %v", shown, got, err)
	}
	if got, err := admin.ProvedBalance(c.Context(), 3, old); !errors.Is(err, client.ErrNotFound) || got.Verified.Index < shown.Verified.Index {
		t.Errorf("an account that is not open: %+v, %v", got, err)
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
