package pki

import (
	"crypto/sha256"
	"crypto/x509"
	"errors"
	"fmt"
	"maps"
	"math/big"
	"time"
)

// ErrRevoked marks a certificate that has been revoked.
var ErrRevoked = errors.New("revoked")

// Revocations maps serial numbers to the Unix times of their revocation.
//
// A whole name is revoked under a serial number that is derived from the name. That entry covers every
// certificate of the name whose [Tenure] is up to its time, whether or not the revoker knew of it.
type Revocations map[string]int64

// Serial is the certificate's serial number as commands print and accept it.
func Serial(certificate *x509.Certificate) string { return certificate.SerialNumber.Text(16) }

func nameSerial(name string) string {
	hash := sha256.Sum256([]byte("tally revoked name\x00" + name))
	return new(big.Int).SetBytes(hash[:16]).Text(16)
}

// RevokeName returns r with one more revocation. It covers every tenure of a name that r allows, and those up to a time.
func (r Revocations) RevokeName(name string, until time.Time) Revocations {
	return r.With(Revocations{nameSerial(name): max(until.Unix(), int64(r.NextTenure(name)))})
}

// onlyUsed is the time of a name's revocation that covers no certificate.
const onlyUsed = 1

// MarkUsed returns r with a name marked as one that has had a holder. That revokes nothing.
func (r Revocations) MarkUsed(name string) Revocations {
	return r.With(Revocations{nameSerial(name): onlyUsed})
}

// MarkReplaced returns r with a node's key marked as one that a renewal has ended. Clients have no other way to know.
// It revokes nothing, since that would close the key's connections at once.
func (r Revocations) MarkReplaced(fingerprint []byte) Revocations {
	return r.MarkUsed(keyName(fingerprint))
}

// WasReplaced reports whether a key is so marked.
func (r Revocations) WasReplaced(fingerprint []byte) bool {
	return r.NameWasRevoked(keyName(fingerprint))
}

// keyName is one that no holder can have.
func keyName(fingerprint []byte) string { return "\x00" + string(fingerprint) }

// NameWasRevoked reports whether a name has ever been revoked as a whole, or marked as used.
func (r Revocations) NameWasRevoked(name string) bool { return r[nameSerial(name)] != 0 }

// OnlyUsed reports whether a name is marked as used, and has never been revoked as a whole.
func (r Revocations) OnlyUsed(name string) bool { return r[nameSerial(name)] == onlyUsed }

// AnySince reports whether anything was revoked in the second of a time, or later.
func (r Revocations) AnySince(t time.Time) bool {
	for _, at := range r {
		if at >= t.Unix() {
			return true
		}
	}
	return false
}

// Until returns the well-formed revocations, with none dated after a time.
func (r Revocations) Until(t time.Time) Revocations {
	sound := Revocations{}
	for text, at := range r {
		if serial, ok := new(big.Int).SetString(text, 16); ok && serial.Sign() > 0 && serial.BitLen() <= 160 && at > 0 {
			sound.add(serial.Text(16), min(at, t.Unix()))
		}
	}
	return sound
}

// TimeOf is that of the revocation of a name or a serial number, or zero.
func (r Revocations) TimeOf(nameOrSerial string) int64 {
	return max(r[nameOrSerial], r[nameSerial(nameOrSerial)])
}

// Spare takes the revocation of a name or a serial number out of r.
func (r Revocations) Spare(nameOrSerial string) {
	delete(r, nameOrSerial)
	delete(r, nameSerial(nameOrSerial))
}

// IssuedAt is when a certificate with this start was first issued.
func IssuedAt(start time.Time) time.Time { return start.Add(backdate) }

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

// Covers reports whether a certificate is revoked.
func (r Revocations) Covers(certificate *x509.Certificate) bool {
	return r.CoversKey(certificate.Subject.CommonName, Serial(certificate), TenureOf(certificate).OrDated(certificate.NotBefore))
}

// CoversKey is Covers for a certificate that is not at hand.
func (r Revocations) CoversKey(name, serial string, tenure Tenure) bool {
	_, bySerial := r[serial]
	return bySerial || r.CoversName(name, tenure)
}

// Check returns an error that matches [ErrRevoked] if a certificate is revoked.
func (r Revocations) Check(certificate *x509.Certificate) error {
	if r.Covers(certificate) {
		return fmt.Errorf("the certificate of %s (serial %s) is %w", certificate.Subject.CommonName, Serial(certificate), ErrRevoked)
	}
	return nil
}

// CoversName reports whether a revocation of a whole name covers one of its tenures.
func (r Revocations) CoversName(name string, tenure Tenure) bool {
	until := r[nameSerial(name)]
	return until > onlyUsed && int64(tenure) <= until
}

// StartFor returns the NotBefore of a new certificate. Earlier releases read no tenure, so it follows the
// revocations of its name, unless a wrong clock has dated one so late that nobody would take the certificate yet.
func (r Revocations) StartFor(name string, now time.Time) time.Time {
	issued := max(now.Unix(), int64(r.NextTenure(name)))
	if issued > IssuedAt(now).Unix() {
		issued = now.Unix()
	}
	return time.Unix(issued, 0).Add(-backdate)
}

// CheckNotOwn refuses an admin's revocation of its own name or serial number, since it could be the last admin.
func CheckNotOwn(nameOrSerial string, own *x509.Certificate) error {
	if own != nil && (nameOrSerial == own.Subject.CommonName || nameOrSerial == Serial(own)) {
		return fmt.Errorf("%s cannot revoke itself; have another admin do it, whom you can invite or issue with --role admin", nameOrSerial)
	}
	return nil
}
