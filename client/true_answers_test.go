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
	"tally/verify"
)

func TestEqualAnswersOfTwoIndexesAreNoAgreement(t *testing.T) {
	b := startBank(t)
	paid := b.book(b.alice, ledger.Transfer{From: 10, To: 20, Amount: 5}, "")
	// It cannot answer at a log time, as a voter of an early release, and never states a prefix that the other does.
	wrong := &liar{edit: func(m proto.Message) {
		if answer, is := m.(*tallyv1.QueryResponse); is {
			if answer.GetAtTimeMs() == 0 {
				answer.Verified.Index = paid
			}
			answer.AtTimeMs, answer.Verified.Root = 0, make([]byte, 32)
		}
	}}
	wrong.serveAs(t, b.Cluster, b.Voters[1])
	if answer, err := withWrongVoter(b, wrong, b.Voters[2]).Query(b.Context(), ledger.LocationQuery(10), client.Freshness{}); err == nil {
		t.Errorf("no two voters answered from one prefix, and it believes %+v", answer.Verified)
	}
}

func TestABookingThatFailsIsNotOKAndItsIDSettlesIt(t *testing.T) {
	testcluster.Simulate(t, func(t *testing.T) {
		b := startBank(t)
		payment := rent("R", time.Now())
		_, err := b.admin.FindReference(b.Context(), "", ledger.Reference{Text: "R"}, barrier)
		if !errors.Is(err, client.ErrNotFound) || !strings.Contains(err.Error(), "may still book it") {
			t.Errorf("before it is booked: %v", err)
		}
		closed := b.Client("admin")
		closed.Close()
		failed, err := closed.Book(b.Context(), payment, "")
		if err == nil || failed.Outcome.Code.Booked() {
			t.Fatalf("%v, %v", failed.Outcome.Code, err)
		}
		first := logtest.Must(b.admin.BookAs(b.Context(), failed.ID, payment, ""))
		again := logtest.Must(b.admin.BookAs(b.Context(), failed.ID, payment, ""))
		if first.ID != failed.ID || again.Index != first.Index || again.Outcome.Code != ledger.OK {
			t.Errorf("%+v, and then %+v", first, again)
		}
	})
}

func TestAReadThatCannotBeMeantIsRefused(t *testing.T) {
	testcluster.Simulate(t, func(t *testing.T) {
		b := startBank(t)
		negative := client.Freshness{MaxStaleness: -time.Second}
		_, balance := b.alice.Balance(b.Context(), 10, negative)
		_, certificate := b.alice.Certificate(b.Context(), negative)
		_, _, statement := b.statement(b.alice.Reader, client.StatementQuery{Account: 10, Since: client.Point{Index: 202701}}, barrier)
		for what, err := range map[string]error{"a balance of negative age": balance, "a certificate of negative age": certificate, "a statement past the end": statement} {
			if !errors.Is(err, client.ErrInvalid) {
				t.Errorf("%s: %v", what, err)
			}
		}
	})
}

func TestAMovementThatIsHiddenOnOneNodesWordSaysSo(t *testing.T) {
	b := startBank(t)
	_, hidden, _ := cutOffAfterHiddenEntry(b)
	for _, unproved := range []bool{false, true} {
		r := readerWith(b, "alice", func(c *client.Config) { c.Unproved = unproved }, b.Voters[0].Address)
		logtest.Must(r.Statement(b.Context(), client.StatementQuery{Account: 10}, client.Freshness{}, func(m client.Movement) error {
			if (m.Unconfirmed != "") != (unproved && m.Index == hidden) {
				t.Errorf("with Unproved %t, entry %d is on the word of %q", unproved, m.Index, m.Unconfirmed)
			}
			return nil
		}))
	}
}

func TestAnEntryHasTheIndexThatItsNodeStatesOnlyIfItsRootIsProved(t *testing.T) {
	b := startBank(t)
	voter := b.Client("admin", b.Voters[0])
	earlier := logtest.Must(voter.Certificate(b.Context(), barrier))
	b.book(voter, ledger.Transfer{From: 1, To: 10, Amount: 1}, "")
	for name, root := range map[string]verify.Hash{"true": earlier.Root, "false": {1}} {
		l := &liar{edit: func(m proto.Message) {
			if answer, is := m.(*tallyv1.ProveResultResponse); is {
				answer.Verified = &tallyv1.Verified{Index: earlier.Size, LogTimeMs: earlier.Time, Root: root[:]}
			}
		}}
		found, err := readerWith(b, "admin", noVoters, l.serve(t, b.Cluster, name).address).Entry(b.Context(), 0, client.Freshness{})
		if root == earlier.Root && (err != nil || found.Verified.Index != earlier.Size) || root != earlier.Root && !errors.Is(err, client.ErrUnverified) {
			t.Errorf("with a %s root of %d entries: %+v, %v", name, earlier.Size, found.Verified, err)
		}
	}
}

func TestAShorterPrefixIsNeitherFreshNorLongerThanItsNodeStates(t *testing.T) {
	b := startBank(t)
	voter := b.Client("admin", b.Voters[0])
	earlier := logtest.Must(voter.Certificate(b.Context(), barrier))
	paid := b.book(voter, ledger.Transfer{From: 1, To: 10, Amount: 1}, "")
	logtest.Must(voter.ProvedBalance(b.Context(), 10, barrier))
	l := (&liar{edit: func(m proto.Message) {
		switch answer := m.(type) {
		case *tallyv1.ProveResultResponse:
			answer.Verified.Index, answer.Verified.Root, answer.Entry = earlier.Size, earlier.Root[:], nil
		case *tallyv1.GetHistoryResponse:
			answer.Verified.Index, answer.Verified.Root = earlier.Size, earlier.Root[:]
		}
	}}).serve(t, b.Cluster, "liar")
	r := readerWith(b, "admin", noVoters, l.address)
	if _, err := r.Entry(b.Context(), paid, client.Freshness{MaxStaleness: time.Hour}); errors.Is(err, client.ErrNotFound) {
		t.Errorf("a time that nothing proves has met a limit: %v", err)
	}
	if found, _ := r.Entry(b.Context(), paid, client.Freshness{}); !found.Verified.LogTime.IsZero() {
		t.Errorf("it passes on the node's word, %v", found.Verified.LogTime)
	}
	r = readerWith(b, "admin", func(c *client.Config) { c.Alone, c.Unproved = true, true }, l.address)
	if page, err := r.History(b.Context(), client.HistoryQuery{Account: 11}, client.Freshness{}); err != nil || page.Verified.Index != earlier.Size {
		t.Errorf("an unproved history of %d entries is said to be of %d: %v", earlier.Size, page.Verified.Index, err)
	}
}
