package site

import (
	"cmp"
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"slices"

	"tally/internal/api/gen/tallyv1"
	"tally/internal/net/pki"
	"tally/internal/ops/operator"
	"tally/verify"
)

// Trust returns what the folder's CA file says.
func (s *Site) Trust() (pki.Trust, error) { return s.authority.Trust() }

// Learn takes over the logged revocations and issuing CAs. It fails if the folder has missed a rotation.
func (s *Site) Learn(logged pki.Trust) error { return s.authority.Learn(logged) }

// Publish logs the folder's CAs, revocations and names, so that every node and client learns them, and
// takes over the revocations that were logged without this folder.
func (s *Site) Publish(ctx context.Context, cluster *operator.Operator) error {
	trust, trustErr := s.authority.Trust()
	statement, stateErr := s.authority.State()
	if err := errors.Join(trustErr, stateErr); err != nil {
		return err
	}
	request := &tallyv1.PublishRequest{Authorities: statement.Trust, Signatures: statement.Signatures, Revoked: trust.Revoked}
	records := map[string]int{}
	for _, issued := range s.authority.Issued() {
		records[issued.Name]++
	}
	for _, issued := range s.authority.Latest() {
		named := &tallyv1.Holder{Name: issued.Name, Roles: issued.Roles, StartMs: issued.Start.UnixMilli()}
		named.Keys = []*tallyv1.HolderKey{{Serial: issued.Serial, Root: uint32(issued.CA)}}
		if records[issued.Name] > 1 {
			named.Noted = named.GetKeys()
		}
		request.Names = append(request.Names, named)
	}
	for _, name := range s.authority.Former() {
		request.Names = append(request.Names, &tallyv1.Holder{Name: name})
	}
	var response *tallyv1.PublishResponse
	err := cluster.AskAVoter(ctx, func(voter operator.Registrar) (err error) {
		response, err = voter.Publish(ctx, request)
		return err
	})
	s.lead = cluster.ClockLead()
	s.informed = err == nil || errors.Is(err, operator.ErrCannotLog)
	if !s.informed {
		return err
	}
	if unfollowed := s.follow(cluster.Seats()); err != nil || unfollowed != nil {
		return cmp.Or(err, unfollowed)
	}
	s.Absorb(response.GetRevoked())
	return s.Save()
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

// CheckNames fails if the folder has issued a name that the log gives to a holder of other roles, as it can while the log is stopped.
func (s *Site) CheckNames(ctx context.Context, cluster *operator.Operator) error {
	listing, err := Holders(ctx, cluster)
	roles := map[string][]string{}
	for _, holder := range listing.GetHolders() {
		if holder.GetState() == "enrolled" || holder.GetState() == "invited" {
			roles[holder.GetName()] = holder.GetRoles()
		}
	}
	for _, issued := range s.authority.Latest() {
		if logged, taken := roles[issued.Name]; taken && !slices.Equal(logged, issued.Roles) {
			err = errors.Join(err, fmt.Errorf("the folder is published, but it has issued %s, which is the name of another holder (%s); "+
				"issue another name, and run: tally credentials revoke %s --dir %s", issued.Name, listOf(logged), issued.Serial, s.dir))
		}
	}
	return err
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
