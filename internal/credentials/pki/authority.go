package pki

import (
	"crypto"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/json"
	"errors"
	"fmt"
	"math/big"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"time"

	"github.com/gofrs/flock"

	"tally/internal/base/atomicfile"
	"tally/verify"
)

// Files of an authority's folder.
const (
	// AuthorityFile holds the authority's keys and what it has issued. It stays with the operator.
	AuthorityFile = "authority.json"
	// CAFile is public, and goes to every node and client.
	CAFile = "ca.pem"
	// CertificatesFile is the CA file without its revocation lists, which Java's loaders refuse.
	CertificatesFile = "ca-certs.pem"
)

const (
	// DefaultLifetime is how long a certificate lasts unless the request says otherwise.
	DefaultLifetime = 365 * 24 * time.Hour

	authorityLifetime = 10 * DefaultLifetime
	authorityVersion  = 1
	// listingVersion is that of an authority whose cluster lists its keys. Earlier releases refuse it: the log would
	// list no key that they made, and their renewal of the voters would stop it.
	listingVersion = 2
	// Certificates start in the past so that a host with a slow clock accepts them.
	backdate = 24 * time.Hour
)

// ErrNoRecord marks a name or serial number that the authority has not issued.
var ErrNoRecord = errors.New("no certificate")

// Authority issues and revokes a cluster's certificates. Every change is saved before its method returns,
// and rewrites the CA file beside it. Its folder is locked until Close. It is not safe for concurrent use.
type Authority struct {
	dir   string
	lock  *flock.Flock
	state authorityState
}

type authorityState struct {
	Version int    `json:"version"`
	Cluster string `json:"cluster"`
	// Signers holds one key pair, or the old and the new during a rotation. The last one issues.
	Signers []signer `json:"signers"`
	Issued  []Issued `json:"issued"`
	// Former holds the names whose records went with a retired authority, and the owners that have only names with a label.
	Former []string `json:"former,omitempty"`
	// Revoked holds the revocations of whole names, and of certificates that Issued does not list.
	Revoked Revocations `json:"revoked,omitempty"`
	// Issuers are the certificates of the issuing CAs, whose keys are with the voters.
	Issuers [][]byte `json:"issuers,omitempty"`
}

type signer struct {
	Number      int    `json:"number"`
	Certificate []byte `json:"certificate"`
	Key         []byte `json:"key"`
}

// Issued is the authority's record of one certificate.
type Issued struct {
	Name    string    `json:"name"`
	Roles   []string  `json:"roles"`
	Hosts   []string  `json:"hosts,omitempty"`
	Serial  string    `json:"serial"`
	CA      int       `json:"ca"`
	Start   time.Time `json:"start,omitzero"`
	Expires time.Time `json:"expires"`
	Revoked time.Time `json:"revoked,omitzero"`
	// Fingerprint and Tenure are missing from the records of earlier releases.
	Fingerprint []byte `json:"fingerprint,omitempty"`
	Tenure      Tenure `json:"tenure,omitempty"`
}

func recordOf(certificate *x509.Certificate, id Identity, hosts []string) Issued {
	return Issued{
		Name: id.Name, Roles: id.Roles.Names(), Hosts: hosts, Serial: Serial(certificate), CA: RootOf(certificate),
		Start: certificate.NotBefore, Expires: certificate.NotAfter, Fingerprint: Fingerprint(certificate), Tenure: TenureOf(certificate),
	}
}

// CreateAuthority founds an authority in dir. The cluster id only labels it, for error messages.
func CreateAuthority(dir, cluster string) (*Authority, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	return withLock(dir, func(a *Authority) error {
		if _, err := os.Stat(filepath.Join(dir, AuthorityFile)); err == nil {
			return fmt.Errorf("%s already holds an authority", dir)
		}
		a.state = authorityState{Version: authorityVersion, Cluster: cluster}
		return a.addSigner(1)
	})
}

