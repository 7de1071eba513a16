package node

import (
	"context"
	"net/http/httptrace"
	"sync"
	"time"

	"tally/internal/api/admin"
	"tally/internal/api/gen/tallyv1"
	"tally/internal/credentials/enrol"
	"tally/internal/notary"
	"tally/internal/notary/remote"
	"tally/verify"
)

// Each notary is a witness against all three voters (R13). Two that have gone back together with their notaries are a whole old quorum,
// and only the third notary knows better. So they ask it, and its voter too, since a notary need not be in reach of another region.

// notarised is the newest certificate that a notary has shown this voter, and that its register does not list. It is zero if there is none.
func (n *node) notarised() verify.Certificate {
	return notary.Newer(n.Genesis.ID(), n.register.Unproved(), n.voter.NotarysCertificate())
}

// greetNotary returns what the notary at an address says of itself.
func (n *node) greetNotary(ctx context.Context, address string) (remote.Status, error) {
	client := remote.NewClient(n.transport, address, n.Genesis.ID(), nil)
	defer client.Close()
	err := client.Probe(ctx)
	return client.Status(), err
}

// askPeersNotary asks for its certificate, and with no credential for that and its handovers, since this voter may have been revoked without its knowledge.
func (n *node) askPeersNotary(ctx context.Context, address string, alive func()) (verify.Certificate, *verify.History, error) {
	var greeting sync.WaitGroup
	defer greeting.Wait()
	greeting.Go(func() {
		if status, err := n.greetNotary(ctx, address); err == nil {
			n.register.HearNotary(status.Certified)
			n.showRegister()
		}
	})
	return n.askForHandovers(ctx, address, alive)
}

// askForHandovers is also for the voter's own notary. One that was replaced still vouches for this disk, but may have heard that its epoch is over.
func (n *node) askForHandovers(ctx context.Context, address string, alive func()) (verify.Certificate, *verify.History, error) {
	certificate, history, err := enrol.AskMemberships(ctx, n.dialListening(alive), address, n.replica.Trust().History())
	if err == nil {
		n.register.Accept("", admin.CertificateReport(certificate, history, 0))
	}
	return certificate, history, err
}

// peerPatience bounds how long a peer that has begun to answer prolongs a wait for witnesses.
const peerPatience = time.Second

// askAboutNotaries gets what notaries have shown the voter at an address, and its membership, against which this voter's notary is weighed.
func (n *node) askAboutNotaries(ctx context.Context, address string) {
	alive, finish := n.awaitIfAlive()
	defer finish()
	ctx, cancel := context.WithTimeout(ctx, answerTime)
	defer cancel()
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) {
		alive()
		time.AfterFunc(peerPatience, finish)
	}})
	web := n.transport.HTTPClient()
	defer web.CloseIdleConnections()
	known := n.replica.Trust().History()
	report, _ := adminAt(votersOnly{Client: web}, address).Testify(ctx, &tallyv1.TestifyRequest{KnownEpoch: uint64(known.Membership().Epoch)}) // Silence shows nothing.
	if c, err := verify.ParseCertificate(report.GetNotarised()); err == nil {
		n.register.HearNotary(c)
		n.showRegister()
	}
	if _, history, err := admin.CheckCertificateReport(report, known); err == nil {
		n.voter.Foresee(history.Membership())
	}
}
