package site

import (
	"context"
	"errors"
	"fmt"
	"time"

	"tally/internal/credentials/enrol"
	"tally/internal/credentials/pki"
	"tally/internal/node/config"
	"tally/internal/ops/operator"
)

// maxTelling bounds a change's way to the log where the files alone are enough, so that a stopped cluster costs little.
const maxTelling = 20 * time.Second

// AdminCall is work on a cluster under an admin's credential.
type AdminCall func(ctx context.Context, admin config.Party, cluster *operator.Operator) error

// Session is an open folder with a way to its cluster. It keeps the two in step, and does without the cluster where it can.
type Session struct {
	*Site
	// AsAdmin connects to the folder's cluster, and runs a call within a timeout.
	AsAdmin func(context.Context, AdminCall) error
	// OnRefused is told of each name whose key the log has revoked, because the name has another holder.
	OnRefused func(name string)
}

// CheckLineage fails unless credentials are of the folder's cluster.
func (s *Site) CheckLineage(credentials *pki.Credentials) error {
	if trust, err := s.Trust(); err != nil || trust.Lineage() != credentials.Trust().Lineage() {
		return errors.Join(err, errors.New("the connection settings are not of the cluster"))
	}
	return nil
}

// Delegated reports whether the voters issue certificates too.
func (s *Site) Delegated() bool {
	trust, _ := s.Trust() // Opening the folder has read it.
	return len(trust.Issuers) > 0
}

// Online runs use once the folder has learned what the log says, since the folder may be an old copy.
func (s Session) Online(ctx context.Context, use func(context.Context, *operator.Operator) error) error {
	return s.AsAdmin(ctx, func(ctx context.Context, admin config.Party, cluster *operator.Operator) error {
		// A rotation waits for this admin too. If the refresh fails, so does what follows, with its reason.
		admin.Keeper.RefreshBriefly()
		if err := s.Learn(admin.Credentials.Logged()); err != nil {
			return err
		}
		known := len(s.Refused())
		err := use(ctx, cluster)
		for _, name := range s.Refused()[known:] {
			s.OnRefused(name)
		}
		return err
	})
}

// Tell logs the folder's changes, and takes over the log's, if that can be done soon.
func (s Session) Tell(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, maxTelling)
	defer cancel()
	return s.Online(ctx, s.Publish)
}

// Issuance is the outcome of issuing a credential.
type Issuance struct {
	// Folder holds the credential.
	Folder string
	// Untold says why the log does not list the key, or is nil.
	Untold error
}

// IssueAndList asks the log first, since the folder may be an old copy, and has it list the key afterwards.
func (s Session) IssueAndList(ctx context.Context, holder Holder) (Issuance, error) {
	if err := config.CheckHolder(holder.Identity, holder.Address); err != nil {
		return Issuance{}, err
	}
	untold := s.Tell(ctx)
	if errors.Is(untold, pki.ErrOldCopy) {
		return Issuance{}, untold
	}
	if err := s.CheckIssue(holder); err != nil {
		return Issuance{}, err
	}
	if untold == nil {
		untold = s.AsAdmin(ctx, func(ctx context.Context, _ config.Party, cluster *operator.Operator) error {
			return s.Claim(ctx, cluster, holder)
		})
	}
	switch {
	case errors.Is(untold, ErrNameTaken), errors.Is(untold, operator.ErrNameTaken), errors.Is(untold, enrol.ErrUsedName):
		return Issuance{}, untold
	case untold == nil, errors.Is(untold, operator.ErrCannotLog), holder.SameHolder, !holder.Roles.Has(pki.OfOwner):
	case s.Delegated(), !s.Listing():
		return Issuance{}, fmt.Errorf("the log cannot be asked whether a client named %s has enrolled, whose accounts this one would own; "+
			"try again once it runs, or add --same-holder: %w", holder.Name, untold)
	}
	folder, err := s.Issue(holder)
	if err != nil {
		return Issuance{}, err
	}
	if untold == nil {
		untold = s.Tell(ctx)
	}
	if last := s.Issued()[len(s.Issued())-1]; !last.Revoked.IsZero() {
		return Issuance{}, enrol.UsedName(holder.Name)
	}
	return Issuance{folder, untold}, nil
}
