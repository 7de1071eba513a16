// Package pki issues and checks the TLS certificates that say who is at each end of a link.
//
// A certificate carries a name and roles. It says nothing about the log: decision certificates are signed
// with other keys, so replacing or losing a TLS key never invalidates a receipt.
//
// A holder needs two PEM files. The credential file holds its key and certificate. The CA file holds every
// trusted authority and their revocation lists. Either may be replaced while in use; see [Credentials].
package pki

import (
	"context"
	"crypto/x509"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"tally/verify"
)

// Roles is a set of roles.
type Roles uint8

// The roles. No role implies another.
const (
	Voter   Roles = 1 << iota // may hold a seat and talk to voters
	Learner                   // copies the log and feeds other learners
	Client                    // submits, and reads its own accounts and commands
	Reader                    // reads everything
	Admin                     // changes membership and operates nodes
	Monitor                   // reads status and metrics, and nothing of the log
	Notary                    // records how far a voter has voted, and holds nothing of the log
	Viewer                    // reads what a client of its owner reads, and submits nothing

	// OfOwner is either role that acts for the owner in its name.
	OfOwner = Client | Viewer
	// Node is either kind of server that holds the log.
	Node = Voter | Learner
	// Server is whatever has an address and listens there.
	Server = Node | Notary
)

var roleNames = []string{"voter", "learner", "client", "reader", "admin", "monitor", "notary", "viewer"}

// ParseRoles turns role names into a set.
func ParseRoles(names ...string) (Roles, error) {
	var roles Roles
	for _, name := range names {
		bit := slices.Index(roleNames, name)
		if bit < 0 {
			return 0, fmt.Errorf("unknown role %q: the roles are %s", name, strings.Join(roleNames, ", "))
		}
		roles |= 1 << bit
	}
	return roles, nil
}

// Has reports whether r holds at least one of the wanted roles.
func (r Roles) Has(wanted Roles) bool { return r&wanted != 0 }

// Names lists the roles in a fixed order.
func (r Roles) Names() []string {
	names := []string{}
	for bit, name := range roleNames {
		if r.Has(1 << bit) {
			names = append(names, name)
		}
	}
	return names
}

func (r Roles) String() string { return strings.Join(r.Names(), ",") }

// Identity is what a certificate says about its holder.
type Identity struct {
	Name  string
	Roles Roles
}

func (id Identity) String() string { return fmt.Sprintf("%s (%s)", id.Name, id.Roles) }

// Require returns an error that names the missing role unless id holds one of the wanted roles.
func (id Identity) Require(wanted Roles) error {
	if id.Roles.Has(wanted) {
		return nil
	}
	return fmt.Errorf("%s may not do this: it takes the role %s", id, strings.Join(wanted.Names(), " or "))
}

// Names end up in file names, logs, terminals and metric labels, so they are plain.
var namePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._@-]*(\+[A-Za-z0-9._@-]+)?$`)

// CheckName refuses a name that a certificate cannot carry.
func CheckName(name string) error {
	if len(name) > 64 || !namePattern.MatchString(name) {
		return fmt.Errorf("invalid name %q: use 1 to 64 letters, digits and . _ @ -, starting with a letter or digit, and at most one + before a label", name)
	}
	return nil
}

// IdentityOf reads the name (common name) and roles (organizational units) of a certificate. It verifies nothing.
func IdentityOf(certificate *x509.Certificate) (Identity, error) {
	name := certificate.Subject.CommonName
	if err := CheckName(name); err != nil {
		return Identity{}, err
	}
	roles, err := ParseRoles(certificate.Subject.OrganizationalUnit...)
	if err != nil {
		return Identity{}, fmt.Errorf("certificate of %s: %w", name, err)
	}
	if roles == 0 {
		return Identity{}, fmt.Errorf("the certificate of %s carries no role", name)
	}
	return Identity{Name: name, Roles: roles}, nil
}

type identityKey struct{}

// WithIdentity marks ctx as acting for an authenticated caller.
func WithIdentity(ctx context.Context, id Identity) context.Context {
	return context.WithValue(ctx, identityKey{}, id)
}

type certificateKey struct{}

// WithCertificate adds the certificate that the caller has shown, so that it can be checked again later.
func WithCertificate(ctx context.Context, certificate *x509.Certificate) context.Context {
	return context.WithValue(ctx, certificateKey{}, certificate)
}

// CertificateFrom returns what WithCertificate was given, or nil for a call that came over no connection.
func CertificateFrom(ctx context.Context) *x509.Certificate {
	certificate, _ := ctx.Value(certificateKey{}).(*x509.Certificate)
	return certificate
}

// IdentityFrom returns the authenticated caller of a request. With none, it returns an identity with no role.
func IdentityFrom(ctx context.Context) Identity {
	id, _ := ctx.Value(identityKey{}).(Identity)
	return id
}

// SameOwner reports whether both act for one owner.
func (id Identity) SameOwner(other Identity) bool {
	return id.Roles.Has(OfOwner) && other.Roles.Has(OfOwner) && verify.Owner(id.Name) == verify.Owner(other.Name)
}
