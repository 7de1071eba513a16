// Package site makes and maintains the operator's folder of one cluster:
//
//	genesis.json     the trust anchor
//	authority.json   the TLS authority's keys; it never leaves the operator
//	ca.pem           the authorities and revocations that everyone must trust
//	ca-certs.pem     the authorities alone, for programs that cannot load revocation lists
//	nodes/NAME/      all that one voter, learner or notary needs; copy it to its host
//	users/NAME/      all that one user needs
//
// Every change to the authority is written through to the folders under nodes and users.
package site

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"time"

	"tally/internal/base/atomicfile"
	"tally/internal/credentials/enrol"
	"tally/internal/credentials/pki"
	"tally/internal/node/config"
	"tally/verify"
)

// Site is an open operator's folder. It is locked until Close.
type Site struct {
	dir       string
	authority *pki.Authority
	founding  []Holder          // of the new cluster that it is making, or nil
	informed  bool              // the log has just said whom it has revoked
	refused   []string          // see Refused
	lead      time.Duration     // of this host's clock over the voters', if they were asked
	rules     uint64            // in force, if the voters were asked
	located   map[string]string // nodes' present addresses, by the log or the operator
	alsoNamed []string          // see AlsoName
	seated    []string          // the addresses that the log lists
	suggested config.Connection // an admin's settings
}

// Holder describes a node or user to issue a credential to.
type Holder struct {
	pki.Identity
	Address  string        // a node's host:port; empty for a user
	Notary   string        // the host:port of a voter's notary, if it has one
	Lifetime time.Duration // zero means a year
	// AlsoNamed are further hosts for a node's certificate, such as a balancer's.
	AlsoNamed []string
	// SameHolder lets a client take a name that was revoked, with its accounts.
	SameHolder bool
}

// Open opens the folder that Init made.
func Open(dir string) (*Site, error) {
	authority, err := pki.OpenAuthority(dir)
	if err != nil {
		return nil, err
	}
	s := &Site{dir: dir, authority: authority}
	if err := s.catchUp(); err != nil {
		s.Close()
		return nil, err
	}
	return s, nil
}

// catchUp teaches the authority what the holders' folders know, in case its file is an older copy.
func (s *Site) catchUp() error {
	for _, folder := range s.folders() {
		if err := s.authority.CatchUp(filepath.Join(folder, pki.CAFile)); err != nil {
			return err
		}
		if certificate, err := pki.ReadCertificate(filepath.Join(folder, config.CredentialFile)); err == nil {
			s.authority.Recognize(certificate)
		}
	}
	return nil
}

// folders lists the holders' folders that are still here.
func (s *Site) folders() []string {
	return slices.Concat(subfolders(NodeDir(s.dir, "")), subfolders(UserDir(s.dir, "")))
}

// Close unlocks the folder.
func (s *Site) Close() { s.authority.Close() }

// NodeDir is the folder of a voter, learner or notary.
func NodeDir(dir, name string) string { return filepath.Join(dir, "nodes", name) }

// UserDir is the folder of a user.
func UserDir(dir, name string) string { return filepath.Join(dir, "users", name) }

// LoadUser loads the folder of a user.
func LoadUser(dir, name string) (config.Connection, config.Party, error) {
	settings, err := config.ReadConnection(UserDir(dir, name))
	if err != nil {
		return settings, config.Party{}, err
	}
	party, err := settings.Load()
	return settings, party, err
}

func (s *Site) folder(id pki.Identity) string {
	if id.Roles.Has(pki.Server) {
		return NodeDir(s.dir, id.Name)
	}
	return UserDir(s.dir, id.Name)
}

func (h Holder) check() error {
	if h.Lifetime < 0 {
		return errors.New("the lifetime must be positive")
	}
	if h.Notary != "" {
		if h.Roles != pki.Voter {
			return fmt.Errorf("%s: only a voter has a notary", h.Name)
		}
		if err := config.CheckNotary(h.Notary, h.Address); err != nil {
			return fmt.Errorf("the notary of %s: %w", h.Name, err)
		}
	}
	return config.CheckHolder(h.Identity, h.Address)
}

// checkClock refuses to date a certificate so late that the voters would not take it yet.
func (s *Site) checkClock() error {
	if now := time.Now(); now.Add(s.lead).After(pki.IssuedAt(now)) {
		return fmt.Errorf("this host's clock is %s ahead of the voters'; set the one that is wrong", s.lead.Round(time.Minute))
	}
	return nil
}

// Listing reports whether the cluster is known to list its keys. Every node then tells holders apart by their tenure.
func (s *Site) Listing() bool { return s.authority.Listing() || s.birthRules() >= verify.FifthRules }

func (s *Site) birthRules() uint64 {
	genesis, _ := config.ReadGenesis(filepath.Join(s.dir, config.GenesisFile)) // Issuing reports a file that is missing.
	return genesis.BirthRules()
}

