package pki

import (
	"crypto/x509"
	"encoding/base64"
	"net/url"
	"slices"
	"strings"

	"tally/internal/base/wire"
)

// RenewPurpose is that of the signature with which a holder asks for a renewal.
const RenewPurpose = "tally renew 1"

// Consent is the signature of a holder's key on the key that is to replace it. The new certificate carries it,
// so whoever knows only the old key can tell that both are one holder's.
type Consent struct {
	Old       *x509.Certificate
	Cluster   []byte // what is signed ahead of the new key
	Signature []byte
}

const (
	// consentPrefix begins each URN among a certificate's names that holds one.
	consentPrefix = "tally:renews:"
	// maxConsents is how many a certificate carries. One rotation can take two renewals.
	maxConsents = 3
)

// names are this consent and those before it, newest first.
func (c Consent) names() []*url.URL {
	var w wire.Writer
	w.Bytes(c.Old.RawSubjectPublicKeyInfo)
	w.Bytes(c.Cluster)
	w.Bytes(c.Signature)
	own := &url.URL{Scheme: "urn", Opaque: consentPrefix + base64.RawURLEncoding.EncodeToString(w)}
	return append([]*url.URL{own}, c.Old.URIs[:min(len(Renews(c.Old)), maxConsents-1)]...)
}

// Renews returns the fingerprints of the key that has consented to a certificate's, and of those before it.
func Renews(certificate *x509.Certificate) (fingerprints [][]byte) {
	id, _ := IdentityOf(certificate) // With none, no row has the fingerprints.
	next := certificate.RawSubjectPublicKeyInfo
	for _, name := range certificate.URIs[:min(len(certificate.URIs), maxConsents)] {
		text, ours := strings.CutPrefix(name.String(), "urn:"+consentPrefix)
		raw, err := base64.RawURLEncoding.DecodeString(text)
		r := wire.NewReader(raw)
		old, cluster, signature := r.Bytes(), r.Bytes(), r.Bytes()
		key, _ := x509.ParsePKIXPublicKey(old) // With none, nothing is signed.
		if !ours || err != nil || !Signed(&x509.Certificate{PublicKey: key}, RenewPurpose, slices.Concat(cluster, next), signature) {
			break
		}
		fingerprints, next = append(fingerprints, FingerprintOf(id, Serial(certificate), certificate.NotBefore.Unix(), old)), old
	}
	return fingerprints
}
