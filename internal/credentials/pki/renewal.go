package pki

import (
	"bytes"
	"cmp"
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"os"
	"path/filepath"
	"time"

	"github.com/gofrs/flock"

	"tally/internal/base/atomicfile"
)

// Install replaces the holder's certificate by a renewal for the same key. The log counts the holder as renewed by then,
// so one that cannot be written is in force all the same, and Keep tries again.
func (c *Credentials) Install(renewed *x509.Certificate) error {
	c.writing.Lock()
	defer c.writing.Unlock()
	_ = c.Reload()
	m, _ := c.fresh()
	if !bytes.Equal(Fingerprint(renewed), Fingerprint(m.certificate.Leaf)) {
		return errors.New("the renewed certificate is not of this credential")
	}
	if _, err := m.judge.verifyNow(renewed); err != nil {
		return err
	}
	err := WriteCredential(c.credentialPath, renewed, m.certificate.PrivateKey)
	c.mu.Lock()
	defer c.mu.Unlock()
	if err != nil && bytes.Equal(c.current.credentialPEM, m.credentialPEM) {
		next := *c.current
		next.certificate, next.unwritten = &tls.Certificate{Certificate: [][]byte{renewed.Raw}, PrivateKey: m.certificate.PrivateKey, Leaf: renewed}, true
		c.current = &next
	}
	c.reload()
	return err
}

// Outdated returns the certificate in a holder's file, if the one in force could not be written there, and otherwise nil.
func Outdated(c *Credentials) []byte {
	if m, _ := c.fresh(); m.unwritten {
		if stored, err := parseCredential(m.credentialPEM); err == nil {
			return stored.Leaf.Raw
		}
	}
	return nil
}

// replaces reports whether a certificate is a voter's renewal of another, with a new key. Its holder has the only copy
// of that key, and whoever deploys the holder's files may still have the old one.
func replaces(renewed, old *x509.Certificate) bool {
	if Serial(renewed) != Serial(old) || bytes.Equal(renewed.RawSubjectPublicKeyInfo, old.RawSubjectPublicKeyInfo) {
		return false
	}
	// Two copies of a folder may have renewed within moments, and the one that has lost needs the other's file.
	return cmp.Or(cmp.Compare(Generation(renewed), Generation(old)), renewed.NotAfter.Compare(old.NotAfter.Add(backdate))) > 0
}

// Rekeying is the change of a holder's key. It keeps the other processes that share the credential's folder from
// beginning one, since the log lists only the last new key that it was asked to.
type Rekeying struct {
	// Public is the new key, in PKIX form.
	Public []byte

	holder *Credentials
	key    *ecdsa.PrivateKey
	lock   *flock.Flock
}

// ErrReadOnly marks a credential that must keep its key, since a new one would end with the process.
var ErrReadOnly = errors.New("the credential file cannot be replaced")

// BeginRekeying waits for its turn, rereads the files, and makes a key. The caller must call Close.
func BeginRekeying(ctx context.Context, c *Credentials) (_ *Rekeying, err error) {
	const lookEvery = 20 * time.Millisecond
	r := &Rekeying{holder: c, lock: lockOf(filepath.Dir(c.credentialPath))}
	defer func() {
		if err != nil {
			r.Close()
		}
	}()
	if _, err := r.lock.TryLockContext(ctx, lookEvery); err != nil {
		return nil, cmp.Or(ctx.Err(), ErrReadOnly)
	}
	_ = c.Reload() // Status reports it.
	if !c.replaceable() {
		return nil, ErrReadOnly
	}
	if r.key, err = ecdsa.GenerateKey(elliptic.P256(), rand.Reader); err == nil {
		r.Public, err = x509.MarshalPKIXPublicKey(r.key.Public())
	}
	return r, err
}

// replaceable writes the credential file as it is. Nothing less shows that a file is no mount point.
func (c *Credentials) replaceable() bool {
	c.writing.Lock()
	defer c.writing.Unlock()
	data, err := os.ReadFile(c.credentialPath)
	return err == nil && atomicfile.Write(c.credentialPath, data, 0o600) == nil
}

// Certifies reports whether a certificate is for the new key.
func (r *Rekeying) Certifies(renewed *x509.Certificate) bool {
	return bytes.Equal(renewed.RawSubjectPublicKeyInfo, r.Public)
}

// Install puts the new key in force, and only once it is on disk: its first use ends the old one.
func (r *Rekeying) Install(renewed *x509.Certificate) error {
	c := r.holder
	c.writing.Lock()
	defer c.writing.Unlock()
	_ = c.Reload() // The operator may have replaced the file a moment ago.
	m, _ := c.fresh()
	if id, _ := IdentityOf(renewed); id != c.identity || Serial(renewed) != Serial(m.certificate.Leaf) || !r.Certifies(renewed) {
		return errors.New("the renewed certificate is not of this credential")
	}
	if _, err := m.judge.verifyNow(renewed); err != nil {
		return err
	}
	err := WriteCredential(c.credentialPath, renewed, r.key)
	_ = c.Reload()
	return err
}

// Close lets the next one begin.
func (r *Rekeying) Close() { _ = r.lock.Close() }
