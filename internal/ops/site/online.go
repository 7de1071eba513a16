package site

import (
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"tally/internal/api/gen/tallyv1"
	"tally/internal/net/pki"
	"tally/internal/ops/operator"
	"tally/verify"
)

// Trust returns what the folder's CA file says.
func (s *Site) Trust() (pki.Trust, error) { return s.authority.Trust() }

// Publish logs the folder's CAs, revocations and names, so that every node and client learns them, and
// takes over the revocations that were logged without this folder.
func (s *Site) Publish(ctx context.Context, cluster *operator.Operator) error {
	trust, trustErr := s.authority.Trust()
	statement, stateErr := s.authority.State()
	if err := errors.Join(trustErr, stateErr); err != nil {
		return err
	}
	request := &tallyv1.PublishRequest{Authorities: statement.Trust, Signatures: statement.Signatures, Revoked: trust.Revoked}
	for _, issued := range s.authority.Latest() {
		request.Names = append(request.Names, &tallyv1.Holder{Name: issued.Name, Roles: issued.Roles, StartMs: issued.Start.UnixMilli()})
	}
	var response *tallyv1.PublishResponse
	err := cluster.AskAVoter(ctx, func(voter operator.Registrar) (err error) {
		response, err = voter.Publish(ctx, request)
		return err
	})
	if err != nil {
		return err
	}
	s.authority.Absorb(response.GetRevoked())
	return s.spreadCA(s.authority.Save())
}

// Holders returns what the log says of each name.
func Holders(ctx context.Context, cluster *operator.Operator) (listing *tallyv1.ListHoldersResponse, _ error) {
	err := cluster.AskAVoter(ctx, func(voter operator.Registrar) (err error) {
		listing, err = voter.ListHolders(ctx, new(tallyv1.ListHoldersRequest))
		return err
	})
	return listing, err
}

// Delegate has the seated voters make a new generation of issuing CAs, publishes those beside the earlier
// ones, and waits until they issue. It returns the generation and the names of its voters.
func (s *Site) Delegate(ctx context.Context, cluster *operator.Operator) (generation int, voters []string, _ error) {
	cluster.AwaitRenewals(ctx)
	trust, trustErr := s.authority.Trust()
	listing, err := Holders(ctx, cluster)
	if err = errors.Join(trustErr, err); err != nil {
		return 0, nil, err
	}
	generation = trust.Generation() + 1
	if trust.Generation() < int(listing.GetGeneration()) {
		return 0, nil, fmt.Errorf("%s is older than the log, which holds issuing CAs that it lacks; use its newest copy", pki.AuthorityFile)
	}
	issuers := trust.Issuers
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

// BeginOnline makes a new root and new issuing CAs, from which every holder then renews by itself.
// If it is interrupted, it can be run again.
func (s *Site) BeginOnline(ctx context.Context, cluster *operator.Operator) error {
	trust, err := s.authority.Trust()
	if err == nil {
		err = s.Publish(ctx, cluster) // this shows that the log moves, before any file changes
	}
	if err == nil && len(trust.Authorities) == 1 {
		err = s.BeginRotation()
	}
	if err == nil {
		_, _, err = s.Delegate(ctx, cluster)
	}
	return err
}

// FinishOnline retires every CA but the newest root and the newest issuing CAs. Unless it is forced, it
// first waits for each node that has enrolled to renew. A holder that is away renews when it returns.
func (s *Site) FinishOnline(ctx context.Context, cluster *operator.Operator, force bool) error {
	trust, err := s.authority.Trust()
	if err != nil {
		return err
	}
	newest := slices.DeleteFunc(slices.Clone(trust.Issuers), func(issuer *x509.Certificate) bool { return !trust.IsNewest(issuer) })
	if len(trust.Authorities) == 1 && len(newest) == len(trust.Issuers) {
		return s.Publish(ctx, cluster) // an earlier run may have got no further than the files
	}
	// Half of the time is for waiting, and the rest for the change itself.
	deadline, _ := ctx.Deadline()
	waiting, cancel := context.WithTimeout(ctx, time.Until(deadline)/2)
	defer cancel()
	var enrolled []string
	err = operator.Await(waiting, func() error {
		listing, err := Holders(waiting, cluster)
		if err != nil {
			return err
		}
		var behind []string
		enrolled, behind = s.progress(listing)
		if len(behind) > 0 && !force {
			return fmt.Errorf("these nodes have not renewed yet: %s; start them or revoke them, or add --force: one that has enrolled renews when it returns", strings.Join(behind, ", "))
		}
		return nil
	})
	if err == nil && len(trust.Authorities) > 1 {
		err = s.authority.FinishRotation(enrolled...)
	}
	if err == nil {
		err = s.authority.SetIssuers(newest)
	}
	if err := s.spreadCA(err); err != nil {
		return err
	}
	return s.Publish(ctx, cluster)
}

// progress returns the names whose keys the log lists, and the nodes that still need a CA that is to be retired.
func (s *Site) progress(listing *tallyv1.ListHoldersResponse) (enrolled, behind []string) {
	for _, holder := range listing.GetHolders() {
		roles, _ := pki.ParseRoles(holder.GetRoles()...)
		renewed := !s.authority.NeedsOldRoot(holder.GetName())
		if holder.GetState() == "enrolled" {
			enrolled, renewed = append(enrolled, holder.GetName()), holder.GetGeneration() == listing.GetGeneration()
		}
		if roles.Has(pki.Node) && !renewed {
			behind = append(behind, holder.GetName())
		}
	}
	return enrolled, behind
}

// RevokeLost revokes a voter by the CA file, whether this folder issued its credential or it enrolled online.
func (s *Site) RevokeLost(name string) error {
	_, err := s.Revoke(name)
	if errors.Is(err, pki.ErrNoRecord) {
		return s.RevokeUnlisted(name)
	}
	return err
}

// RevokeUnlisted revokes a name that enrolled online, by the CA file.
func (s *Site) RevokeUnlisted(name string) error { return s.spreadCA(s.authority.RevokeUnlisted(name)) }