// CheckIssue refuses a name that is in use, since it owns accounts and seats.
func (s *Site) CheckIssue(h Holder) error {
	if err := cmp.Or(h.check(), config.CheckAlsoNamed(h.Roles, h.AlsoNamed), s.checkClock(), enrol.CheckLabel(h.Name, s.Listing())); err != nil {
		return err
	}
	if err := enrol.CheckRoles(h.Identity, max(s.rules, s.birthRules())); err != nil {
		return err
	}
	if slices.ContainsFunc(s.authority.Latest(), func(issued pki.Issued) bool { return issued.Name == h.Name }) {
		return fmt.Errorf("%[1]s already has a credential; replace it with: tally credentials renew %[1]s (or revoke it first, to change its roles)", h.Name)
	}
	if h.Roles.Has(pki.OfOwner) && !h.SameHolder && s.authority.EverIssued(h.Name) {
		return enrol.UsedName(h.Name)
	}
	if owner := verify.Owner(h.Name); owner != h.Name && h.Roles.Has(pki.OfOwner) && !h.SameHolder && s.ownerHasLeft(owner) {
		return enrol.UsedName(owner)
	}
	return nil
}

// ownerHasLeft reports whether the folder knows of a revoked credential of an owner, and of no valid client's.
func (s *Site) ownerHasLeft(owner string) bool {
	isOwners := func(issued pki.Issued) bool { return verify.Owner(issued.Name) == owner }
	actsForIt := func(issued pki.Issued) bool {
		return isOwners(issued) && slices.Contains(issued.Roles, pki.Client.String())
	}
	valid := s.authority.Latest()
	isGone := func(issued pki.Issued) bool {
		return isOwners(issued) && !slices.ContainsFunc(valid, func(v pki.Issued) bool { return v.Name == issued.Name })
	}
	trust, err := s.authority.Trust()
	revoked := err != nil || trust.Revoked.NameWasRevoked(owner) && !trust.Revoked.OnlyUsed(owner)
	return (revoked || slices.ContainsFunc(s.authority.Issued(), isGone)) && !slices.ContainsFunc(valid, actsForIt)
}

// Issue makes the folder of a new node or user, and returns its path.
func (s *Site) Issue(h Holder) (string, error) {
	if err := s.CheckIssue(h); err != nil {
		return "", err
	}
	folder := s.folder(h.Identity)
	request := pki.Request{Identity: h.Identity, Lifetime: h.Lifetime, SameHolder: h.SameHolder}
	if host, _, err := net.SplitHostPort(h.Address); err == nil {
		request.Hosts = append([]string{host}, h.AlsoNamed...)
	}
	err := s.writeSettings(h, folder)
	if err == nil && h.Roles == pki.Notary {
		err = furnishNotary(folder)
	}
	if err == nil && h.Roles.Has(pki.Node) {
		err = s.editConnections(func(c *config.Connection) {
			if list := addressesIn(c, h.Roles); (h.Roles == pki.Voter || len(*list) < maxAddresses) && !slices.Contains(*list, h.Address) {
				*list = append(*list, h.Address)
			}
		})
	}
	if err != nil {
		return "", err
	}
	return folder, s.certify(request) // last, since all before it can be done again
}

func (s *Site) certify(request pki.Request) error {
	folder := s.folder(request.Identity)
	if err := s.copyCA(folder); err != nil {
		return err
	}
	// A folder's own genesis stays: moving a node to a successor cluster is the operator's explicit act.
	if _, err := os.Stat(filepath.Join(folder, config.GenesisFile)); err != nil {
		if err := s.copyInto(folder, config.GenesisFile); err != nil {
			return err
		}
	}
	_, err := s.authority.Issue(request, filepath.Join(folder, config.CredentialFile))
	return err
}

// copyCA gives a folder the current CA file, which it first writes anew in case the authority has caught up.
func (s *Site) copyCA(folder string) error {
	if err := s.authority.Publish(); err != nil {
		return err
	}
	return errors.Join(s.copyInto(folder, pki.CAFile), s.copyInto(folder, pki.CertificatesFile))
}

func (s *Site) copyInto(folder, name string) error {
	data, err := os.ReadFile(filepath.Join(s.dir, name))
	if err != nil {
		return err
	}
	path := filepath.Join(folder, name)
	if old, _ := os.ReadFile(path); bytes.Equal(old, data) {
		return nil
	}
	return atomicfile.Write(path, data, 0o644)
}

// Issued lists the certificates of the authorities still trusted, oldest first.
func (s *Site) Issued() []pki.Issued { return s.authority.Issued() }

// Revoke revokes every certificate of a name, or the one with a serial number.
func (s *Site) Revoke(nameOrSerial string) ([]pki.Issued, error) {
	revoked, err := s.authority.Revoke(nameOrSerial)
	if err := s.spreadCA(err); err != nil {
		return nil, err
	}
	name := revoked[0].Name
	node, err := config.ReadNode(NodeDir(s.dir, name))
	if err != nil || slices.ContainsFunc(s.authority.Latest(), func(issued pki.Issued) bool { return s.addressOf(issued.Name) == node.Address }) {
		return revoked, nil // it is no node, or a node with a credential still has its address
	}
	return revoked, s.editConnections(func(c *config.Connection) {
		gone := func(address string) bool { return address == node.Address }
		c.Voters, c.Learners = slices.DeleteFunc(c.Voters, gone), slices.DeleteFunc(c.Learners, gone)
	})
}

// spreadCA copies the CA file into every holder's folder, unless the change to it failed.
func (s *Site) spreadCA(err error) error {
	if err != nil {
		return err
	}
	for _, folder := range s.folders() {
		err = errors.Join(err, s.copyCA(folder))
	}
	return err
}
