package replica_test

import (
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connecthttp"

	"tally/internal/api"
	"tally/internal/api/gen/tallyv1"
	"tally/internal/api/gen/tallyv1/tallyv1connect"
	"tally/internal/api/proofpb"
	"tally/internal/base/budget"
	"tally/internal/credentials/pki"
	"tally/internal/testing/kit/logtest"
	"tally/verify"
)

// The test is of package api. It is here because only this world can make the voters repeat their hashes at will.
func TestAFollowerGetsAStateHashOverTheVotersRepeatedOnes(t *testing.T) {
	w := newWorld(t)
	voters := w.voters()
	n := w.add("learner")
	w.openAccounts(2)
	w.agree(voters...)
	w.amend(voters[0].Upgrade()...)
	w.agree(n)
	hash := w.log.Entries[slices.IndexFunc(w.log.Entries, func(e verify.Entry) bool { return e.Kind == verify.KindStateHash })]

	mux, rpc := http.NewServeMux(), connect.NewServer()
	api.New(api.Config{Replica: n.Replica, Budget: budget.ForNode(budget.Limits{Descriptors: 1024})}).Register(rpc)
	api.Mount(mux, rpc)
	server := httptest.NewServer(http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
		mux.ServeHTTP(out, r.WithContext(pki.WithIdentity(r.Context(), pki.Identity{Name: "auditor", Roles: pki.Reader})))
	}))
	t.Cleanup(server.Close)
	ledger := tallyv1connect.NewLedgerServiceClient(connect.NewClient(connecthttp.NewTransport(server.Client(), server.URL)))
	stream := logtest.Must(ledger.Follow(t.Context(), &tallyv1.FollowRequest{Accounts: []uint64{1}}))

	var proved atomic.Uint64
	var failure atomic.Pointer[error]
	go func() {
		for {
			part, err := stream.Receive()
			if err != nil {
				failure.Store(&err)
				return
			} else if part.GetState() != nil {
				proved.Store(part.GetState().GetSize())
			}
		}
	}()
	var end uint64
	w.until("a barrier has got the follower a state past the repeats", func() bool {
		if err := failure.Load(); err != nil {
			t.Fatal(*err)
		}
		if proved.Load() < end {
			return false
		} else if end > 0 && slices.ContainsFunc(w.log.Entries[end:], func(e verify.Entry) bool { return e.Kind == verify.KindBarrier }) {
			return true
		}
		// A checkpoint that was already on its way may cover the repeats, so they come until a barrier has had to.
		w.log.Append(slices.Repeat([]verify.Entry{hash}, proofpb.IdleEntries+1)...)
		end = w.size()
		return false
	})
}
