package api_test

import (
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connecthttp"

	"tally/internal/api/gen/tallyv1"
	"tally/internal/api/gen/tallyv1/tallyv1connect"
	"tally/internal/credentials/pki"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
	"tally/ledger"
)

func TestAThinLearnerListsAWaitingCommandWithItsMemo(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Clients: []string{"alice", "bob"}})
	thin := c.AddNode("thin", pki.Learner)
	thin.Start("--thin")
	thin.AwaitReady()
	admin, alice := c.Client("admin"), c.Client("alice")
	logtest.Must(admin.Book(c.Context(), ledger.Open{Account: 1, Issuing: true}, ""))
	logtest.Must(admin.Book(c.Context(), ledger.Open{Account: 2, Owner: "alice", From: 1, Amount: 9}, ""))
	logtest.Must(alice.Book(c.Context(), ledger.Approver{Account: 2, Name: "bob", Timeout: time.Hour}, ""))
	memo := strings.Repeat("the rent for March ", 50)
	rent := ledger.Referenced{Reference: ledger.Reference{Text: "rent"}, Command: ledger.Transfer{From: 2, To: 1, Amount: 5}}
	waits := logtest.Must(alice.Book(c.Context(), rent, memo))

	_, party := c.Party("bob")
	web := party.Transport(nil).HTTPClient()
	defer web.CloseIdleConnections()
	bob := tallyv1connect.NewLedgerServiceClient(connect.NewClient(connecthttp.NewTransport(web, "https://"+thin.Address)))
	list := logtest.Must(bob.ListApprovals(c.Context(), &tallyv1.ListApprovalsRequest{Freshness: &tallyv1.Freshness{MinIndex: waits.Index + 1}}))
	if got := list.GetWaiting(); len(got) != 1 || got[0].GetCommand().GetMemo() != memo {
		t.Errorf("it lists %v", got)
	}
}
