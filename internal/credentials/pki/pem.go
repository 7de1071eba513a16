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
	"hash"
	"io"
	"os"
	"slices"
	"strings"
)

const (
	blockCertificate = "CERTIFICATE"
	blockRevocations = "X509 CRL"
	blockKey         = "PRIVATE KEY"

	maxFileSize = 16 << 20
)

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

// ReadCAFile reads the authorities and revocations of a CA file.
func ReadCAFile(path string) (Trust, error) {
	data, err := readPEM(path)
	if err != nil {
		return Trust{}, err
	}
	trust, _, err := parseCAFile(data)
	return trust, err
}

// parseCAFile also returns a digest of the file's blocks, which line endings do not change.
func parseCAFile(data []byte) (trust Trust, digest string, err error) {
	trust.Revoked = Revocations{}
	hash := sha256.New()
	var lists []*x509.RevocationList
	// pem.Decode skips a damaged block in silence, which here could drop a revocation list.
	blocks := bytes.Count(data, []byte("-----BEGIN"))
	for block, rest := pem.Decode(data); block != nil; block, rest = pem.Decode(rest) {
		if err := trust.addBlock(block, &lists); err != nil {
			return Trust{}, "", err
		}
		hash.Write(block.Bytes)
		blocks--
	}
	if blocks != 0 {
		return Trust{}, "", errors.New("a PEM block is damaged or cut short; copy the file again")
	}
	if len(trust.Authorities) == 0 {
		return Trust{}, "", errors.New("it holds no PEM certificate; use the ca.pem that tally init wrote")
	}
	if err := trust.checkWhole(lists); err != nil {
		return Trust{}, "", err
	}
	return trust, shortDigest(hash), nil
}

// checkWhole refuses a file that mixes clusters, or has a list that its CA did not sign. The list of a retired CA outlasts it.
func (t Trust) checkWhole(lists []*x509.RevocationList) error {
	mixed := slices.ContainsFunc(t.all(), func(authority *x509.Certificate) bool { return lineage(authority) != t.Lineage() })
	for _, list := range lists {
		mixed = mixed || strings.Join(list.Issuer.Organization, ",") != t.Lineage()
		for _, root := range t.Authorities {
			if bytes.Equal(root.SubjectKeyId, list.AuthorityKeyId) && list.CheckSignatureFrom(root) != nil {
				return errors.New("a revocation list is damaged, since its CA has not signed it; copy the file again")
			}
		}
	}
	if mixed {
		return errors.New("a part of it belongs to another cluster")
	}
	return nil
}

func shortDigest(h hash.Hash) string { return hex.EncodeToString(h.Sum(nil)[:6]) }

func (t *Trust) addBlock(block *pem.Block, lists *[]*x509.RevocationList) error {
	switch block.Type {
	case blockCertificate:
		return t.addAuthority(block.Bytes)
	case blockRevocations:
		list, err := x509.ParseRevocationList(block.Bytes)
		if err != nil {
			return err
		}
		*lists = append(*lists, list)
		t.Revoked.addList(list)
		return nil
	}
	return fmt.Errorf("it holds a %q block; a CA file holds only certificates and revocation lists", block.Type)
}

// CertificatesPEM returns the authorities without their revocation lists.
func (t Trust) CertificatesPEM() (data []byte) {
	for _, authority := range t.all() {
		data = append(data, encodePEM(blockCertificate, authority.Raw)...)
	}
	return data
}

// ReadCertificate returns the certificate of a credential file. It verifies nothing.
func ReadCertificate(path string) (*x509.Certificate, error) {
	data, err := readPEM(path)
	if err != nil {
		return nil, err
	}
	pair, err := parseCredential(data)
	if err != nil {
		return nil, err
	}
	return pair.Leaf, nil
}

func parseCredential(data []byte) (*tls.Certificate, error) {
	pair, err := tls.X509KeyPair(data, data)
	if err != nil {
		return nil, fmt.Errorf("it must hold a PEM certificate and its key, as tally credentials issue writes them: %w", err)
	}
	return &pair, nil
}
