package pki

import (
	"crypto/sha256"
	"crypto/x509"
	"errors"
	"maps"
	"math/big"
	"time"
)

// ErrRevoked marks a certificate that has been revoked.
var ErrRevoked = errors.New("revoked")

// Revocations maps serial numbers to the Unix times of their revocation.
//
// A whole name is revoked under a serial number that is derived from the name. That entry covers every
// certificate of the name that was issued up to its time, whether or not the revoker knew of it.
type Revocations map[string]int64

// Serial is the certificate's serial number as commands print and accept it.
func Serial(certificate *x509.Certificate) string { return certificate.SerialNumber.Text(16) }

func nameSerial(name string) string {
	hash := sha256.Sum256([]byte("tally revoked name\x00" + name))
	return new(big.Int).SetBytes(hash[:16]).Text(16)
}

// RevokeName revokes the certificates of a name that were issued up to a time.
func RevokeName(name string, until time.Time) Revocations {
	return Revocations{nameSerial(name): until.Unix()}
}

func (r Revocations) add(serial string, at int64) { r[serial] = max(r[serial], at) }

// With returns the revocations of both, and changes neither.
func (r Revocations) With(more Revocations) Revocations {
	all := Revocations{}
	maps.Copy(all, r)
	for serial, at := range more {
		all.add(serial, at)
	}
	return all
}

func (r Revocations) covers(certificate *x509.Certificate) bool {
	_, bySerial := r[Serial(certificate)]
	until, byName := r[nameSerial(certificate.Subject.CommonName)]
	return bySerial || byName && certificate.NotBefore.Add(backdate).Unix() <= until
}

// startFor returns the NotBefore of a new certificate, late enough that no earlier revocation of its name covers it.
func (r Revocations) startFor(name string, now time.Time) time.Time {
	return time.Unix(max(now.Unix(), r[nameSerial(name)]+1), 0).Add(-backdate)
}
