package pki

import (
	"crypto/x509"
	"errors"
	"fmt"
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

func (j *judge) checkStanding(certificate *x509.Certificate, now time.Time) error {
	id, err := IdentityOf(certificate)
	if err != nil {
		return err
	}
	clock := now.UTC().Format(time.RFC3339)
	switch {
	case j.Revoked.Covers(certificate):
		return fmt.Errorf("the certificate of %s (serial %s) is %w", id.Name, Serial(certificate), ErrRevoked)
	case now.After(certificate.NotAfter):
		remedy := "renew it with: tally credentials renew "
		if Generation(certificate) > 0 {
			remedy = "revoke it, and join again after: tally credentials invite "
		}
		return fmt.Errorf("the certificate of %s expired on %s, and this host's clock says %s; if that is right, %s%[1]s",
			id.Name, certificate.NotAfter.UTC().Format(time.RFC3339), clock, remedy)
	case now.Before(certificate.NotBefore):
		return fmt.Errorf("this host's clock says %s, over a day before the certificate of %s was issued (%s); set the clock of this host, or of the one that issued it",
			clock, id.Name, certificate.NotBefore.Add(backdate).UTC().Format(time.RFC3339))
	}
	return nil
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
