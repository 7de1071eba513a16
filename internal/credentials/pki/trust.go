package pki

import (
	"crypto/sha256"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
)

// Trust is the authorities whose certificates count, and the certificates that no longer do.
// It only moves forwards: see [Trust.Then].
type Trust struct {
	// Authorities are the roots, and Issuers the CAs that issue online.
	Authorities, Issuers []*x509.Certificate
	Revoked              Revocations
}

func (t *Trust) addAuthority(der []byte) error {
	authority, err := x509.ParseCertificate(der)
	if err != nil {
		return err
	}
	if !authority.IsCA {
		return fmt.Errorf("the certificate of %q is not an authority's; use the ca.pem that tally init wrote", authority.Subject.CommonName)
	}
	if generationOf(authority.Subject) > 0 {
		t.Issuers = append(t.Issuers, authority)
	} else {
		t.Authorities = append(t.Authorities, authority)
	}
	return nil
}

const rootName = "Tally CA %d"

// lineage is the cluster for which an authority's first key was made.
func lineage(authority *x509.Certificate) string {
	return strings.Join(authority.Subject.Organization, ",")
}

func issuerLineage(certificate *x509.Certificate) string {
	return strings.Join(certificate.Issuer.Organization, ",")
}

// Lineage is the cluster for which the first root was made. A successor keeps it.
func (t Trust) Lineage() string { return lineage(t.Authorities[0]) }

func (t Trust) all() []*x509.Certificate { return slices.Concat(t.Authorities, t.Issuers) }

func (t Trust) sameCAs(other Trust) bool {
	return slices.EqualFunc(t.all(), other.all(), (*x509.Certificate).Equal)
}

// IsEmpty reports whether t says nothing.
func (t Trust) IsEmpty() bool { return len(t.all()) == 0 && len(t.Revoked) == 0 }

// number counts an authority's rotations from 1. It is zero for one that Tally did not make.
func number(authority *x509.Certificate) (n int) {
	n = generationOf(authority.Subject)
	if n > 0 {
		return n
	}
	_, _ = fmt.Sscanf(authority.Subject.CommonName, rootName, &n)
	return n
}

// RootOf is the number of the root that signed a certificate, or zero if an issuing CA did.
func RootOf(certificate *x509.Certificate) (n int) {
	if Generation(certificate) == 0 {
		_, _ = fmt.Sscanf(certificate.Issuer.CommonName, rootName, &n)
	}
	return n
}

// ErrOldCopy marks an operator's folder that has missed a rotation.
var ErrOldCopy = errors.New(AuthorityFile + " is an old copy")

// CheckCurrent fails if the log trusts a root that t, an operator's folder, neither holds nor has retired.
func (t Trust) CheckCurrent(logged Trust) error {
	for _, root := range logged.Authorities {
		if !slices.ContainsFunc(t.Authorities, root.Equal) && !t.Retired(root) {
			return fmt.Errorf("%w: the cluster trusts a %q whose key it lacks; use the newest copy of the operator's folder", ErrOldCopy, root.Subject.CommonName)
		}
	}
	return nil
}

// Then returns the trust of somebody who held t and is now given next, which may be older. Revocations add
// up. An authority that t has retired stays retired, and one that is newer than all of next's stays trusted.
func (t Trust) Then(next Trust) Trust {
	return Trust{Authorities: later(t.Authorities, next.Authorities), Issuers: later(t.Issuers, next.Issuers), Revoked: t.Revoked.With(next.Revoked)}
}

// later merges two lists of authorities by their numbers. If they have no common lineage, next stands alone.
func later(known, next []*x509.Certificate) []*x509.Certificate {
	if len(known) == 0 {
		return next
	}
	if len(next) == 0 {
		return known
	}
	if lineage(known[0]) != lineage(next[0]) {
		return next
	}
	oldestKnown, newestNext := number(slices.MinFunc(known, byNumber)), number(slices.MaxFunc(next, byNumber))
	return slices.Concat(
		slices.DeleteFunc(slices.Clone(next), func(a *x509.Certificate) bool { return number(a) != 0 && number(a) < oldestKnown }),
		slices.DeleteFunc(slices.Clone(known), func(a *x509.Certificate) bool { return number(a) <= newestNext }),
	)
}

func byNumber(a, b *x509.Certificate) int { return number(a) - number(b) }

// lacks says how t falls short of all, or returns "".
func (t Trust) lacks(all Trust) string {
	if !t.sameCAs(all) {
		return "lacks a step of the CA's rotation"
	}
	for serial, at := range all.Revoked {
		if own, listed := t.Revoked[serial]; !listed || own < at {
			return "lacks the revocation of serial " + serial
		}
	}
	return ""
}

// Digest is equal for equal trust, however that was learned.
func (t Trust) Digest() string {
	hash := sha256.New()
	for _, authority := range t.all() {
		hash.Write(authority.Raw)
	}
	for _, serial := range slices.Sorted(maps.Keys(t.Revoked)) {
		fmt.Fprintln(hash, serial, t.Revoked[serial])
	}
	return shortDigest(hash)
}

const trustVersion = 1

type storedTrust struct {
	Version     int         `json:"version"`
	Authorities [][]byte    `json:"authorities,omitempty"`
	Revoked     Revocations `json:"revoked,omitempty"`
}

// MarshalJSON gives the form in which trust is stored.
func (t Trust) MarshalJSON() ([]byte, error) {
	stored := storedTrust{Version: trustVersion, Revoked: t.Revoked}
	for _, authority := range t.all() {
		stored.Authorities = append(stored.Authorities, authority.Raw)
	}
	return json.Marshal(stored)
}

// UnmarshalJSON reads what MarshalJSON wrote.
func (t *Trust) UnmarshalJSON(data []byte) error {
	var stored storedTrust
	if err := json.Unmarshal(data, &stored); err != nil {
		return err
	}
	if stored.Version != trustVersion {
		return fmt.Errorf("this build reads trust of version %d, and this is of version %d", trustVersion, stored.Version)
	}
	*t = Trust{Revoked: stored.Revoked}
	for _, der := range stored.Authorities {
		if err := t.addAuthority(der); err != nil {
			return err
		}
	}
	return nil
}
