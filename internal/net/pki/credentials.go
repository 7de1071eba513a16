package pki

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"sync"
	"time"
)

// ReloadInterval is how long a replaced file can go unnoticed.
const ReloadInterval = time.Second

// Credentials is one holder's key, certificate and trust. It rereads its two files when it is used, at most
// once every ReloadInterval, so they rotate with no restart. A replacement that cannot be used is ignored,
// the last good files stay in force, and Status says why. An older CA file undoes nothing: what it lacks
// stays in force beside it. It is safe for concurrent use.
type Credentials struct {
	credentialPath, caPath string
	identity               Identity

	mu      sync.Mutex
	current *material
	checked time.Time
	problem error
}

// material is one consistent reading of the two files.
type material struct {
	credentialPEM, caPEM []byte
	certificate          *tls.Certificate
	file                 Trust // what caPEM says
	digest               string
	// judge holds all that was learned so far, from this CA file and earlier ones.
	judge *judge
}

// Load reads a credential file and a CA file, and checks that the first is valid under the second.
func Load(credentialPath, caPath string) (*Credentials, error) {
	c := &Credentials{credentialPath: credentialPath, caPath: caPath, checked: time.Now()}
	var err error
	if c.current, err = c.read(); err != nil {
		return nil, err
	}
	if c.identity, err = c.current.judge.verify(c.current.certificate.Leaf, time.Now()); err != nil {
		return nil, fmt.Errorf("credential file %s: %w", credentialPath, err)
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
	var known Trust
	if old := c.current; old != nil {
		if bytes.Equal(old.caPEM, m.caPEM) && bytes.Equal(old.credentialPEM, m.credentialPEM) {
			return old, nil
		}
		known = old.judge.Trust
	}
	if m.file, m.digest, err = parseCAFile(m.caPEM); err != nil {
		return nil, fmt.Errorf("CA file %s: %w", c.caPath, err)
	}
	if m.certificate, err = parseCredential(m.credentialPEM); err != nil {
		return nil, fmt.Errorf("credential file %s: %w", c.credentialPath, err)
	}
	m.judge = newJudge(known.Then(m.file))
	return &m, nil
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
	if c.problem = err; err != nil {
		return
	}
	id, err := next.judge.verify(next.certificate.Leaf, c.checked)
	switch {
	case errors.Is(err, ErrRevoked):
		// The list that revokes this holder may revoke others too, so it must take effect.
		c.current, c.problem = next, err
	case err != nil:
		c.problem = err
	case id != c.identity:
		c.problem = fmt.Errorf("credential file %s now names %s, but the process runs as %s", c.credentialPath, id, c.identity)
	default:
		c.current = next
		if lack := next.file.lacks(next.judge.Trust); lack != "" {
			c.problem = fmt.Errorf("CA file %s is older than one seen before, which stays in force: it %s", c.caPath, lack)
		}
	}
}

// Trust returns all that the holder has learned. The caller must not change it.
func (c *Credentials) Trust() Trust {
	m, _ := c.fresh()
	return m.judge.Trust
}

// Recall puts back in force what an earlier process had learned.
func (c *Credentials) Recall(earlier Trust) {
	c.mu.Lock()
	defer c.mu.Unlock()
	next := *c.current
	next.judge = newJudge(earlier.Then(next.judge.Trust))
	c.current = &next
	c.reload()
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

// Verify checks another party's certificate against the trusted authorities and their revocation lists.
func (c *Credentials) Verify(certificate *x509.Certificate) (Identity, error) {
	m, _ := c.fresh()
	return m.judge.verify(certificate, time.Now())
}

// Status describes the files in force.
type Status struct {
	Serial      string
	Expires     time.Time // of the holder's certificate
	CAExpires   time.Time // of the authority that lasts longest
	CADigest    string    // equal on all holders of the same CA file
	TrustDigest string    // changes whenever the trust in force does
	Problem     error     // why the files on disk are not usable, or nil
}

// Status describes the files in force.
func (c *Credentials) Status() Status {
	m, problem := c.fresh()
	status := Status{Serial: Serial(m.certificate.Leaf), Expires: m.certificate.Leaf.NotAfter, CADigest: m.digest, TrustDigest: m.judge.digest, Problem: problem}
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
	config := c.config(protocols, Node)
	config.InsecureSkipVerify = true // VerifyConnection checks the chain against the current CA file
	config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return c.own(), nil }
	return config
}

// ServerConfig returns settings that admit only callers with a valid certificate, of any role.
func (c *Credentials) ServerConfig(protocols ...string) *tls.Config {
	config := c.config(protocols, ^Roles(0))
	config.ClientAuth = tls.RequireAnyClientCert // VerifyConnection checks the chain against the current CA file
	config.GetCertificate = func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return c.own(), nil }
	return config
}

func (c *Credentials) own() *tls.Certificate {
	m, _ := c.fresh()
	return m.certificate
}

func (c *Credentials) config(protocols []string, peerRoles Roles) *tls.Config {
	return &tls.Config{
		MinVersion:                  tls.VersionTLS13,
		NextProtos:                  protocols,
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
		VerifyConnection: func(state tls.ConnectionState) error {
			if len(state.PeerCertificates) == 0 {
				return errors.New("the other side presented no certificate")
			}
			id, err := c.Verify(state.PeerCertificates[0])
			if err == nil && !id.Roles.Has(peerRoles) {
				return fmt.Errorf("the server is %s, not a voter or learner", id)
			}
			return err
		},
	}
}
