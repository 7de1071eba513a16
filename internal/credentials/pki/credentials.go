package pki

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"tally/internal/base/atomicfile"
)

// ReloadInterval is how long a replaced file can go unnoticed.
const ReloadInterval = time.Second

// Credentials is one holder's key, certificate and trust. It rereads its two files when it is used, at most
// once every ReloadInterval, so they rotate with no restart. A replacement that cannot be used is ignored,
// the last good files stay in force, and Status says why. An older CA file undoes nothing: what it lacks
// stays in force beside it. Nor does a key from before a voter's renewal, over which Keep writes the renewal again. It is safe for concurrent use.
type Credentials struct {
	credentialPath, caPath string
	identity               Identity

	mu                 sync.Mutex
	current            *material
	checked, refreshed time.Time
	problem            error

	listed atomic.Pointer[func(*x509.Certificate) bool]
	doubts atomic.Uint64 // see Doubt

	writing              sync.Mutex // orders the writing of files
	keptPath, keptDigest string
}

// material is one consistent reading of the two files.
type material struct {
	credentialPEM, caPEM []byte
	certificate          *tls.Certificate
	unwritten            bool  // the certificate is a renewal of the one in credentialPEM
	file                 Trust // what caPEM says
	digest               string
	logged               Trust
	stated               Trust // the file and the log together
	// passedOn are revocations that another holder has shown, and that neither the file nor the log has had yet.
	passedOn Revocations
	// judge holds all that was learned so far, from those and from earlier CA files.
	judge *judge
}

// with returns m with what is known, in all and from the log.
func (m *material) with(known, logged Trust) *material {
	next := *m
	next.logged, next.stated, next.judge = logged, m.file.Then(logged), newJudge(known)
	next.passedOn = m.passedOn.beyond(next.stated.Revoked)
	// Until the log has a say, the digest is the one that the previous release reports.
	if !logged.IsEmpty() {
		next.digest = next.stated.Digest()
	}
	return &next
}

// ErrOwnInvalid marks a holder's certificate that can be read, and has expired, is revoked, or has lost its CA.
var ErrOwnInvalid = errors.New("is not valid")

// Load reads a credential file and a CA file, and checks that the first is valid under the second.
func Load(credentialPath, caPath string) (*Credentials, error) {
	c := &Credentials{credentialPath: credentialPath, caPath: caPath, checked: time.Now()}
	c.keptPath = c.besideCA()
	var err error
	if c.current, err = c.read(); err != nil {
		return nil, err
	}
	if err := c.recall(); err != nil && !errors.Is(err, ErrKeptDamaged) {
		return nil, err
	}
	if c.identity, err = c.current.judge.verifyAtStart(c.current.certificate.Leaf); err != nil {
		return nil, fmt.Errorf("credential file %s %w: %w", credentialPath, ErrOwnInvalid, err)
	}
	return c, nil
}

func (c *Credentials) read() (*material, error) {
	var m material
	var err error
	if m.caPEM, err = readPEM(c.caPath); err != nil {
		return nil, fmt.Errorf("CA file: %w", err)
	}
	if m.credentialPEM, err = readPEM(c.credentialPath); err != nil {
		return nil, fmt.Errorf("credential file: %w", err)
	}
	var known, logged Trust
	if old := c.current; old != nil {
		if bytes.Equal(old.caPEM, m.caPEM) && bytes.Equal(old.credentialPEM, m.credentialPEM) {
			return old, nil
		}
		if c.identity.Roles.Has(Server) {
			if err := atomicfile.Settle(c.caPath, c.credentialPath); err != nil {
				return nil, err
			}
		}
		known, logged, m.passedOn = old.judge.Trust, old.logged, old.passedOn
	}
	if m.file, m.digest, err = parseCAFile(m.caPEM); err != nil {
		return nil, fmt.Errorf("CA file %s: %w", c.caPath, err)
	}
	if m.certificate, err = parseCredential(m.credentialPEM); err != nil {
		return nil, fmt.Errorf("credential file %s: %w", c.credentialPath, err)
	}
	if old := c.current; old != nil && (old.unwritten && bytes.Equal(old.credentialPEM, m.credentialPEM) || replaces(old.certificate.Leaf, m.certificate.Leaf)) {
		m.certificate, m.unwritten = old.certificate, true
	}
	// Revocations go by name and are never taken back, so another cluster's must not get in.
	own := issuerLineage(m.certificate.Leaf)
	if c.current != nil {
		own = known.Lineage()
	}
	if m.file.Lineage() != own {
		return nil, fmt.Errorf("CA file %s belongs to another cluster, %s, and the credential to %s", c.caPath, m.file.Lineage(), own)
	}
	return m.with(known.Then(m.file), logged), nil
}

