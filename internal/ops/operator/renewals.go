package operator

import (
	"cmp"
	"context"
	"crypto/x509"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"tally/internal/api/gen/tallyv1"
	"tally/internal/credentials/pki"
)

// AwaitRenewals gives the voters that a revoked one has certified the seconds that they take to renew.
// Until then they cannot be told from impostors. Whatever still fails afterwards is left to the caller's own calls.
func (o *Operator) AwaitRenewals(ctx context.Context) {
	const patience = 15 * time.Second
	deadline, _ := ctx.Deadline()
	ctx, cancel := context.WithTimeout(ctx, min(patience, time.Until(deadline)/3))
	defer cancel()
	_ = Await(ctx, func() error {
		for _, a := range o.crawl(ctx, o.voters, seatAddresses) {
			// Only the text of a failed handshake comes back from a call.
			if a.err != nil && strings.Contains(a.err.Error(), pki.ErrUnknownHere.Error()) {
				return a.err
			}
		}
		return nil
	})
}

// Reliance names the nodes that a change of trust would shut out, by the certificates that they show now, or would after a restart.
type Reliance struct {
	// Seated are the seats' voters, and their notaries.
	Seated, Others []string
	// Unwritten are those among them that have renewed, and could not write that.
	Unwritten []string
	// Silent are those of the seats that could not be asked.
	Silent []string
}

// Reliance surveys the cluster for the nodes whose certificates the next trust does not accept.
func (o *Operator) Reliance(ctx context.Context, next pki.Trust) (r Reliance, _ error) {
	o.Close() // an open connection shows the certificate that it began with
	answers := o.crawl(ctx, slices.Concat(o.voters, o.learners), neighbours)
	best := bestInformed(answers)
	if best == nil {
		return r, o.whyNoAnswer(answers)
	}
	var mu sync.Mutex
	shown := map[string]*x509.Certificate{}
	var asking errgroup.Group
	asking.SetLimit(parallel)
	for address, a := range answers {
		asking.Go(func() error {
			if a.status == nil {
				return nil
			}
			if certificate := o.certificateAt(ctx, address); certificate != nil {
				mu.Lock()
				defer mu.Unlock()
				shown[certificate.Subject.CommonName] = certificate
			}
			return nil
		})
	}
	_ = asking.Wait() // none fails
	// This comes second, so that no renewal falls between the two.
	for _, a := range o.crawl(ctx, slices.Concat(o.voters, o.learners), neighbours) {
		if stored, err := x509.ParseCertificate(a.status.GetCredential().GetStoredCertificate()); err == nil && next.Check(stored) != nil {
			shown[a.status.GetName()], r.Unwritten = stored, append(r.Unwritten, a.status.GetName())
		}
	}
	for _, name := range neededToVote(newestMembership(best), answers) {
		if certificate := shown[name]; certificate == nil {
			r.Silent = append(r.Silent, name)
		} else if next.Check(certificate) != nil {
			r.Seated = append(r.Seated, name)
		}
		delete(shown, name)
	}
	for name, certificate := range shown {
		if next.Check(certificate) != nil {
			r.Others = append(r.Others, name)
		}
	}
	return r, nil
}

// neededToVote names the seats' voters, and the notaries that those say they have.
func neededToVote(membership *tallyv1.Membership, answers map[string]answer) (names []string) {
	for _, seat := range membership.GetSeats() {
		names = append(names, seat.GetIdentity())
		if link := answers[seat.GetAddress()].status.GetVoter().GetNotary(); link != nil {
			names = append(names, cmp.Or(link.GetName(), link.GetAddress()))
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(names)))
}

func (o *Operator) certificateAt(ctx context.Context, address string) *x509.Certificate {
	ctx, cancel := context.WithTimeout(ctx, answerTimeout(ctx))
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+address+Live, nil)
	if err != nil {
		return nil
	}
	response, err := o.http.Do(request)
	if err != nil {
		return nil
	}
	defer response.Body.Close()
	return response.TLS.PeerCertificates[0]
}
