package pki

import (
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"slices"
	"time"
)

// ErrUnknownHere marks a certificate that may be good, if this side has not caught up with the log.
var ErrUnknownHere = errors.New("this side may be behind")

// judge checks certificates under one trust.
type judge struct {
	Trust
	roots, issuers *x509.CertPool
	digest         string
}

func newJudge(trust Trust) *judge {
	j := &judge{Trust: trust, roots: x509.NewCertPool(), issuers: x509.NewCertPool(), digest: trust.Digest()}
	for _, authority := range trust.Authorities {
		j.roots.AddCert(authority)
	}
	for _, issuer := range trust.Issuers {
		j.issuers.AddCert(issuer)
	}
	return j
}

// Check checks all of a certificate but whether the log lists it.
func (t Trust) Check(certificate *x509.Certificate) error {
	if len(t.Authorities) == 0 {
		return errors.New("no CA is known")
	}
	_, err := newJudge(t).verifyNow(certificate)
	return err
}

// verifyNow checks all but whether the log lists the certificate, and returns the CA that signed it.
func (j *judge) verifyNow(certificate *x509.Certificate) (*x509.Certificate, error) {
	now := time.Now()
	if err := j.checkStanding(certificate, now); err != nil {
		return nil, err
	}
	name, pool := certificate.Subject.CommonName, j.roots
	if Generation(certificate) > 0 {
		pool = j.issuers
	}
	chains, err := certificate.Verify(x509.VerifyOptions{Roots: pool, CurrentTime: now, KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageAny}})
	if errors.As(err, new(x509.UnknownAuthorityError)) {
		return nil, fmt.Errorf("the certificate of %s comes from %q, but this side trusts %q: it belongs to another cluster, that CA is retired, or %w",
			name, describeIssuer(certificate), describeIssuer(j.Authorities[len(j.Authorities)-1]), ErrUnknownHere)
	}
	if err != nil {
		return nil, fmt.Errorf("the certificate of %s: %w", name, err)
	}
	return chains[0][len(chains[0])-1], nil
}

// verifyOwn lets a holder keep a certificate whose issuing CA it does not know, since it can still renew that.
func (j *judge) verifyOwn(certificate *x509.Certificate) (Identity, error) {
	_, err := j.verifyNow(certificate)
	if errors.Is(err, ErrUnknownHere) && Generation(certificate) > 0 && issuerLineage(certificate) == j.Lineage() {
		err = nil
	}
	if err != nil {
		return Identity{}, err
	}
	return IdentityOf(certificate)
}

// verifyAtStart also takes a certificate from a retired root, where the voters issue. They renew it
// if the log lists its key, as it does when an earlier process had a renewal and could not write it.
func (j *judge) verifyAtStart(certificate *x509.Certificate) (Identity, error) {
	id, err := j.verifyOwn(certificate)
	if errors.Is(err, ErrUnknownHere) && j.Retired(certificate) && len(j.Issuers) > 0 {
		return IdentityOf(certificate)
	}
	return id, err
}

// ErrExpired marks a certificate that has run out, by this host's clock.
var ErrExpired = errors.New("expired")

func (j *judge) checkStanding(certificate *x509.Certificate, now time.Time) error {
	id, err := IdentityOf(certificate)
	if err != nil {
		return err
	}
	clock := now.UTC().Format(time.RFC3339)
	if err := j.Revoked.Check(certificate); err != nil {
		return err
	}
	switch {
	case now.After(certificate.NotAfter):
		return fmt.Errorf("the certificate of %s %w on %s, and this host's clock says %s; if that is right, %s",
			id.Name, ErrExpired, certificate.NotAfter.UTC().Format(time.RFC3339), clock, AfterExpiry(certificate))
	case now.Before(certificate.NotBefore):
		return fmt.Errorf("this host's clock says %s, over a day before the certificate of %s was issued (%s); set the clock of this host, or of the one that issued it",
			clock, id.Name, certificate.NotBefore.Add(backdate).UTC().Format(time.RFC3339))
	}
	return nil
}

// AfterExpiry says how the holder of an expired certificate gets another. A voter's way needs no log, which may need that voter.
func AfterExpiry(certificate *x509.Certificate) string {
	id, _ := IdentityOf(certificate) // the callers have checked it
	switch {
	case Generation(certificate) == 0:
		return "renew it with: tally credentials renew " + id.Name
	case id.Roles.Has(Voter):
		return "copy a new credential.pem here after: tally credentials issue " + id.Name + " --role voter --address HOST:PORT --same-holder --dir FOLDER"
	}
	return "revoke it, and join again after: tally credentials invite " + id.Name
}

// Retired reports whether a certificate comes from a root that t has left behind. It checks no signature.
func (t Trust) Retired(certificate *x509.Certificate) bool {
	root := RootOf(certificate)
	return root > 0 && len(t.Authorities) > 0 && root < number(slices.MinFunc(t.Authorities, byNumber))
}

// CheckCaller checks again a caller that passed its handshake under older trust.
func (t Trust) CheckCaller(ctx context.Context) error {
	certificate := CertificateFrom(ctx)
	switch {
	case certificate == nil:
		return nil
	case t.Retired(certificate):
		return fmt.Errorf("the certificate of %s comes from %q, which is retired", certificate.Subject.CommonName, describeIssuer(certificate))
	}
	return t.Revoked.Check(certificate)
}

func describeIssuer(certificate *x509.Certificate) string {
	name := certificate.Issuer.CommonName
	if generation := Generation(certificate); generation > 0 {
		name = fmt.Sprintf("issuing CA %d of %s", generation, name)
	}
	if cluster := issuerLineage(certificate); cluster != "" {
		return name + " of cluster " + cluster
	}
	return name
}