// Reload rereads the files now, and returns what is wrong with them, if anything.
func (c *Credentials) Reload() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.reload()
	return c.problem
}

func (c *Credentials) reload() {
	c.checked = time.Now()
	next, err := c.read()
	c.problem = err
	if err != nil {
		return
	}
	id, err := next.judge.verifyOwn(next.certificate.Leaf)
	switch {
	case errors.Is(err, ErrRevoked):
		// The list that revokes this holder may revoke others too, so it must take effect. The key in use stays.
		revoking := *next // next may be the material in force, which others are reading
		revoking.certificate, revoking.credentialPEM, revoking.unwritten = c.current.certificate, c.current.credentialPEM, c.current.unwritten
		c.current, c.problem = &revoking, fmt.Errorf("credential file %s: %w", c.credentialPath, err)
	case err != nil:
		c.problem = err
	case id != c.identity:
		c.problem = fmt.Errorf("credential file %s now names %s, but the process runs as %s", c.credentialPath, id, c.identity)
	default:
		c.current = next
		if lack := next.stated.Then(Trust{Revoked: next.passedOn}).lacks(next.judge.Trust); lack != "" {
			c.problem = fmt.Errorf("CA file %s is older than one seen before, which stays in force: it %s", c.caPath, lack)
		}
	}
}

// Trust returns all that the holder has learned. The caller must not change it.
func (c *Credentials) Trust() Trust {
	m, _ := c.fresh()
	return m.judge.Trust
}

func (c *Credentials) fresh() (m *material, problem error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if time.Since(c.checked) >= ReloadInterval {
		c.reload()
	}
	return c.current, c.problem
}

// Identity returns the holder's name and roles. They never change.
func (c *Credentials) Identity() Identity { return c.identity }

// SetListing gives the credentials the function that says whether the log's list lets a certificate in.
// Until then only those that a root has signed get in.
func (c *Credentials) SetListing(listed func(*x509.Certificate) bool) { c.listed.Store(&listed) }

// Doubt has the open connections checked again, since the listing has turned against one of them.
// It is no method, since those are part of the client's public API.
func Doubt(c *Credentials) { c.doubts.Add(1) }

// Verify checks the certificate of a party that will act under its name and roles.
func (c *Credentials) Verify(certificate *x509.Certificate) (Identity, error) {
	return c.verify(certificate, true)
}

// VerifySource checks the certificate of a node whose answers will be verified. One that was issued online
// need not be listed, unless its issuer's voter is revoked: a client or a new learner has no log to look in.
func (c *Credentials) VerifySource(certificate *x509.Certificate) (Identity, error) {
	return c.verify(certificate, false)
}

func (c *Credentials) verify(certificate *x509.Certificate, mustBeListed bool) (Identity, error) {
	m, _ := c.fresh()
	authority, err := m.judge.verifyNow(certificate)
	if err != nil {
		return Identity{}, err
	}
	if (mustBeListed || Generation(certificate) > 0 && m.judge.Revoked.Covers(authority)) && !c.lists(certificate) {
		return Identity{}, Unlisted(certificate)
	}
	// Nodes look in their logs, and an admin must reach a restored node to see what it holds.
	if !c.identity.Roles.Has(Server|Admin) && m.judge.Revoked.WasReplaced(Fingerprint(certificate)) {
		return Identity{}, Unlisted(certificate)
	}
	return IdentityOf(certificate)
}

func (c *Credentials) lists(certificate *x509.Certificate) bool {
	if listed := c.listed.Load(); listed != nil {
		return (*listed)(certificate)
	}
	return Generation(certificate) == 0
}

// Unlisted is the refusal of a certificate whose key the log does not list.
func Unlisted(certificate *x509.Certificate) error {
	return fmt.Errorf("the log does not list this key of %s (serial %s): a renewal has replaced it, another holder has the name, it is false, or %w",
		certificate.Subject.CommonName, Serial(certificate), ErrUnknownHere)
}

