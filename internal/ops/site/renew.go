package site

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"slices"
	"time"

	"tally/internal/credentials/pki"
	"tally/internal/node/config"
)

// Renew gives the named holders, or all if none is named, a new key and certificate. It returns their folders.
// The earlier key of each ends once the new one is in use.
func (s *Site) Renew(lifetime time.Duration, names ...string) ([]string, error) {
	latest := s.authority.Latest()
	for _, name := range names {
		if !slices.ContainsFunc(latest, func(issued pki.Issued) bool { return issued.Name == name }) {
			return nil, fmt.Errorf("%q has no credential to renew; see: tally credentials list", name)
		}
	}
	var requests []pki.Request
	for _, issued := range latest {
		if len(names) > 0 && !slices.Contains(names, issued.Name) {
			continue
		}
		if s.mustBeLogged(issued) {
			if len(names) == 0 {
				continue
			}
			return nil, fmt.Errorf("a user's new key must be logged, or a rotation could lock it out; renew %s once the log can be asked", issued.Name)
		}
		request, err := s.renewalOf(issued, cmp.Or(lifetime, pki.DefaultLifetime))
		if err != nil {
			return nil, err
		}
		requests = append(requests, request)
	}
	if len(requests) == 0 {
		return nil, errors.New("this folder has no credential to renew")
	}
	var folders []string
	for _, request := range requests {
		if err := s.certify(request); err != nil {
			return folders, err
		}
		folders = append(folders, s.folder(request.Identity))
	}
	return folders, s.dropRetired()
}

// mustBeLogged holds for a user who could renew online. Nodes and admins may be what the log is waiting for.
func (s *Site) mustBeLogged(issued pki.Issued) bool {
	roles, _ := pki.ParseRoles(issued.Roles...)
	trust, _ := s.authority.Trust() // Opening the folder has read both.
	return !s.informed && len(trust.Issuers) > 0 && !roles.Has(pki.Server|pki.Admin)
}

// renewalOf keeps the tenure, and for earlier releases the start, so that the renewal outranks no revocation of which this folder has not heard.
func (s *Site) renewalOf(issued pki.Issued, lifetime time.Duration) (pki.Request, error) {
	roles, err := pki.ParseRoles(issued.Roles...)
	request := pki.Request{Identity: pki.Identity{Name: issued.Name, Roles: roles}, Hosts: issued.Hosts, Lifetime: lifetime, Start: s.authority.StartOf(issued), Tenure: issued.Tenure.Renewed()}
	err = cmp.Or(err, config.CheckAlsoNamed(roles, s.alsoNamed))
	hosts := slices.Clone(s.alsoNamed)
	for _, address := range []string{s.located[issued.Name], s.addressOf(issued.Name)} {
		if host, _, err := net.SplitHostPort(address); err == nil {
			hosts = append(hosts, host)
		}
	}
	for _, host := range hosts {
		if !slices.Contains(request.Hosts, host) {
			request.Hosts = append(slices.Clone(request.Hosts), host)
		}
	}
	// From its old start, a short certificate would pass for one that renews itself.
	if lifetime < pki.DefaultLifetime && pki.IsLasting(request.Start, time.Now().Add(lifetime)) {
		if !s.informed && (!s.Listing() || issued.Tenure.IsDated()) {
			return request, fmt.Errorf("a short renewal of %s could undo a revocation, and the log cannot be asked; leave out --lifetime, or try again once it runs", issued.Name)
		}
		request.Start = time.Time{}
	}
	// A clock that was ahead has dated it, and a renewal from that start would be of no use yet.
	if request.Start.After(time.Now()) {
		if !s.informed && (!s.Listing() || issued.Tenure.IsDated()) {
			return request, fmt.Errorf("the certificate of %s starts in the future; check this host's clock, and try again once the log can be asked", issued.Name)
		}
		request.Start = time.Time{}
	}
	if request.Start.IsZero() && request.Tenure.IsDated() { // The log has just heard of the old key, and has not refused it.
		request.Tenure = 0
	}
	return request, cmp.Or(err, s.checkClock())
}

// Locate has the renewal of a node's certificate name the host of an address too.
func (s *Site) Locate(name, address string) {
	if s.located == nil {
		s.located = map[string]string{}
	}
	s.located[name] = address
}

// AlsoName has the certificates that Renew makes name some hosts too.
func (s *Site) AlsoName(hosts []string) { s.alsoNamed = hosts }
