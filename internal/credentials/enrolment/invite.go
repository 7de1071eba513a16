package enrolment

import (
	"bytes"
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"net"
	"slices"
	"time"

	"connectrpc.com/connect/v2"

	"tally/internal/api/gen/tallyv1"
	"tally/internal/credentials/enrol"
	"tally/internal/credentials/pki"
	"tally/internal/node/config"
	"tally/verify"
)

// Invite implements CredentialService.
func (s *Service) Invite(ctx context.Context, m *tallyv1.InviteRequest) (*tallyv1.InviteResponse, error) {
	response := new(tallyv1.InviteResponse)
	return response, s.asAdmin(ctx, func(ctx context.Context, asker string) error {
		if len(m.GetToken()) == 0 {
			return s.reserve(ctx, asker, m)
		}
		invited, roles, err := holderOf(m)
		if err != nil {
			return invalid(err)
		}
		if err := s.current(ctx); err != nil {
			return err
		}
		if len(s.credentials.Trust().Issuers) == 0 {
			return connect.NewError(connect.CodeFailedPrecondition, "the voters issue no certificates yet; run once: tally credentials delegate --dir FOLDER")
		}
		if own := pki.CertificateFrom(ctx); own != nil {
			invited.Inviter = &enrol.Inviter{Name: asker, Serial: pki.Serial(own), Start: own.NotBefore.Unix(), Tenure: pki.TenureOf(own)}
		}
		for _, seat := range s.Replica.Trust().History().Membership().Seats {
			response.Voters = append(response.Voters, seat.Address)
		}
		id := pki.Identity{Name: m.GetName(), Roles: roles}
		response.AlsoNamed = m.GetAlsoNamed()
		s.Logger.Info("asked to invite", "by", asker, "name", id.Name, "roles", roles.String())
		return s.change(ctx, asker, func(d *draft) error {
			if before, _ := d.holder(id.Name); slices.Equal(before.Roles, invited.Roles) && bytes.Equal(before.Token, invited.Token) {
				return nil // a resend
			}
			revoked := s.credentials.Trust().Revoked
			invited.Start, invited.Tenure = revoked.StartFor(id.Name, time.Now()).Unix(), revoked.NextTenure(id.Name)
			approved, err := s.checkInvitation(d, id, m)
			if err != nil {
				return err
			}
			if invited.Inviter != nil {
				invited.Inviter.Approved = approved
			}
			d.set(id.Name, invited)
			return nil
		})
	})
}

// reserve keeps a name for the copy of the operator's folder that is about to issue it. Until the log lists keys, nothing
// else stops a second copy. The command of an earlier release stops only at one code.
func (s *Service) reserve(ctx context.Context, asker string, m *tallyv1.InviteRequest) error {
	name := m.GetName()
	roles, err := pki.ParseRoles(m.GetRoles()...)
	if err = cmp.Or(err, config.CheckHolder(pki.Identity{Name: name, Roles: roles}, m.GetAddress())); err != nil {
		return invalid(err)
	}
	if err := s.current(ctx); err != nil {
		return err
	}
	wanted := enrol.Holder{Roles: roles.Names(), Address: m.GetAddress(), Reserver: fmt.Sprintf("%.32s", cmp.Or(m.GetReserver(), "unnamed"))}
	return s.change(ctx, asker, func(d *draft) error {
		switch before, taken := d.holder(name); {
		case d.facts.Listing():
			return connect.NewError(connect.CodeAlreadyExists, "the log lists no new key of an earlier release; issue with the tally command of this voter's")
		case slices.Equal(before.Roles, wanted.Roles) && (before.IsReserved() && before.Reserver == wanted.Reserver || m.GetSameHolder() && !before.IsInvited()):
		case taken && !before.IsInvited():
			return connect.Errorf(connect.CodeAlreadyExists, "%s already has a credential; choose another name, or revoke it first", name)
		case roles.Has(pki.OfOwner) && !m.GetSameHolder() && d.revoked.NameWasRevoked(name):
			return connect.NewError(connect.CodeAlreadyExists, enrol.UsedName(name).Error())
		default:
			d.set(name, wanted)
		}
		return nil
	})
}