// Status describes the files in force.
type Status struct {
	Serial      string
	Expires     time.Time // of the holder's certificate
	CAExpires   time.Time // of the authority that lasts longest
	CADigest    string    // equal on all holders of the same CA file
	TrustDigest string    // changes whenever the trust in force does
	Problem     error     // why the files on disk are not usable, or nil
	Revoked     error     // set if the trust in force revokes the certificate in use, whatever the files now hold
}

// Status describes the files in force.
func (c *Credentials) Status() Status {
	m, problem := c.fresh()
	status := Status{Serial: Serial(m.certificate.Leaf), Expires: m.certificate.Leaf.NotAfter, CADigest: m.digest, TrustDigest: m.judge.digest, Problem: problem}
	status.Revoked = m.judge.Revoked.Check(m.certificate.Leaf)
	if doubts := c.doubts.Load(); doubts > 0 {
		status.TrustDigest += fmt.Sprint("+", doubts)
	}
	for _, authority := range m.judge.Authorities {
		if authority.NotAfter.After(status.CAExpires) {
			status.CAExpires = authority.NotAfter
		}
	}
	return status
}

// ClientConfig returns settings for calling a node. Addresses change and prove nothing, so the server is
// accepted for its voter or learner role and not for its host name.
func (c *Credentials) ClientConfig(protocols ...string) *tls.Config {
	return c.dialing(c.config(protocols, Node, c.VerifySource))
}

// ReadConfig is ClientConfig for reads, which a branch serves too. That has a credential of the holder's own owner.
// The caller must check that it expects a branch at that address.
func (c *Credentials) ReadConfig(protocols ...string) *tls.Config {
	return c.dialing(c.config(protocols, Node|OfOwner, func(certificate *x509.Certificate) (Identity, error) {
		id, err := c.VerifySource(certificate)
		if err == nil && !id.Roles.Has(Node) && !id.SameOwner(c.identity) {
			err = fmt.Errorf("the server is %s, not a voter or learner, or a branch of %s", id, c.identity)
		}
		return id, err
	}))
}

// VoterConfig is ClientConfig for calling a voter whose word will be taken.
func (c *Credentials) VoterConfig(protocols ...string) *tls.Config {
	return c.dialing(c.config(protocols, Node, c.Verify))
}

// NotaryConfig is VoterConfig for calling a notary.
func (c *Credentials) NotaryConfig(protocols ...string) *tls.Config {
	return c.dialing(c.config(protocols, Notary, c.Verify))
}

// WebConfig is ClientConfig for HTTP, which notaries serve too.
func (c *Credentials) WebConfig(protocols ...string) *tls.Config {
	return c.dialing(c.config(protocols, Server, c.VerifySource))
}

// OpenConfig returns settings for serving callers that may have no certificate yet.
func (c *Credentials) OpenConfig(protocols ...string) *tls.Config {
	config := c.ServerConfig(protocols...)
	config.ClientAuth, config.VerifyConnection = tls.NoClientCert, nil
	return config
}

func (c *Credentials) dialing(config *tls.Config) *tls.Config {
	config.InsecureSkipVerify = true // VerifyConnection checks the chain against the current CA file
	config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return c.own(), nil }
	return config
}

// ServerConfig returns settings that admit only callers with a valid certificate, of any role.
func (c *Credentials) ServerConfig(protocols ...string) *tls.Config {
	config := c.config(protocols, ^Roles(0), c.Verify)
	config.ClientAuth = tls.RequireAnyClientCert // VerifyConnection checks the chain against the current CA file
	config.GetCertificate = func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return c.own(), nil }
	return config
}

func (c *Credentials) own() *tls.Certificate {
	m, _ := c.fresh()
	return m.certificate
}

func (c *Credentials) config(protocols []string, peerRoles Roles, verify func(*x509.Certificate) (Identity, error)) *tls.Config {
	return &tls.Config{
		MinVersion:                  tls.VersionTLS13,
		NextProtos:                  protocols,
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
		VerifyConnection: func(state tls.ConnectionState) error {
			if len(state.PeerCertificates) == 0 {
				return errors.New("the other side presented no certificate")
			}
			id, err := verify(state.PeerCertificates[0])
			if err == nil && !id.Roles.Has(peerRoles) {
				err = fmt.Errorf("the server is %s, not a %s", id, strings.Join(peerRoles.Names(), " or "))
				if id.Roles.Has(OfOwner) {
					err = fmt.Errorf("%w; a branch has only balances, histories and statements", err)
				}
			}
			return err
		},
	}
}
