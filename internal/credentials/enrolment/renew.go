package enrolment

import (
	"bytes"
	"context"
	"crypto/ecdsa"
	"crypto/x509"
	"errors"
	"net"
	"slices"
	"time"

	"connectrpc.com/connect/v2"
	"golang.org/x/time/rate"

	"tally/internal/base/wait"
	"tally/internal/credentials/enrol"
	"tally/internal/credentials/pki"
	"tally/verify"
)

// A voter lists so many new keys of one name at once, and then one at this pace.
const rekeyBurst, rekeyEvery = 8, 10 * time.Second

// renewalPatience is how long the renewal of a listed key waits for the log.
const renewalPatience = 2 * time.Second

// proofPause is how often a renewal looks whether its row can be proved.
const proofPause = 20 * time.Millisecond

// renew gives a holder its next certificate. A key that the root has certified is listed first.
func (s *Service) renew(ctx context.Context, r enrol.Renewal) ([]byte, error) {
	issuer, err := s.issuer()
	if err != nil {
		return nil, err
	}
	asked, err := s.readRenewal(r)
	if err != nil {
		return nil, err
	}
	asked.issuer = issuer
	if err := s.list(ctx, asked); err != nil {
		return nil, err
	}
	if err := s.awaitProof(ctx, asked.old); err != nil {
		return nil, err
	}
	// Each new key costs every node a change of the facts.
	if pace, _ := s.rekeys.LoadOrStore(asked.Name, rate.NewLimiter(rate.Every(rekeyEvery), rekeyBurst)); asked.key != nil && !pace.(*rate.Limiter).Allow() {
		return nil, errors.New("this holder has asked for several new keys just now; ask again later")
	}
	view := s.Replica.View()
	patient, cancel := context.WithTimeout(ctx, renewalPatience)
	defer cancel()
	certificate, err := s.logRenewal(patient, asked)
	if _, refused := errors.AsType[*connect.Error](err); err == nil || refused || s.credentials.Trust().Check(asked.old) == nil && !s.issuerIsRevoked(asked.old) {
		return certificate, err
	}
	// Nobody takes its certificate, and the log may be waiting for this very holder.
	// With its listed key and end, a new one adds nothing to what the row allows.
	d, err := newDraft(view.Facts, view.Time)
	if err != nil {
		return nil, err
	}
	asked.key, asked.unlogged = nil, true
	made, err := s.draftRenewal(d, asked)
	if err != nil {
		return nil, err
	}
	s.unlogged.Store(string(asked.Fingerprint), made)
	return made.Raw, nil
}

// list logs a key in its holder's row, unless it is there. That does not yet count the holder as renewed.
func (s *Service) list(ctx context.Context, asked renewal) error {
	if enrol.Lists(s.Replica.Facts().Get(verify.FactHolder, asked.Name), asked.Fingerprint) {
		return nil
	}
	// Its root may have been retired, or its name revoked, in what this voter has yet to copy.
	if err := s.current(ctx); err != nil {
		return err
	}
	return s.change(ctx, asked.Name, func(d *draft) error {
		_, _, err := s.renewable(d, asked)
		return err
	})
}

// awaitProof keeps a holder on the root's certificate, while that works, until its row can be proved. Whoever lacks
// the row takes a voter's certificate only with that proof, which takes votes, and those may need the holder.
func (s *Service) awaitProof(ctx context.Context, old *x509.Certificate) error {
	if pki.Generation(old) > 0 || s.credentials.Trust().Check(old) != nil {
		return nil //nolint:nilerr // Its holder has nothing to lose.
	}
	for {
		if proof, err := s.Replica.ProveFact(verify.FactHolder, old.Subject.CommonName); err == nil && enrol.Lists(proof.Fact, pki.Fingerprint(old)) {
			return nil
		}
		if !wait.Sleep(ctx, proofPause) {
			return errors.New("the key is logged, and not yet proved; ask again in a moment")
		}
	}
}

func (s *Service) issuerIsRevoked(certificate *x509.Certificate) bool {
	trust := s.credentials.Trust()
	return slices.ContainsFunc(trust.Issuers, func(issuer *x509.Certificate) bool {
		return trust.Revoked.Covers(issuer) && certificate.CheckSignatureFrom(issuer) == nil
	})
}

// renewal is a request that the key of its old certificate has signed. No CA need have signed that one.
type renewal struct {
	enrol.Claim
	old      *x509.Certificate
	key      *ecdsa.PublicKey // nil to keep the old one
	consent  pki.Consent      // to that key
	issuer   pki.Issuer
	unlogged bool
}

func (s *Service) readRenewal(r enrol.Renewal) (asked renewal, err error) {
	cluster := s.Keeper.Genesis.ID()
	asked.old, err = x509.ParseCertificate(r.Certificate)
	if r.Key == nil {
		r.KeySignature = r.Signature
	}
	if err != nil || !pki.Signed(asked.old, pki.RenewPurpose, slices.Concat(cluster[:], r.Key), r.KeySignature) {
		return asked, denied("the request is not signed by the certificate's key")
	}
	if asked.Claim = enrol.ClaimOf(asked.old); r.Key != nil && s.Replica.Facts().Listing() && !bytes.Equal(r.Key, asked.old.RawSubjectPublicKeyInfo) {
		asked.key, err = parseKey(r.Key)
		asked.consent = pki.Consent{Old: asked.old, Cluster: cluster[:], Signature: r.KeySignature}
	}
	return asked, err
}

