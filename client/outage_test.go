package client_test

import (
	"strings"
	"testing"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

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
