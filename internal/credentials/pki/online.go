package pki

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/rand"
	"crypto/sha256"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"math/big"
	"slices"
	"time"

	"tally/internal/base/wire"
)

// An issuing CA is a key that one voter made and keeps, with which it certifies holders online. The root
// signs the list of them. Each list is one generation. A certificate of theirs counts only if the log lists
// its [Fingerprint], so whoever keeps or steals such a key can make no identity with it.

const issuerUnit = "Tally issuing CA %d"

// generationOf reads the generation in an issuing CA's name. It is zero for any other name.
func generationOf(name pkix.Name) (generation int) {
	if len(name.OrganizationalUnit) == 1 {
		_, _ = fmt.Sscanf(name.OrganizationalUnit[0], issuerUnit, &generation)
	}
	return generation
}

// Generation is that of the issuing CA which signed a certificate, or zero if the root did.
func Generation(certificate *x509.Certificate) int { return generationOf(certificate.Issuer) }

// Fingerprint is what the log lists of a certificate: the hash of the holder, its key, the serial number and the start.
// It leaves out the CA and the end, so a listed key can be certified again while the log is stopped.
func Fingerprint(certificate *x509.Certificate) []byte {
	id, _ := IdentityOf(certificate) // a certificate without one is refused before this matters
	return FingerprintOf(id, Serial(certificate), certificate.NotBefore.Unix(), certificate.RawSubjectPublicKeyInfo)
}

// FingerprintOf is Fingerprint from its parts. The key is in PKIX form.
func FingerprintOf(id Identity, serial string, start int64, key []byte) []byte {
	w := wire.Writer("tally holder 1")
	w.Text(id.String())
	w.Text(serial)
	w.U64(uint64(start))
	w.Bytes(key)
	hash := sha256.Sum256(w)
	return hash[:]
}

// Issuer is an issuing CA with its key.
type Issuer struct {
	Certificate *x509.Certificate
	key         crypto.Signer
}

// NewIssuer makes a voter's issuing CA, in the form of a credential file.
func (t Trust) NewIssuer(voter string, generation int) ([]byte, error) {
	certificate, key, err := certify(&x509.Certificate{
		Subject:   pkix.Name{CommonName: voter, OrganizationalUnit: []string{fmt.Sprintf(issuerUnit, generation)}, Organization: []string{t.Lineage()}},
		NotBefore: t.Revoked.StartFor(voter, time.Now()), NotAfter: time.Now().Add(authorityLifetime),
		KeyUsage: x509.KeyUsageCertSign, IsCA: true, BasicConstraintsValid: true, MaxPathLenZero: true,
	}, nil, nil)
	if err != nil {
		return nil, err
	}
	return credentialPEM(certificate.Raw, key), nil
}

// ParseIssuer reads what NewIssuer made.
func ParseIssuer(data []byte) (Issuer, error) {
	pair, err := parseCredential(data)
	if err != nil {
		return Issuer{}, err
	}
	return Issuer{pair.Leaf, pair.PrivateKey.(crypto.Signer)}, nil
}

// Certify issues a certificate for a key that its holder made. A nil serial number means a new one.
func (i Issuer) Certify(request Request, key crypto.PublicKey, serial *big.Int, start, end time.Time) (*x509.Certificate, error) {
	template, err := request.template()
	if err != nil {
		return nil, err
	}
	template.SerialNumber, template.NotBefore, template.NotAfter = serial, start, end
	der, err := x509.CreateCertificate(rand.Reader, template, i.Certificate, key, i.key)
	if err != nil {
		return nil, err
	}
	return x509.ParseCertificate(der)
}

// Generation is that of the newest issuing CAs, or zero if there are none.
func (t Trust) Generation() int {
	if len(t.Issuers) == 0 {
		return 0
	}
	return number(slices.MaxFunc(t.Issuers, byNumber))
}

// Recent returns the issuing CAs of the last few generations.
func (t Trust) Recent(generations int) []*x509.Certificate {
	oldest := t.Generation() - generations + 1
	return slices.DeleteFunc(slices.Clone(t.Issuers), func(issuer *x509.Certificate) bool { return number(issuer) < oldest })
}

// Finished returns the CAs that are left once a rotation is finished.
func (t Trust) Finished() Trust {
	return Trust{Authorities: []*x509.Certificate{slices.MaxFunc(t.Authorities, byNumber)}, Issuers: t.Recent(1)}
}

// IsNewest reports whether an issuing CA is of the newest generation.
func (t Trust) IsNewest(issuer *x509.Certificate) bool { return number(issuer) == t.Generation() }

// Issues reports whether an issuing CA is one from which new certificates should come.
func (t Trust) Issues(issuer *x509.Certificate) bool {
	return slices.ContainsFunc(t.Issuers, issuer.Equal) && t.IsNewest(issuer) && !t.Revoked.Covers(issuer)
}