// OpenAuthority opens the authority in dir, waiting for any other command that has it open.
func OpenAuthority(dir string) (*Authority, error) {
	return withLock(dir, func(a *Authority) error {
		path := filepath.Join(dir, AuthorityFile)
		data, err := os.ReadFile(path)
		if err != nil {
			return fmt.Errorf("no authority here; name the folder that tally init made: %w", err)
		}
		if err := json.Unmarshal(data, &a.state); err != nil {
			return fmt.Errorf("%s is damaged: %w", path, err)
		}
		if a.state.Version != authorityVersion && !a.Listing() || len(a.state.Signers) == 0 {
			return fmt.Errorf("%s is not an authority of version %d or %d", path, authorityVersion, listingVersion)
		}
		return a.CatchUp(filepath.Join(dir, CAFile))
	})
}

// lockOf locks the folder itself. Windows can lock only a file.
func lockOf(dir string) *flock.Flock {
	if runtime.GOOS == "windows" {
		return flock.New(filepath.Join(dir, ".lock"))
	}
	return flock.New(dir, flock.SetFlag(os.O_RDONLY))
}

func withLock(dir string, load func(*Authority) error) (*Authority, error) {
	a := &Authority{dir: dir, lock: lockOf(dir)}
	if err := a.lock.Lock(); err != nil {
		return nil, fmt.Errorf("no authority here; name the folder that tally init made: %w", err)
	}
	if err := load(a); err != nil {
		a.Close()
		return nil, err
	}
	return a, nil
}

// Close unlocks the folder.
func (a *Authority) Close() { _ = a.lock.Close() }

// Issued lists the certificates of the authorities still trusted, oldest first.
func (a *Authority) Issued() []Issued { return slices.Clone(a.state.Issued) }

// Listing reports whether NoteListing has ever been called.
func (a *Authority) Listing() bool { return a.state.Version == listingVersion }

// NoteListing records that the cluster lists its keys. The next change saves that.
func (a *Authority) NoteListing() { a.state.Version = listingVersion }

// EverIssued reports whether a name has had a certificate, valid or not.
func (a *Authority) EverIssued(name string) bool {
	return slices.Contains(a.state.Former, name) || a.state.Revoked.NameWasRevoked(name) || slices.ContainsFunc(a.state.Issued, func(issued Issued) bool { return issued.Name == name })
}

// Former lists the names that have had a certificate, and of which the records hold no valid one.
func (a *Authority) Former() []string {
	names := slices.Clone(a.state.Former)
	for _, issued := range a.state.Issued {
		names = append(names, issued.Name)
	}
	valid := map[string]bool{}
	for _, issued := range a.Latest() {
		valid[issued.Name] = true
	}
	slices.Sort(names)
	return slices.DeleteFunc(slices.Compact(names), func(name string) bool { return valid[name] })
}

// StartOf is the start of a certificate, or the earliest that it can have if the second release kept none.
func (a *Authority) StartOf(issued Issued) time.Time {
	if root, _, err := a.state.Signers[0].parse(); err == nil && issued.Start.IsZero() {
		return root.NotBefore
	}
	return issued.Start
}

// Issue makes a key and a certificate, and writes both to the credential file at path.
func (a *Authority) Issue(request Request, path string) (Issued, error) {
	switch {
	case request.Tenure != 0:
	case request.SameHolder || a.EverIssued(request.Name):
		request.Tenure = a.state.Revoked.NextTenure(request.Name)
	default:
		request.Tenure = newTenure()
	}
	template, err := request.template()
	if err != nil {
		return Issued{}, err
	}
	issuer := a.state.Signers[len(a.state.Signers)-1]
	parent, parentKey, err := issuer.parse()
	if err != nil {
		return Issued{}, err
	}
	template.NotBefore = request.Start
	if request.Start.IsZero() {
		template.NotBefore = a.state.Revoked.StartFor(request.Name, time.Now())
	}
	// A start that a faster clock has caused takes nothing off the lifetime.
	template.NotAfter = template.NotAfter.Add(max(0, time.Until(IssuedAt(template.NotBefore))))
	if template.NotAfter.After(parent.NotAfter) {
		template.NotAfter = parent.NotAfter
	}
	certificate, key, err := certify(template, parent, parentKey)
	if err != nil {
		return Issued{}, err
	}
	issued := recordOf(certificate, request.Identity, request.Hosts)
	// The record comes first: a crash must not leave a certificate that cannot be revoked.
	return issued, atomicfile.WriteAfter(path, credentialPEM(certificate.Raw, key), 0o600, func() error {
		a.state.Issued = append(a.state.Issued, issued)
		if owner := verify.Owner(request.Name); !a.EverIssued(owner) {
			a.state.Former = append(a.state.Former, owner)
		}
		return a.Save()
	})
}