// checkInvitation keeps an admin who lacks the root key from making its equal or a voter, and from reaching anybody's accounts.
// It reports whether the root has consented.
func (s *Service) checkInvitation(d *draft, id pki.Identity, m *tallyv1.InviteRequest) (approved bool, _ error) {
	trust := s.credentials.Trust()
	before, taken := d.holder(id.Name)
	used := trust.Revoked.NameWasRevoked(id.Name)
	if err := cmp.Or(enrol.CheckLabel(id.Name, d.facts.Listing()), enrol.CheckRoles(id, max(d.facts.Rules(), s.Keeper.Genesis.BirthRules()))); err != nil {
		return false, connect.NewError(connect.CodeFailedPrecondition, err.Error())
	}
	var wanted string
	switch {
	case taken && !before.IsInvited(), s.hasHeldASeat(id.Name):
		return false, connect.Errorf(connect.CodeAlreadyExists, "%s already has a credential, or has held a seat; choose another name, or revoke it first", id.Name)
	case used && id.Roles.Has(pki.OfOwner) && !m.GetSameHolder():
		return false, connect.NewError(connect.CodeAlreadyExists, enrol.UsedName(id.Name).Error())
	case id.Roles.Has(pki.OfOwner) && !m.GetSameHolder() && d.ownerHasLeft(id.Name):
		return false, connect.NewError(connect.CodeAlreadyExists, enrol.UsedName(verify.Owner(id.Name)).Error())
	case id.Roles.Has(pki.Admin | pki.Voter):
		wanted = "a new admin or voter"
	case used:
		wanted = "a name that was used before"
	case verify.Owner(id.Name) != id.Name: // Its owner may also come later.
		wanted = "a name with a +"
	default:
		return false, nil
	}
	if len(m.GetSignatures()) == 0 {
		return false, connect.Errorf(connect.CodeFailedPrecondition, "%s %v; give the operator's folder with --dir", wanted, enrol.ErrTakesRoot)
	}
	if err := trust.CheckRoot(enrol.InvitationPurpose, enrol.Invitation(id, m.GetToken(), d.revoked.NextTenure(id.Name)), m.GetSignatures()); err != nil {
		return false, connect.NewError(connect.CodeFailedPrecondition, err.Error())
	}
	return true, nil
}

func (s *Service) hasHeldASeat(name string) bool {
	return slices.ContainsFunc(s.Replica.Trust().History().Eras(), func(era verify.Era) bool {
		_, seated := era.Membership.SeatOf(name)
		return seated
	})
}

func holderOf(m *tallyv1.InviteRequest) (holder enrol.Holder, roles pki.Roles, err error) {
	if roles, err = pki.ParseRoles(m.GetRoles()...); err != nil {
		return holder, roles, err
	}
	if err := config.CheckHolder(pki.Identity{Name: m.GetName(), Roles: roles}, m.GetAddress()); err != nil {
		return holder, roles, err
	}
	holder = enrol.Holder{Roles: roles.Names(), Address: m.GetAddress()}
	const century = 100 * 365 * 24 * 3600 * 1000
	if len(m.GetToken()) != ed25519.PublicKeySize || m.GetValidMs() <= 0 || m.GetLifetimeMs() < 0 || max(m.GetValidMs(), m.GetLifetimeMs()) > century {
		return holder, roles, errors.New("an invitation needs a token of 32 bytes, and a validity and lifetime from now to a century")
	}
	holder.Token, holder.Lifetime = m.GetToken(), time.Duration(m.GetLifetimeMs())*time.Millisecond
	holder.TokenExpires = time.Now().Add(time.Duration(m.GetValidMs()) * time.Millisecond).Unix()
	if host, _, err := net.SplitHostPort(m.GetAddress()); err == nil {
		holder.Hosts = append([]string{host}, m.GetAlsoNamed()...)
	}
	return holder, roles, config.CheckAlsoNamed(roles, m.GetAlsoNamed())
}
