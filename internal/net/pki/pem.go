package pki

import (
	"bytes"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/hex"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"os"
	"time"
)

const (
	blockCertificate = "CERTIFICATE"
	blockRevocations = "X509 CRL"
	blockKey         = "PRIVATE KEY"

	maxFileSize = 16 << 20
)

// ErrRevoked marks a certificate that is on its authority's revocation list.
var ErrRevoked = errors.New("revoked")

func readPEM(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }()
	data, err := io.ReadAll(io.LimitReader(file, maxFileSize+1))
	if err != nil {
		return nil, err
	}
	if len(data) > maxFileSize {
		return nil, fmt.Errorf("%s is larger than %d MiB, so it is no credential or CA file", path, maxFileSize>>20)
	}
	return bytes.TrimPrefix(data, []byte("\ufeff")), nil
}

func encodePEM(kind string, der []byte) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: der})
}

// roots is a parsed CA file.
type roots struct {
	pool        *x509.CertPool
	authorities []*x509.Certificate
	revoked     map[string]bool // by Serial
	digest      string
}

func parseRoots(data []byte) (*roots, error) {
	r := &roots{pool: x509.NewCertPool(), revoked: map[string]bool{}}
	digest := sha256.New()
	// pem.Decode skips a damaged block in silence, which here could drop a revocation list.
	blocks := bytes.Count(data, []byte("-----BEGIN"))
	for block, rest := pem.Decode(data); block != nil; block, rest = pem.Decode(rest) {
		if err := r.add(block); err != nil {
			return nil, err
		}
		digest.Write(block.Bytes)
		blocks--
	}
	if blocks != 0 {
		return nil, errors.New("a PEM block is damaged or cut short; copy the file again")
	}
	if len(r.authorities) == 0 {
		return nil, errors.New("it holds no PEM certificate; use the ca.pem that tally init wrote")
	}
	r.digest = hex.EncodeToString(digest.Sum(nil)[:6])
	return r, nil
}

func (r *roots) add(block *pem.Block) error {
	switch block.Type {
	case blockCertificate:
		authority, err := x509.ParseCertificate(block.Bytes)
		if err != nil {
			return err
		}
		if !authority.IsCA {
			return fmt.Errorf("the certificate of %q is not an authority's; use the ca.pem that tally init wrote", authority.Subject.CommonName)
		}
		r.pool.AddCert(authority)
		r.authorities = append(r.authorities, authority)
	case blockRevocations:
		list, err := x509.ParseRevocationList(block.Bytes)
		if err != nil {
			return err
		}
		for _, entry := range list.RevokedCertificateEntries {
			r.revoked[entry.SerialNumber.Text(16)] = true
		}
	default:
		return fmt.Errorf("it holds a %q block; a CA file holds only certificates and revocation lists", block.Type)
	}
	return nil
}

// Serial is the certificate's serial number as commands print and accept it.
func Serial(certificate *x509.Certificate) string { return certificate.SerialNumber.Text(16) }

func (r *roots) verify(certificate *x509.Certificate, now time.Time) (Identity, error) {
	id, err := IdentityOf(certificate)
	if err != nil {
		return Identity{}, err
	}
	switch {
	case r.revoked[Serial(certificate)]:
		return Identity{}, fmt.Errorf("the certificate of %s (serial %s) is %w", id.Name, Serial(certificate), ErrRevoked)
	case now.After(certificate.NotAfter):
		return Identity{}, fmt.Errorf("the certificate of %s expired on %s; renew it with: tally credentials renew %s",
			id.Name, certificate.NotAfter.UTC().Format(time.RFC3339), id.Name)
	}
	_, err = certificate.Verify(x509.VerifyOptions{Roots: r.pool, CurrentTime: now, KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageAny}})
	if errors.As(err, new(x509.UnknownAuthorityError)) {
		return Identity{}, fmt.Errorf("the certificate of %s comes from %q, but this side trusts %q: it belongs to another cluster, or a CA file is out of date",
			id.Name, describeIssuer(certificate), describeIssuer(r.authorities[len(r.authorities)-1]))
	}
	if err != nil {
		return Identity{}, fmt.Errorf("the certificate of %s: %w", id.Name, err)
	}
	return id, nil
}

func describeIssuer(certificate *x509.Certificate) string {
	for _, cluster := range certificate.Issuer.Organization {
		return certificate.Issuer.CommonName + " of cluster " + cluster
	}
	return certificate.Issuer.CommonName
}

func parseCredential(data []byte) (*tls.Certificate, error) {
	pair, err := tls.X509KeyPair(data, data)
	if err != nil {
		return nil, fmt.Errorf("it must hold a PEM certificate and its key, as tally credentials issue writes them: %w", err)
	}
	return &pair, nil
}
