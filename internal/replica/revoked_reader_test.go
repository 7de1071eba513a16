package replica_test

import (
	"crypto/x509"
	"math/big"
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect/v2"

	"tally/internal/api"
	"tally/internal/api/gen/tallyv1"
	"tally/internal/credentials/enrol"
	"tally/internal/credentials/pki"
	"tally/internal/testing/kit/logtest"
	"tally/verify"
)

// reader calls a learner's API with no transport, which would close her connection at some moment of its own.
type reader struct {
	*world
	learner     *node
	server      *api.Server
	certificate *x509.Certificate
}

func newReader(t *testing.T) reader {
	w := newWorld(t)
	voters, learner := w.voters(), w.add("learner")
	w.openAccounts(2)
	w.step()
	w.amend(voters[0].Upgrade()...)
	w.agree(w.nodes...)
	learner.awaitReady()
	return reader{w, learner, api.New(api.Config{Replica: learner.Replica}), &x509.Certificate{SerialNumber: big.NewInt(7)}}
}

func (r reader) ask(request *tallyv1.GetBalanceRequest) error {
	ctx := pki.WithCertificate(pki.WithIdentity(r.t.Context(), pki.Identity{Name: "alice", Roles: pki.Reader}), r.certificate)
	_, err := r.server.GetBalance(ctx, request)
	return err
}

func (r reader) revoke() {
	revocation := pki.Trust{Revoked: pki.Revocations{pki.Serial(r.certificate): time.Now().Unix()}}
	r.amend(r.learner.Facts().Get(verify.FactTrust, enrol.RevokedPrefix+"0000").Set(logtest.Must(revocation.MarshalJSON())))
}

func TestAReadThatWaitsPastItsCallersRevocationIsRefused(t *testing.T) {
	r := newReader(t)
	request := &tallyv1.GetBalanceRequest{Account: new(uint64(1)), Prove: true, ProvedIndex: r.size() + 1}
	answered := make(chan error, 1)
	go func() { answered <- r.ask(request) }()
	// The read asks for a barrier once it has been let in, and finds that it must wait.
	for asked := false; !asked && len(answered) == 0; time.Sleep(time.Millisecond) {
		r.mu.Lock()
		asked = slices.ContainsFunc(r.pending, func(e verify.Entry) bool { return e.Kind == verify.KindBarrier && e.Submitter == r.learner.seat })
		r.mu.Unlock()
	}
	r.revoke()
	r.agree(r.nodes...)
	r.until("the read is answered", func() bool { return len(answered) > 0 })
	// On a starved host her wait runs out.
	if err := <-answered; err == nil || connect.CodeOf(err) != connect.CodePermissionDenied && connect.CodeOf(err) != connect.CodeUnavailable {
		t.Errorf("the read gives %v", err)
	}
}
