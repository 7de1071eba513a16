package pki

import (
	"bytes"
	"crypto"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"tally/internal/base/atomicfile"
)

// KeptFile holds what a holder has learned, so that an older CA file undoes none of it after a restart.
// It lies beside the CA file. A node also keeps it in its data folder, so that the loss of either copy undoes nothing.
const KeptFile = "trust.json"

// ErrKeptDamaged marks a kept file that was set aside.
var ErrKeptDamaged = errors.New("is damaged, and was set aside; check that ca.pem is the current one")

// keptForm has a digest, because a damaged serial number would still parse.
type keptForm struct {
	Trust  Trust  `json:"trust"`
	Logged Trust  `json:"logged"`
	Digest string `json:"digest"`
}

func (k keptForm) digest() string { return k.Trust.Digest() + k.Logged.Digest() }

// KeepIn puts back in force what an earlier process kept in a folder, and has Keep write there.
func (c *Credentials) KeepIn(dir string) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.keptPath = filepath.Join(dir, KeptFile)
	err := c.recall()
	c.reload()
	return err
}

func (c *Credentials) recall() error {
	data, err := os.ReadFile(c.keptPath)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	var kept keptForm
	if json.Unmarshal(data, &kept) != nil || kept.digest() != kept.Digest {
		return errors.Join(fmt.Errorf("%s %w", c.keptPath, ErrKeptDamaged), os.Rename(c.keptPath, c.keptPath+".damaged"))
	}
	if len(kept.Trust.Authorities) > 0 && kept.Trust.Lineage() != c.current.judge.Lineage() {
		return nil // the folder has served another cluster, and the next Keep replaces the file
	}
	c.current = c.current.with(kept.Trust.Then(c.current.judge.Trust), kept.Logged.Then(c.current.logged))
	return nil
}

// Learn puts in force what the log says of trust.
func (c *Credentials) Learn(logged Trust) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.current = c.current.with(c.current.judge.Then(logged), c.current.logged.Then(logged))
	c.reload()
}

// Logged returns what the holder has learned from the log.
func (c *Credentials) Logged() Trust {
	m, _ := c.fresh()
	return m.logged
}

// Keep writes what the holder has learned, if that has changed. Once the log has changed the list of
// CAs, it also brings the CA file up to date, for the tools that read nothing else.
func (c *Credentials) Keep() error {
	c.writing.Lock()
	defer c.writing.Unlock()
	if err := c.keepTrust(); err != nil {
		return err
	}
	return errors.Join(c.updateCAFile(), c.writeRenewal())
}

// KeepRevocations is the part of Keep that a node can do though its credential's folder is read-only.
func KeepRevocations(c *Credentials) error {
	c.writing.Lock()
	defer c.writing.Unlock()
	return c.keepTrust()
}

func (c *Credentials) keepTrust() error {
	m, _ := c.fresh()
	kept := keptForm{Trust: m.judge.Trust, Logged: m.logged}
	kept.Digest = kept.digest()
	if kept.Digest != c.keptDigest {
		data, err := json.Marshal(kept)
		if err != nil {
			return err
		}
		if beside := c.besideCA(); beside != c.keptPath {
			_ = writeChanged(beside, data) // that folder may be read-only
		}
		if err := writeChanged(c.keptPath, data); err != nil {
			return fmt.Errorf("keeping the revocations for the next start: %w", err)
		}
		c.keptDigest = kept.Digest
	}
	return nil
}

func (c *Credentials) writeRenewal() error {
	if m, _ := c.fresh(); !m.unwritten {
		return nil
	}
	_ = c.Reload() // the operator may have replaced the file a moment ago
	m, _ := c.fresh()
	if onDisk, err := readPEM(c.credentialPath); err != nil || !bytes.Equal(onDisk, m.credentialPEM) || !m.unwritten {
		return nil // a file that is not in force has its own problem in Status
	}
	err := WriteCredential(c.credentialPath, m.certificate.Leaf, m.certificate.PrivateKey)
	_ = c.Reload()
	if err != nil {
		return fmt.Errorf("keeping the renewed certificate for the next start: %w", err)
	}
	return nil
}

