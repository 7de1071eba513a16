package pki

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"net"
	"slices"
	"strconv"
	"time"
)

// Request asks for a certificate.
type Request struct {
	Identity
	// Hosts are the DNS names and IP addresses of a node, for tools such as curl that check them.
	// A node's certificate always covers the loopback names too.
	Hosts    []string
	Lifetime time.Duration // zero means DefaultLifetime
	// Start and Tenure, unless zero, are those of the certificate which this one renews. Any revocation of the name then covers both.
	Start  time.Time
	Tenure Tenure
	// SameHolder says that the name may have had a holder of whom the authority knows nothing, and that this is the same.
	SameHolder bool
	// Consent is set if the key replaces another.
	Consent *Consent
}

func (r Request) template() (*x509.Certificate, error) {
	if err := CheckName(r.Name); err != nil {
		return nil, err
	}
	if r.Roles == 0 {
		return nil, errors.New("a certificate needs at least one role")
	}
	if r.Lifetime == 0 {
		r.Lifetime = DefaultLifetime
	}
	template := &x509.Certificate{
		Subject:     pkix.Name{CommonName: r.Name, OrganizationalUnit: r.Roles.Names()},
		NotAfter:    time.Now().Add(r.Lifetime),
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
	}
	if r.Tenure != 0 {
		template.Subject.SerialNumber = strconv.FormatInt(int64(r.Tenure), 10)
	}
	if r.Consent != nil {
		template.URIs = r.Consent.names()
	}
	if !r.Roles.Has(Server) {
		return template, nil
	}
	template.ExtKeyUsage = append(template.ExtKeyUsage, x509.ExtKeyUsageServerAuth)
	hosts := append([]string{"localhost", "127.0.0.1", "::1"}, r.Hosts...)
	slices.Sort(hosts)
	for _, host := range slices.Compact(hosts) {
		if ip := net.ParseIP(host); ip != nil {
			template.IPAddresses = append(template.IPAddresses, ip)
		} else {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	return template, nil
}

// certify makes a P-256 key, which every browser and RPC library accepts. A nil parent means self-signed.
func certify(template, parent *x509.Certificate, parentKey crypto.Signer) (*x509.Certificate, []byte, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, nil, err
	}
	if parent == nil {
		parent, parentKey = template, key
	}
	der, err := x509.CreateCertificate(rand.Reader, template, parent, key.Public(), parentKey)
	if err != nil {
		return nil, nil, err
	}
	certificate, err := x509.ParseCertificate(der)
	if err != nil {
		return nil, nil, err
	}
	keyDER, err := x509.MarshalPKCS8PrivateKey(key)
	return certificate, keyDER, err
}

// HostsOf lists the names and addresses that a certificate covers.
func HostsOf(certificate *x509.Certificate) []string {
	hosts := slices.Clone(certificate.DNSNames)
	for _, ip := range certificate.IPAddresses {
		hosts = append(hosts, ip.String())
	}
	return hosts
}