// Revoke revokes every certificate with this name, or the one with this serial number, and returns them.
// It takes effect on each node when the new CA file reaches it.
func (a *Authority) Revoke(nameOrSerial string) ([]Issued, error) {
	var revoked []Issued
	for i := range a.state.Issued {
		issued := &a.state.Issued[i]
		if issued.Name != nameOrSerial && issued.Serial != nameOrSerial {
			continue
		}
		if issued.Revoked.IsZero() {
			issued.Revoked = time.Now().UTC().Truncate(time.Second)
		}
		revoked = append(revoked, *issued)
	}
	if len(revoked) == 0 {
		return nil, fmt.Errorf("%w has the name or serial %q; see: tally credentials list", ErrNoRecord, nameOrSerial)
	}
	if revoked[0].Name == nameOrSerial {
		// This also reaches certificates of that name of which the records know nothing.
		a.state.Revoked = a.state.Revoked.RevokeName(nameOrSerial, time.Now())
	}
	return revoked, a.Save()
}

// RevokeUnlisted revokes a name or serial number of which the authority has no record, such as one that enrolled online.
// A text that could be either is revoked as both.
func (a *Authority) RevokeUnlisted(nameOrSerial string) error {
	if err := CheckName(nameOrSerial); err != nil {
		return err
	}
	a.state.Revoked = a.state.Revoked.RevokeName(nameOrSerial, time.Now())
	if serial, ok := new(big.Int).SetString(nameOrSerial, 16); ok && serial.BitLen() > 64 && serial.BitLen() <= 160 {
		a.state.Revoked.add(serial.Text(16), time.Now().Unix())
	}
	return a.Save()
}

// Latest returns the newest unrevoked certificate of each name, in the order the names first appeared.
func (a *Authority) Latest() []Issued {
	var latest []Issued
	position := map[string]int{}
	for _, issued := range a.state.Issued {
		if !issued.Revoked.IsZero() {
			continue
		}
		if i, seen := position[issued.Name]; seen {
			latest[i] = issued
			continue
		}
		position[issued.Name] = len(latest)
		latest = append(latest, issued)
	}
	return latest
}

func (a *Authority) addSigner(number int) error {
	certificate, key, err := certify(&x509.Certificate{
		Subject:   pkix.Name{CommonName: fmt.Sprintf(rootName, number), Organization: []string{a.state.Cluster}},
		NotBefore: time.Now().Add(-backdate), NotAfter: time.Now().Add(authorityLifetime),
		KeyUsage: x509.KeyUsageCertSign | x509.KeyUsageCRLSign,
		IsCA:     true, BasicConstraintsValid: true, MaxPathLenZero: true,
	}, nil, nil)
	if err != nil {
		return err
	}
	a.state.Signers = append(a.state.Signers, signer{Number: number, Certificate: certificate.Raw, Key: key})
	return a.Save()
}

func (s signer) parse() (*x509.Certificate, crypto.Signer, error) {
	certificate, err := x509.ParseCertificate(s.Certificate)
	if err != nil {
		return nil, nil, fmt.Errorf("%s is damaged: %w", AuthorityFile, err)
	}
	parsed, err := x509.ParsePKCS8PrivateKey(s.Key)
	key, ok := parsed.(crypto.Signer)
	if err != nil || !ok {
		return nil, nil, fmt.Errorf("%s is damaged: the key of CA %d cannot be read", AuthorityFile, s.Number)
	}
	return certificate, key, nil
}