// renewAhead is long before the alarm for a certificate that expires.
const renewAhead = 120 * 24 * time.Hour

// IsLasting reports whether renewals extend a certificate. One that was issued for less than the usual
// lifetime ends when its issuer said.
func IsLasting(start, end time.Time) bool { return end.After(LatestShortEnd(start)) }

// LatestShortEnd is the last end at which a certificate is not lasting. The slack is for the seconds that issuing takes.
func LatestShortEnd(start time.Time) time.Time {
	return IssuedAt(start).Add(DefaultLifetime - 10*time.Minute)
}

// Due reports whether a holder should ask for a renewal: the cluster issues online, and the certificate
// nears its end or comes from a CA that is on its way out.
func (t Trust) Due(certificate *x509.Certificate, now time.Time) bool {
	switch {
	case len(t.Issuers) == 0 || t.Revoked.Covers(certificate) || now.After(certificate.NotAfter):
		return false
	case IsLasting(certificate.NotBefore, certificate.NotAfter) && certificate.NotAfter.Sub(now) < renewAhead:
		return true
	case Generation(certificate) == 0:
		return !signedBy(certificate, slices.MaxFunc(t.Authorities, byNumber))
	}
	return Generation(certificate) <= t.Generation() && !slices.ContainsFunc(t.Issuers, func(issuer *x509.Certificate) bool {
		return signedBy(certificate, issuer) && t.Issues(issuer)
	})
}

// signedBy compares key ids and checks no signature.
func signedBy(certificate, authority *x509.Certificate) bool {
	return slices.Equal(certificate.AuthorityKeyId, authority.SubjectKeyId)
}

func digestOf(purpose string, message []byte) []byte {
	hash := sha256.Sum256(slices.Concat([]byte(purpose), []byte{0}, message))
	return hash[:]
}

func sign(key crypto.Signer, purpose string, message []byte) ([]byte, error) {
	return key.Sign(rand.Reader, digestOf(purpose, message), crypto.SHA256)
}

// Signed reports whether a certificate's key made a signature for a purpose.
func Signed(certificate *x509.Certificate, purpose string, message, signature []byte) bool {
	key, ok := certificate.PublicKey.(*ecdsa.PublicKey)
	return ok && ecdsa.VerifyASN1(key, digestOf(purpose, message), signature)
}

// Statement is trust as the root has signed it, with each of its keys.
type Statement struct {
	Trust      []byte   `json:"trust"`
	Signatures [][]byte `json:"signatures"`
}

const statementPurpose = "tally trust 1"

// Open returns what a statement says, if a root that t trusts has signed it.
func (t Trust) Open(s Statement) (stated Trust, err error) {
	if err = t.CheckRoot(statementPurpose, s.Trust, s.Signatures); err == nil {
		err = stated.UnmarshalJSON(s.Trust)
	}
	return stated, err
}

// CheckRoot fails unless a root that t trusts has made one of the signatures.
func (t Trust) CheckRoot(purpose string, message []byte, signatures [][]byte) error {
	for _, root := range t.Authorities {
		if slices.ContainsFunc(signatures, func(signature []byte) bool { return Signed(root, purpose, message, signature) }) {
			return nil
		}
	}
	return errors.New("no root CA that this node trusts has signed that; is it the authority.json of this cluster, and the newest?")
}

// State signs the authority's list of CAs.
func (a *Authority) State() (s Statement, err error) {
	trust, err := a.Trust()
	if err != nil {
		return s, err
	}
	trust.Revoked = nil // they need no root
	if s.Trust, err = trust.MarshalJSON(); err == nil {
		s.Signatures, err = a.Sign(statementPurpose, s.Trust)
	}
	return s, err
}

// Sign signs a message for a purpose, with each of the root's keys.
func (a *Authority) Sign(purpose string, message []byte) (signatures [][]byte, _ error) {
	for _, signer := range a.state.Signers {
		_, key, err := signer.parse()
		if err != nil {
			return nil, err
		}
		signature, err := sign(key, purpose, message)
		if err != nil {
			return nil, err
		}
		signatures = append(signatures, signature)
	}
	return signatures, nil
}

// SetIssuers replaces the list of issuing CAs.
func (a *Authority) SetIssuers(issuers []*x509.Certificate) error {
	a.state.Issuers = nil
	for _, issuer := range issuers {
		if !issuer.IsCA || generationOf(issuer.Subject) == 0 || lineage(issuer) != a.state.Cluster {
			return fmt.Errorf("the certificate of %q is no issuing CA of this cluster", issuer.Subject.CommonName)
		}
		a.state.Issuers = append(a.state.Issuers, issuer.Raw)
	}
	return a.Save()
}
