package site

import (
	"cmp"
	"context"
	"crypto/sha256"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"tally/internal/api/gen/tallyv1"
	"tally/internal/credentials/enrol"
	"tally/internal/credentials/pki"
	"tally/internal/ops/operator"
	"tally/verify"
)

// Trust returns what the folder's CA file says.
func (s *Site) Trust() (pki.Trust, error) { return s.authority.Trust() }

// Learn takes over the logged revocations and issuing CAs. It fails if the folder has missed a rotation.
func (s *Site) Learn(logged pki.Trust) error { return s.authority.Learn(logged) }

// Publish logs the folder's CAs, revocations, names and newest keys, so that every node and client learns them, and
// takes over the revocations that were logged without this folder.
func (s *Site) Publish(ctx context.Context, cluster *operator.Operator) error {
	var keys enrol.Keys
	for _, issued := range s.authority.Latest() {
		keys.Claims = append(keys.Claims, s.claimOf(issued))
	}
	return s.publish(ctx, cluster, keys)
}

func (s *Site) claimOf(issued pki.Issued) enrol.Claim {
	return enrol.Claim{Name: issued.Name, Roles: issued.Roles, Hosts: issued.Hosts, Key: enrol.Key{
		Fingerprint: issued.Fingerprint, Serial: issued.Serial, Start: s.authority.StartOf(issued).Unix(), End: issued.Expires.Unix(), Tenure: issued.Tenure, Root: issued.CA,
	}}
}

// keysPerCall keeps a request under a node's limit.
const keysPerCall = 1000

func (s *Site) publish(ctx context.Context, cluster *operator.Operator, keys enrol.Keys) error {
	for ; len(keys.Claims) > keysPerCall; keys.Claims = keys.Claims[keysPerCall:] {
		if err := s.publishPart(ctx, cluster, enrol.Keys{Claims: keys.Claims[:keysPerCall], First: keys.First, More: true}); err != nil {
			return err
		}
	}
	return s.publishPart(ctx, cluster, keys)
}

func (s *Site) publishPart(ctx context.Context, cluster *operator.Operator, keys enrol.Keys) error {
	request, err := s.publication(keys)
	if err != nil {
		return err
	}
	var response *tallyv1.PublishResponse
	err = cluster.AskAVoter(ctx, func(voter operator.Registrar) (err error) {
		response, err = voter.Publish(ctx, request)
		return err
	})
	s.lead, s.rules = cluster.ClockLead(), cluster.Rules()
	s.informed = err == nil || errors.Is(err, operator.ErrCannotLog)
	if !s.informed {
		return err
	}
	if unfollowed := s.follow(cluster.Seats()); err != nil || unfollowed != nil {
		return cmp.Or(err, unfollowed)
	}
	if response.GetListing() {
		s.authority.NoteListing()
	}
	s.refused = append(s.refused, response.GetRefused()...)
	s.Absorb(response.GetRevoked())
	return s.Save()
}

func (s *Site) publication(keys enrol.Keys) (*tallyv1.PublishRequest, error) {
	trust, trustErr := s.authority.Trust()
	statement, stateErr := s.authority.State()
	encoded, encodeErr := json.Marshal(keys)
	signatures, signErr := s.authority.Sign(enrol.KeysPurpose, encoded)
	request := &tallyv1.PublishRequest{Authorities: statement.Trust, Signatures: statement.Signatures, Revoked: trust.Revoked, Keys: encoded, KeySignatures: signatures}
	for _, issued := range s.authority.Latest() {
		request.Names = append(request.Names, &tallyv1.Holder{Name: issued.Name, Roles: issued.Roles, StartMs: issued.Start.UnixMilli()})
	}
	for _, name := range s.authority.Former() {
		request.Names = append(request.Names, &tallyv1.Holder{Name: name})
	}
	return request, errors.Join(trustErr, stateErr, encodeErr, signErr)
}

// Refused are the names whose keys the log has revoked since Open in place of listing them, because they have other holders.
func (s *Site) Refused() []string { return s.refused }

// SignInvitation gives the root's consent to one. The folder must know the log's revocations.
func (s *Site) SignInvitation(id pki.Identity, token []byte) ([][]byte, error) {
	trust, err := s.authority.Trust()
	if err != nil {
		return nil, err
	}
	return s.authority.Sign(enrol.InvitationPurpose, enrol.Invitation(id, token, trust.Revoked.NextTenure(id.Name)))
}

// Absorb adds revocations that were made elsewhere, until Save in memory only.
func (s *Site) Absorb(revoked pki.Revocations) { s.authority.Absorb(revoked) }

// Save writes what the folder has learned, and gives every holder's folder the CA file.
func (s *Site) Save() error { return s.spreadCA(s.authority.Save()) }

// CheckClock refuses on a host whose clock is over a day ahead of every voter that answers.
func (s *Site) CheckClock(ctx context.Context, cluster *operator.Operator) error {
	_ = cluster.AskAVoter(ctx, func(operator.Registrar) error { return nil }) // with no answer there is nothing to compare
	s.lead = cluster.ClockLead()
	return s.checkClock()
}

