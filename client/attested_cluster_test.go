package client_test

import (
	"fmt"
	"testing"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connecthttp"

	"tally/internal/api/gen/tallyv1"
	"tally/internal/api/gen/tallyv1/tallyv1connect"
	"tally/internal/credentials/pki"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
	"tally/ledger"
)

func TestLearnersProveAWriteAheadOfTheStateHashThroughEveryChange(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Learners: 1, ThirdRules: true})
	full, thin := c.Learners[0], c.AddNode("thin", pki.Learner)
	thin.Start("--thin")
	thin.AwaitReady()
	user, paid := c.Client("admin"), int64(0)
	logtest.Must(user.Book(c.Context(), ledger.Open{Account: 1, Issuing: true}, ""))
	logtest.Must(user.Book(c.Context(), ledger.Open{Account: 2}, ""))
	_, party := c.Party("admin")
	web := party.Transport(nil).HTTPClient()
	defer web.CloseIdleConnections()

	prove := func(when string) {
		t.Helper()
		for _, n := range []*testcluster.Node{full, thin} {
			reader, plain := c.Client("admin", n), tallyv1connect.NewLedgerServiceClient(connect.NewClient(connecthttp.NewTransport(web, "https://"+n.Address)))
			c.Await(func() error { // A state hash may come first by chance, and then it pays again.
				booking := logtest.Must(user.Book(c.Context(), ledger.Transfer{From: 1, To: 2, Amount: 1}, "a memo"))
				paid++
				if balance := logtest.Must(reader.Balance(c.Context(), 2, booking.Fresh())); balance.Balance != paid || !booking.Confirmed {
					t.Fatalf("%s, %s proves %d of %d paid", when, n.Name, balance.Balance, paid)
				}
				answer, err := plain.GetBalance(c.Context(), &tallyv1.GetBalanceRequest{
					Freshness: &tallyv1.Freshness{MinIndex: booking.Index + 1}, Account: new(uint64(2)), Prove: true, Attest: true,
				})
				if err == nil && (answer.GetAttestation() == nil || answer.GetState().GetSize() > booking.Index) {
					err = fmt.Errorf("%s, %s waited for a state hash", when, n.Name)
				}
				return err
			})
		}
	}
	c.MustRun("status", "--wait")
	c.MustRun("upgrade", "finish")
	prove("after the upgrade")
	for _, v := range c.Voters {
		v.Stop()
		prove("without voter " + v.Name)
		v.Start()
		v.AwaitReady()
		c.AwaitVoting()
	}
	full.Kill()
	thin.Stop()
	thin.Wipe()
	full.Start()
	thin.Start("--thin")
	full.AwaitReady()
	thin.AwaitReady()
	prove("after a restart and a catch-up")
	next := c.AddNode("a2", pki.Voter)
	next.Start()
	c.MustRun("replace", "a", "--with", next.Address)
	next.AwaitReady()
	c.Voters[0].Kill()
	c.Voters[1].Stop()
	prove("with a new voter as one of two")
}
