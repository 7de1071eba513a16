package pki

import (
	"crypto/rand"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"maps"
	"math/big"
	"path/filepath"
	"slices"
	"time"

	"tally/internal/base/atomicfile"
)

// CatchUp takes over the revocations of a CA file that the authority's records lack, as they do when an
// older copy of them has been put back. It fails if the records lack a key that the file names.
// A file that is missing, damaged or of another cluster teaches nothing.
func (a *Authority) CatchUp(caPath string) error {
	file, _ := ReadCAFile(caPath)
	if len(file.Authorities) == 0 || lineage(file.Authorities[0]) != a.state.Cluster {
		return nil
	}
	own, err := a.Trust()
	if err != nil {
		return err
	}
	if !slices.EqualFunc(later(own.Authorities, file.Authorities), own.Authorities, (*x509.Certificate).Equal) {
		return fmt.Errorf("%s is older than %s: the CA has been rotated since. Use the newest copy of %[1]s", AuthorityFile, caPath)
	}
	a.takeOver(own, file)
	return nil
}

// Learn is CatchUp for the trust that the log holds.
func (a *Authority) Learn(logged Trust) error {
	own, err := a.Trust()
	if err == nil {
		err = own.CheckCurrent(logged)
	}
	if err == nil {
		a.takeOver(own, logged)
	}
	return err
}

func (a *Authority) takeOver(own, other Trust) {
	a.Absorb(other.Revoked)
	a.state.Issuers = nil
	for _, issuer := range later(own.Issuers, other.Issuers) {
		a.state.Issuers = append(a.state.Issuers, issuer.Raw)
	}
}

// Absorb adds revocations that were made elsewhere. The next change saves them.
func (a *Authority) Absorb(revoked Revocations) {
	unlisted := maps.Clone(revoked)
	for i := range a.state.Issued {
		issued := &a.state.Issued[i]
		if at, listed := revoked[issued.Serial]; listed && issued.Revoked.IsZero() {
			issued.Revoked = time.Unix(at, 0).UTC()
		}
		if revoked.CoversName(issued.Name, issued.Tenure.OrDated(issued.Start)) && issued.Revoked.IsZero() {
			issued.Revoked = time.Unix(revoked[nameSerial(issued.Name)], 0).UTC()
		}
		delete(unlisted, issued.Serial)
	}
	a.state.Revoked = a.state.Revoked.With(unlisted)
}

// Recognize adds the record of a certificate that this authority has signed, if its records lack it.
func (a *Authority) Recognize(certificate *x509.Certificate) {
	id, err := IdentityOf(certificate)
	if err != nil || slices.ContainsFunc(a.state.Issued, func(issued Issued) bool { return issued.Serial == Serial(certificate) }) {
		return
	}
	for _, s := range a.state.Signers {
		if parent, _, err := s.parse(); err == nil && certificate.CheckSignatureFrom(parent) == nil {
			issued := recordOf(certificate, id, HostsOf(certificate))
			if a.state.Revoked.Covers(certificate) {
				issued.Revoked = time.Now().UTC().Truncate(time.Second)
			}
			a.state.Issued = append(a.state.Issued, issued)
		}
	}
}

// Trust returns what the authority's CA file says.
func (a *Authority) Trust() (Trust, error) {
	trust := Trust{Revoked: Revocations{}}
	for _, s := range a.state.Signers {
		if err := trust.addAuthority(s.Certificate); err != nil {
			return trust, fmt.Errorf("%s is damaged: %w", AuthorityFile, err)
		}
		trust.Revoked = trust.Revoked.With(a.revokedBy(s))
	}
	for _, issuer := range a.state.Issuers {
		if err := trust.addAuthority(issuer); err != nil {
			return trust, fmt.Errorf("%s is damaged: %w", AuthorityFile, err)
		}
	}
	return trust, nil
}

// revokedBy is the content of one signer's list. The newest signer's also holds what belongs to none.
func (a *Authority) revokedBy(s signer) Revocations {
	revoked := Revocations{}
	if s.Number == a.state.Signers[len(a.state.Signers)-1].Number {
		maps.Copy(revoked, a.state.Revoked)
	}
	for _, issued := range a.state.Issued {
		if issued.CA == s.Number && !issued.Revoked.IsZero() {
			revoked[issued.Serial] = issued.Revoked.Unix()
		}
	}
	return revoked
}

// Save writes the records, and then the public files.
func (a *Authority) Save() error {
	private, err := json.MarshalIndent(a.state, "", "  ")
	if err != nil {
		return err
	}
	if err := atomicfile.Write(filepath.Join(a.dir, AuthorityFile), private, 0o600); err != nil {
		return err
	}
	return a.Publish()
}

// Publish writes the two public files, unless they are current.
func (a *Authority) Publish() error {
	trust, err := a.Trust()
	if err != nil {
		return err
	}
	if err := writeChanged(filepath.Join(a.dir, CertificatesFile), trust.CertificatesPEM()); err != nil {
		return err
	}
	// Signatures are random, so rewriting an unchanged list would make every copy of the file look stale.
	path := filepath.Join(a.dir, CAFile)
	if before, err := ReadCAFile(path); err == nil && before.Digest() == trust.Digest() {
		return nil
	}
	var public []byte
	for _, s := range a.state.Signers {
		list, err := a.revocationList(s)
		if err != nil {
			return err
		}
		public = slices.Concat(public, encodePEM(blockCertificate, s.Certificate), list)
	}
	return atomicfile.Write(path, append(public, Trust{Issuers: trust.Issuers}.CertificatesPEM()...), 0o644)
}

// revocationList returns the PEM list of what s has revoked, or nothing if that is empty.
func (a *Authority) revocationList(s signer) ([]byte, error) {
	var entries []x509.RevocationListEntry
	revoked := a.revokedBy(s)
	for _, text := range slices.Sorted(maps.Keys(revoked)) {
		if serial, ok := new(big.Int).SetString(text, 16); ok {
			entries = append(entries, x509.RevocationListEntry{SerialNumber: serial, RevocationTime: time.Unix(revoked[text], 0)})
		}
	}
	if len(entries) == 0 {
		return nil, nil
	}
	certificate, key, err := s.parse()
	if err != nil {
		return nil, err
	}
	der, err := x509.CreateRevocationList(rand.Reader, &x509.RevocationList{
		RevokedCertificateEntries: entries, Number: big.NewInt(int64(len(entries))),
		ThisUpdate: time.Now(), NextUpdate: certificate.NotAfter,
	}, certificate, key)
	return encodePEM(blockRevocations, der), err
}
