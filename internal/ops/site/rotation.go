package site

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"tally/internal/api/gen/tallyv1"
	"tally/internal/credentials/pki"
	"tally/internal/node/config"
	"tally/internal/ops/operator"
)

// BeginRotation makes a new authority key and has every folder trust both.
func (s *Site) BeginRotation() error {
	if err := s.checkClock(); err != nil {
		return err
	}
	return s.spreadCA(s.authority.BeginRotation())
}

// CheckFinish refuses while the folder's records show a holder who needs the old key.
func (s *Site) CheckFinish() error {
	if s.finishWasCutShort() {
		return nil
	}
	return s.authority.CheckFinish()
}

// finishWasCutShort reports that the records have retired a root which some CA file here still trusts.
func (s *Site) finishWasCutShort() bool {
	trust, err := s.authority.Trust()
	return err == nil && len(trust.Authorities) == 1 && slices.ContainsFunc(append(s.folders(), s.dir), func(folder string) bool {
		written, _ := pki.ReadCAFile(filepath.Join(folder, pki.CAFile)) // One that cannot be read trusts nobody.
		return slices.ContainsFunc(written.Authorities, trust.Retired)
	})
}

// FinishRotation has every folder trust only the new key.
func (s *Site) FinishRotation() error {
	finish := func() error { return s.authority.FinishRotation() }
	if s.finishWasCutShort() {
		finish = s.authority.Publish
	}
	if err := s.spreadCA(finish()); err != nil {
		return err
	}
	return s.dropRetired()
}

// dropRetired deletes the credentials of a retired root, so that nobody copies one over its holder's renewal.
func (s *Site) dropRetired() error {
	trust, err := s.authority.Trust()
	for _, folder := range s.folders() {
		path := filepath.Join(folder, config.CredentialFile)
		if certificate, unread := pki.ReadCertificate(path); unread == nil && trust.Retired(certificate) {
			err = errors.Join(err, os.Remove(path))
		}
	}
	return err
}

// awaitHalf leaves half of the time for the change itself.
func awaitHalf(ctx context.Context, check func(context.Context) error) error {
	deadline, _ := ctx.Deadline()
	waiting, cancel := context.WithTimeout(ctx, time.Until(deadline)/2)
	defer cancel()
	return operator.Await(waiting, func() error { return check(waiting) })
}

// AwaitCopies waits until no node that answers shows a certificate of the old root. Unless it is forced, every seated voter must answer.
func (s *Site) AwaitCopies(ctx context.Context, cluster *operator.Operator, force bool) error {
	trust, err := s.authority.Trust()
	if err != nil {
		return err
	}
	return awaitHalf(ctx, func(ctx context.Context) error {
		r, err := cluster.Reliance(ctx, trust.Finished())
		switch behind := slices.Concat(r.Seated, r.Others); {
		case len(behind) > 0:
			return fmt.Errorf("%w: %s; copy credential.pem to each", ErrInUse, listOf(behind))
		case len(r.Silent) > 0:
			err = fmt.Errorf("%w from the voters or notaries %s", operator.ErrUnreachable, listOf(r.Silent))
		}
		if force && ctx.Err() == nil { // a survey that was cut short shows nothing
			return nil
		}
		return err
	})
}

// ErrInUse marks a CA that cannot be retired yet.
var ErrInUse = errors.New("these nodes still use a certificate of the old CA")

func listOf(names []string) string {
	return strings.Join(slices.Compact(slices.Sorted(slices.Values(names))), ", ")
}

// BeginOnline makes a new root and new issuing CAs, from which every holder then renews by itself.
// If it is interrupted, it can be run again.
func (s *Site) BeginOnline(ctx context.Context, cluster *operator.Operator) error {
	trust, err := s.currentTrust(ctx, cluster)
	if err == nil {
		err = s.Publish(ctx, cluster) // this shows that the log moves, before any key is made
	}
	if err == nil && len(trust.Authorities) == 1 {
		err = s.BeginRotation()
	}
	if err == nil {
		_, _, err = s.Delegate(ctx, cluster)
	}
	return err
}

// Stray is a key that the log lists on the word of a root, and of which the operator's folder has no record.
type Stray struct {
	Name   string `json:"name"`
	Serial string `json:"serial"`

	node, published bool
}

// FinishOnline retires every CA but the newest root and the newest issuing CAs. It first waits for each node to renew, or if
// it is forced, for the seated voters that answer. A holder that is away renews when it returns.
// It revokes and returns the old root's strays, which a thief of that key may have made. The admin's own serial number is never among them.
func (s *Site) FinishOnline(ctx context.Context, cluster *operator.Operator, force bool, ownSerial string) ([]Stray, error) {
	trust, err := s.currentTrust(ctx, cluster)
	if err != nil {
		return nil, err
	}
	if !s.Listing() {
		// An old copy of the folder learns it so.
		if err := s.Publish(ctx, cluster); err != nil || !s.Listing() {
			return nil, cmp.Or(err, errors.New("only the log's list of keys shows whom this would lock out; first run: tally upgrade finish"))
		}
	}
	next, records := trust.Finished(), s.authority.Issued()
	if next.Digest() == (pki.Trust{Authorities: trust.Authorities, Issuers: trust.Issuers}).Digest() {
		return nil, s.Publish(ctx, cluster) // an earlier run may have got no further than the files
	}
	listing, enrolled, err := s.awaitRenewed(ctx, cluster, next, force)
	if err != nil {
		return nil, err
	}
	strays := straysOf(trust, records, listing)
	if len(trust.Authorities) > 1 {
		if err := errors.Join(s.authority.CheckFinish(enrolled...), s.checkStrays(strays, pki.RootOf(next.Authorities[0]), ownSerial)); err != nil {
			return nil, err
		}
		s.absorb(strays)
		err = s.authority.FinishRotation(enrolled...)
	}
	if err == nil {
		err = s.authority.SetIssuers(next.Issuers)
	}
	if err := s.spreadCA(err); err != nil {
		return nil, err
	}
	if err := errors.Join(s.dropRetired(), s.Publish(ctx, cluster)); err != nil {
		return strays, err
	}
	// Until that was logged, the old root could still have a key listed.
	listing, err = Holders(ctx, cluster)
	if late := straysOf(trust, records, listing); len(late) > 0 {
		s.absorb(late)
		return append(strays, late...), errors.Join(s.spreadCA(s.authority.Save()), s.Publish(ctx, cluster))
	}
	return strays, err
}