// Holders returns what the log says of each name.
func Holders(ctx context.Context, cluster *operator.Operator) (listing *tallyv1.ListHoldersResponse, _ error) {
	err := cluster.AskAVoter(ctx, func(voter operator.Registrar) (err error) {
		listing, err = voter.ListHolders(ctx, new(tallyv1.ListHoldersRequest))
		return err
	})
	return listing, err
}

// ErrNameTaken marks a name that the log gives to somebody else.
var ErrNameTaken = errors.New("already has a credential")

// Claim fails if a name that the folder is about to issue is somebody else's, or acts for an owner who has left. A log that lists keys takes only the first
// of two that are issued at once. An earlier one would take both, so there the name is reserved.
func (s *Site) Claim(ctx context.Context, cluster *operator.Operator, h Holder) error {
	if s.Listing() {
		return s.checkFree(ctx, cluster, h)
	}
	host, _ := os.Hostname() // What cannot be read stays empty.
	path, _ := filepath.Abs(s.dir)
	reserver := fmt.Sprintf("%.8x", sha256.Sum256([]byte(host+"\x00"+path)))
	return cluster.AskAVoter(ctx, func(voter operator.Registrar) error {
		_, err := voter.Invite(ctx, &tallyv1.InviteRequest{Name: h.Name, Roles: h.Roles.Names(), Address: h.Address, SameHolder: h.SameHolder, Reserver: reserver})
		return err
	})
}

func (s *Site) checkFree(ctx context.Context, cluster *operator.Operator, h Holder) error {
	listing, err := Holders(ctx, cluster)
	for _, holder := range listing.GetHolders() {
		vacant := holder.GetState() == "revoked" || holder.GetState() == "lapsed"
		if holder.GetName() == h.Name && !vacant && (!h.SameHolder || !slices.Equal(holder.GetRoles(), h.Roles.Names())) {
			return fmt.Errorf("%s %w; choose another name, or revoke it first", h.Name, ErrNameTaken)
		}
	}
	if err != nil || h.SameHolder || !h.Roles.Has(pki.OfOwner) {
		return err
	}
	trust, err := s.authority.Trust()
	return cmp.Or(err, enrol.CheckOwner(h.Name, trust.Revoked, listing.GetHolders()))
}

// currentTrust returns the folder's, unless the log has later issuing CAs.
func (s *Site) currentTrust(ctx context.Context, cluster *operator.Operator) (pki.Trust, error) {
	trust, trustErr := s.authority.Trust()
	listing, err := Holders(ctx, cluster)
	if trust.Generation() < int(listing.GetGeneration()) {
		return trust, fmt.Errorf("%w: the log holds issuing CAs that it lacks; use its newest copy", pki.ErrOldCopy)
	}
	return trust, errors.Join(trustErr, err)
}

// maxGenerations of issuing CAs fill half of the one fact that holds them. The holder of an older one renews when it returns.
const maxGenerations = 12

// Delegate has the seated voters make a new generation of issuing CAs, publishes those beside the earlier
// ones, and waits until they issue. It returns the generation and the names of its voters.
func (s *Site) Delegate(ctx context.Context, cluster *operator.Operator) (generation int, voters []string, _ error) {
	cluster.AwaitRenewals(ctx)
	trust, err := s.currentTrust(ctx, cluster)
	if err != nil {
		return 0, nil, err
	}
	generation = trust.Generation() + 1
	issuers := trust.Recent(maxGenerations - 1)
	done, err := cluster.AskEveryVoter(ctx, func(voter operator.Registrar) error {
		made, err := voter.MakeIssuer(ctx, &tallyv1.MakeIssuerRequest{Generation: uint32(generation)})
		if err != nil {
			return err
		}
		issuer, err := x509.ParseCertificate(made.GetCertificate())
		if err == nil {
			issuers, voters = append(issuers, issuer), append(voters, issuer.Subject.CommonName)
		}
		return err
	})
	if done < verify.Seats-1 {
		return 0, nil, errors.Join(fmt.Errorf("%w from two voters, which it takes", operator.ErrUnreachable), err)
	}
	if err := s.spreadCA(s.authority.SetIssuers(issuers)); err != nil {
		return 0, nil, err
	}
	if err := s.Publish(ctx, cluster); err != nil {
		return 0, nil, err
	}
	return generation, voters, operator.Await(ctx, func() error { return awaitIssuing(ctx, cluster) })
}

func awaitIssuing(ctx context.Context, cluster *operator.Operator) error {
	return cluster.AskAVoter(ctx, func(voter operator.Registrar) error {
		listing, err := voter.ListHolders(ctx, new(tallyv1.ListHoldersRequest))
		if err == nil && !listing.GetIssuing() {
			return errors.New("the new issuing CAs are logged, and not yet proved")
		}
		return err
	})
}

// RevokeLost revokes a voter by the CA file, whether this folder issued its credential or it enrolled online.
func (s *Site) RevokeLost(name string) error {
	_, err := s.Revoke(name)
	if errors.Is(err, pki.ErrNoRecord) {
		return s.RevokeUnlisted(name)
	}
	return err
}

// RevokeUnlisted revokes a name or serial number that enrolled online, by the CA file.
func (s *Site) RevokeUnlisted(name string) error { return s.spreadCA(s.authority.RevokeUnlisted(name)) }