func (c *Credentials) besideCA() string { return filepath.Join(filepath.Dir(c.caPath), KeptFile) }

// writeChanged writes a public file, unless it holds that already.
func writeChanged(path string, data []byte) error {
	if before, _ := os.ReadFile(path); bytes.Equal(before, data) {
		return nil
	}
	return atomicfile.Write(path, data, 0o644)
}

func (c *Credentials) updateCAFile() error {
	if m, _ := c.fresh(); m.file.sameCAs(m.stated) {
		return nil
	}
	// The operator may have replaced the file a moment ago, and its revocation lists must stay.
	_ = c.Reload()
	m, _ := c.fresh()
	if onDisk, err := readPEM(c.caPath); err != nil || !bytes.Equal(onDisk, m.caPEM) || m.file.sameCAs(m.stated) {
		return nil // a file that is not in force has its own problem in Status
	}
	certificates := m.stated.CertificatesPEM()
	updated := slices.Clone(certificates)
	for block, rest := pem.Decode(m.caPEM); block != nil; block, rest = pem.Decode(rest) {
		if block.Type == blockRevocations {
			updated = append(updated, pem.EncodeToMemory(block)...)
		}
	}
	err := errors.Join(atomicfile.Write(c.caPath, updated, 0o644), atomicfile.Write(filepath.Join(filepath.Dir(c.caPath), CertificatesFile), certificates, 0o644))
	_ = c.Reload()
	if err != nil {
		return fmt.Errorf("adding the log's CAs to the CA file: %w", err)
	}
	return nil
}

// ClaimRefresh reports whether nobody has claimed the next refresh from the log for so long, and claims it if so.
func (c *Credentials) ClaimRefresh(every time.Duration) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	due := time.Since(c.refreshed) >= every
	if due {
		c.refreshed = time.Now()
	}
	return due
}

// askedPath is an empty file, whose time tells one short process when another last asked for the logged trust.
func (c *Credentials) askedPath() string { return filepath.Join(filepath.Dir(c.caPath), "trust.asked") }

// AskedWithin reports whether some process has called NoteAsked on a holder's folder so lately.
// Neither is a method, since those of Credentials are part of the client's public API.
func AskedWithin(c *Credentials, d time.Duration) bool {
	info, err := os.Stat(c.askedPath())
	return err == nil && time.Since(info.ModTime()).Abs() < d
}

// NoteAsked records that the log has been asked. In a folder that is read-only, each process asks for itself.
func NoteAsked(c *Credentials) { _ = os.WriteFile(c.askedPath(), nil, 0o600) }

// VotersPath is where a node notes the voters' addresses, beside what else it has learned.
func VotersPath(c *Credentials) string { return filepath.Join(filepath.Dir(c.caPath), "trust.voters") }

// Certificate returns the holder's own.
func (c *Credentials) Certificate() *x509.Certificate { return c.own().Leaf }

// Sign signs a message for a purpose with the holder's key, and returns the certificate of that key too.
func (c *Credentials) Sign(purpose string, message []byte) (*x509.Certificate, []byte, error) {
	own := c.own()
	signature, err := sign(own.PrivateKey.(crypto.Signer), purpose, message)
	return own.Leaf, signature, err
}

// WriteCredential writes a credential file.
func WriteCredential(path string, certificate *x509.Certificate, key crypto.PrivateKey) error {
	der, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return err
	}
	return atomicfile.Write(path, credentialPEM(certificate.Raw, der), 0o600)
}

func credentialPEM(certificate, key []byte) []byte {
	return append(encodePEM(blockCertificate, certificate), encodePEM(blockKey, key)...)
}