// checkStrays refuses to revoke a key that is needed, or that another copy of the folder has published, unless this one has replaced it.
func (s *Site) checkStrays(strays []Stray, newestRoot int, ownSerial string) error {
	var unknown []string
	for _, stray := range strays {
		if stray.node || stray.Serial == ownSerial {
			return fmt.Errorf("the log lists a key of %s that this folder did not issue; use the newest copy of the folder, or first run: tally credentials revoke %s", stray.Name, stray.Serial)
		}
		if stray.published && !s.hasFrom(newestRoot, stray.Name) {
			unknown = append(unknown, stray.Name)
		}
	}
	if len(unknown) > 0 {
		return fmt.Errorf("this folder has no record of the newest credentials of %s, who would be locked out; "+
			"use its newest copy, or revoke each, or give each a new one here: renew, or issue with --same-holder", listOf(unknown))
	}
	return nil
}

// hasFrom reports whether a name's newest certificate from this folder is from a root.
func (s *Site) hasFrom(root int, name string) bool {
	return slices.ContainsFunc(s.authority.Latest(), func(issued pki.Issued) bool { return issued.Name == name && issued.CA == root })
}

func (s *Site) absorb(strays []Stray) {
	for _, stray := range strays {
		s.authority.Absorb(pki.Revocations{stray.Serial: time.Now().Unix()})
	}
}

// straysOf finds those of the root that a rotation is to retire.
func straysOf(trust pki.Trust, records []pki.Issued, listing *tallyv1.ListHoldersResponse) (strays []Stray) {
	if len(trust.Authorities) < 2 {
		return nil
	}
	for _, holder := range listing.GetHolders() {
		roles, _ := pki.ParseRoles(holder.GetRoles()...)
		for _, key := range holder.GetKeys() {
			if int(key.GetRoot()) == pki.RootOf(trust.Authorities[0]) && !recorded(records, holder.GetName(), key) {
				strays = append(strays, Stray{holder.GetName(), key.GetSerial(), roles.Has(pki.Server), key.GetPublished()})
			}
		}
	}
	return strays
}

// recorded reports whether a listed key is that of one of the records.
func recorded(records []pki.Issued, name string, key *tallyv1.HolderKey) bool {
	return slices.ContainsFunc(records, func(issued pki.Issued) bool {
		return issued.Name == name && issued.Serial == key.GetSerial() && (issued.Fingerprint == nil || key.GetFingerprint() == nil || bytes.Equal(issued.Fingerprint, key.GetFingerprint()))
	})
}

func (s *Site) awaitRenewed(ctx context.Context, cluster *operator.Operator, next pki.Trust, force bool) (listing *tallyv1.ListHoldersResponse, enrolled []string, err error) {
	err = awaitHalf(ctx, func(ctx context.Context) error {
		// A node's certificate is in its row before the node shows it.
		r, err := cluster.Reliance(ctx, next)
		if err == nil {
			listing, err = Holders(ctx, cluster)
		}
		if err != nil {
			return err
		}
		var behind []string
		enrolled, behind = s.progress(listing, pki.RootOf(next.Authorities[0]))
		switch behind = slices.Concat(behind, r.Seated, r.Others); {
		case len(r.Unwritten) > 0 && (!force || len(r.Seated) > 0):
			return fmt.Errorf("these nodes cannot write their renewals, and would not start again: %s; make their credential.pem writable, or renew each here and deploy that file", listOf(r.Unwritten))
		case len(behind) > 0 && !force:
			return fmt.Errorf("these nodes have not renewed yet: %s; start them or revoke them, or add --force: one that has enrolled renews when it returns", listOf(behind))
		case len(r.Seated) > 0:
			return fmt.Errorf("%w: %s; the seats need them, and their logs say why they do not renew", ErrInUse, listOf(r.Seated))
		}
		return nil
	})
	return listing, enrolled, err
}

// progress returns the names whose newest key from this folder the log lists, and the nodes that still need a CA that is to be retired.
func (s *Site) progress(listing *tallyv1.ListHoldersResponse, newestRoot int) (enrolled, behind []string) {
	latest := s.authority.Latest()
	for _, holder := range listing.GetHolders() {
		roles, _ := pki.ParseRoles(holder.GetRoles()...)
		renewed := !s.authority.NeedsOldRoot(holder.GetName())
		if holder.GetState() == "enrolled" {
			current := holder.GetGeneration() == listing.GetGeneration()
			if slices.ContainsFunc(holder.GetKeys(), func(key *tallyv1.HolderKey) bool {
				return key.GetGeneration() > 0 && recorded(latest, holder.GetName(), key)
			}) {
				enrolled, renewed = append(enrolled, holder.GetName()), current
			} else { // with a certificate from the newest root it has no need to renew, and its row stays as it is
				renewed = renewed && (current || s.hasFrom(newestRoot, holder.GetName()))
			}
		}
		if roles.Has(pki.Server) && !renewed {
			behind = append(behind, holder.GetName())
		}
	}
	return enrolled, behind
}