func (s *Service) logRenewal(ctx context.Context, asked renewal) (certificate []byte, _ error) {
	err := s.change(ctx, asked.Name, func(d *draft) error {
		made, err := s.draftRenewal(d, asked)
		if err == nil {
			certificate = made.Raw
		}
		return err
	})
	return certificate, err
}

// draftRenewal makes the next certificate, and the row that goes with it.
func (s *Service) draftRenewal(d *draft, asked renewal) (*x509.Certificate, error) {
	holder, place, err := s.renewable(d, asked)
	if err != nil {
		return nil, err
	}
	members := s.Replica.Trust().History().Membership()
	if seat, seated := members.SeatOf(asked.Name); seated {
		if host, _, _ := net.SplitHostPort(members.Seats[seat].Address); !slices.Contains(holder.Hosts, host) {
			holder.Hosts = append(holder.Hosts, host)
		}
	}
	next := holder.Keys[place]
	request, err := requestOf(asked.Name, enrol.Holder{Roles: asked.Roles, Hosts: holder.Hosts, Tenure: next.Tenure})
	if err != nil {
		return nil, err
	}
	start, end := time.Unix(next.Start, 0), time.Unix(next.End, 0)
	short := next.Root == 0 && holder.Lifetime > 0 && holder.Lifetime < pki.DefaultLifetime
	// A renewal that extends by under a day is not worth an entry.
	if full := time.Now().Add(pki.DefaultLifetime); !asked.unlogged && !short && pki.IsLasting(start, end) && full.Sub(end) > 24*time.Hour {
		end = full
	}
	key := asked.old.PublicKey
	if asked.key != nil {
		key, request.Consent = asked.key, &asked.consent
	}
	made, err := asked.issuer.Certify(request, key, asked.old.SerialNumber, start, end)
	if err != nil {
		return nil, err
	}
	next.Fingerprint, next.End, next.Generation = pki.Fingerprint(made), end.Unix(), pki.Generation(made)
	d.set(asked.Name, holder.Renewed(place, next, d.now))
	return made, nil
}

// keepLoggingRenewals notes in their rows the renewals that were handed over while the log was stopped.
func (s *Service) keepLoggingRenewals(ctx context.Context) {
	for wait.Tick(ctx, renewalPause) {
		for key, value := range s.unlogged.Range {
			if s.logGeneration(ctx, value.(*x509.Certificate)) == nil {
				s.unlogged.CompareAndDelete(key, value)
			}
		}
	}
}

func (s *Service) logGeneration(ctx context.Context, made *x509.Certificate) error {
	ctx, cancel := context.WithTimeout(ctx, logTimeout)
	defer cancel()
	return s.change(ctx, made.Subject.CommonName, func(d *draft) error {
		holder, _ := d.holder(made.Subject.CommonName)
		if place := holder.Find(enrol.KeyOf(made)); place >= 0 {
			holder.Keys[place].Generation = max(holder.Keys[place].Generation, pki.Generation(made))
			d.set(made.Subject.CommonName, holder)
		}
		return nil
	})
}

// renewable returns the holder of a certificate that may be renewed, and the place of its key.
func (s *Service) renewable(d *draft, asked renewal) (holder enrol.Holder, place int, _ error) {
	trust := s.credentials.Trust()
	// A listed fingerprint proves itself, even if the CA of its certificate has been retired.
	if !enrol.Lists(d.row(asked.Name), asked.Fingerprint) {
		if err := trust.Check(asked.old); err != nil {
			return holder, 0, denied("%v", err)
		}
		if !d.facts.Listing() && asked.Tenure <= pki.DatedRenewal { // Until the first list, the root's word is enough.
			asked.Tenure = d.revoked.NextTenure(asked.Name)
		}
		d.apply(asked.Claim)
	}
	holder, _ = d.holder(asked.Name)
	if place = holder.Find(asked.Key); place < 0 {
		return holder, 0, denied("%v", pki.Unlisted(asked.old))
	}
	listed := &holder.Keys[place]
	if listed.Fingerprint == nil { // The first list had only its serial number.
		*listed = asked.Key
	}
	renewedOnline := slices.ContainsFunc(holder.Keys, func(key enrol.Key) bool { return key.Serial == listed.Serial && key.Generation > 0 })
	switch {
	case !renewedOnline && listed.Root < pki.RootOf(trust.Authorities[0]): // A rotation ends every key that has not gone through it.
		return holder, 0, denied("the certificate of %s comes from a root that is retired", asked.Name)
	case listed.IsRevoked(asked.Name, trust.Revoked):
		return holder, 0, denied("the certificate of %s is revoked", asked.Name)
	case time.Now().Unix() > listed.End:
		return holder, 0, denied("the certificate of %s has expired; %s", asked.Name, pki.AfterExpiry(asked.old))
	}
	return holder, place, nil
}
