package enrolment

import (
	"context"
	"errors"
	"fmt"
	"time"

	"connectrpc.com/connect/v2"

	"tally/internal/api/gen/tallyv1"
	"tally/internal/credentials/enrol"
	"tally/internal/credentials/pki"
	"tally/internal/replica"
	"tally/internal/state"
	"tally/verify"
)

var errNoSeat = errors.New("this node holds no seat; ask a voter")

func (s *Service) holdsASeat() bool {
	_, seated := s.Replica.Trust().History().Membership().SeatOf(s.credentials.Identity().Name)
	return seated && s.Amend != nil
}

// asAdmin checks the caller, and gives the errors of do their codes.
func (s *Service) asAdmin(ctx context.Context, do func(ctx context.Context, asker string) error) error {
	caller := pki.IdentityFrom(ctx)
	if err := caller.Require(pki.Admin); err != nil {
		return denied("%v", err)
	}
	if !s.holdsASeat() {
		return connect.NewError(connect.CodeUnavailable, errNoSeat.Error())
	}
	ctx, cancel := context.WithTimeout(ctx, logTimeout)
	defer cancel()
	err := do(ctx, caller.Name)
	switch _, coded := errors.AsType[*connect.Error](err); {
	case err == nil || coded:
		return err
	case errors.Is(err, state.ErrNotSwitched), errors.Is(err, state.ErrInvalid):
		return connect.NewError(connect.CodeFailedPrecondition, err.Error())
	}
	return connect.NewError(connect.CodeUnavailable, err.Error())
}

// current waits until this voter has every change that was logged before the call. A refusal rests on no
// entry of its own, so it must not come from a voter that is behind. Those changes may have revoked the caller.
func (s *Service) current(ctx context.Context) error {
	_, err := s.Replica.Fresh(ctx, replica.Freshness{Barrier: true})
	s.learn(s.Replica.Facts())
	if err := s.credentials.Trust().CheckCaller(ctx); err != nil {
		return denied("%v", err)
	}
	if certificate := pki.CertificateFrom(ctx); certificate != nil {
		if standing, _ := s.Standing(certificate); !standing.MayConnect() {
			return connect.NewError(connect.CodeUnavailable, pki.Unlisted(certificate).Error()) // It may hold a newer key than its connection shows.
		}
	}
	if err == nil && !s.Replica.Facts().Switched() {
		return state.ErrNotSwitched
	}
	return err
}

func invalid(err error) error { return connect.NewError(connect.CodeInvalidArgument, err.Error()) }

// Revoke implements CredentialService.
func (s *Service) Revoke(ctx context.Context, m *tallyv1.RevokeRequest) (*tallyv1.RevokeResponse, error) {
	response, text := new(tallyv1.RevokeResponse), m.GetNameOrSerial()
	return response, s.asAdmin(ctx, func(ctx context.Context, asker string) error {
		if err := pki.CheckNotOwn(text, pki.CertificateFrom(ctx)); err != nil {
			return connect.NewError(connect.CodeFailedPrecondition, err.Error())
		}
		if err := s.current(ctx); err != nil {
			return err
		}
		s.Logger.Info("asked to revoke", "by", asker, "name_or_serial", text)
		defer func() { s.learn(s.Replica.Facts()) }()
		return s.change(ctx, asker, func(d *draft) (err error) {
			response.Name, err = d.revokeNameOrSerial(text)
			return err
		})
	})
}

// revokeNameOrSerial returns whose credential it was.
func (d *draft) revokeNameOrSerial(text string) (name string, _ error) {
	// The operator's folder may have issued a revoked name again, and that key may not have been used yet.
	if holder, taken := d.holder(text); taken || d.revoked.NameWasRevoked(text) {
		until := time.Unix(max(time.Now().Unix(), int64(holder.NewestTenure()), pki.IssuedAt(time.Unix(holder.Start, 0)).Unix()), 0)
		d.revoke(d.revoked.RevokeName(text, until).With(holder.Early(time.Now())))
		if holder.IsReserved() { // Other revocations spare it, since it has no tenure to compare.
			d.rows[text] = nil
		}
		return text, nil
	}
	for row := range d.facts.Of(verify.FactHolder) {
		if holder, _ := enrol.ParseHolder(row); holder.HasSerial(text) {
			d.revoke(pki.Revocations{text: time.Now().Unix()})
			return row.Key, nil
		}
	}
	if d.revoked[text] != 0 { // a resend
		return "", nil
	}
	return "", connect.Errorf(connect.CodeNotFound, "the log has no holder with the name or serial %.80q; see: tally credentials holders. "+
		"For one that the operator's folder issued, give --dir", text)
}

// MakeIssuer implements CredentialService.
func (s *Service) MakeIssuer(ctx context.Context, m *tallyv1.MakeIssuerRequest) (*tallyv1.MakeIssuerResponse, error) {
	response := new(tallyv1.MakeIssuerResponse)
	return response, s.asAdmin(ctx, func(context.Context, string) error {
		if logged := s.credentials.Logged().Generation(); int(m.GetGeneration()) <= logged {
			return invalid(fmt.Errorf("the log already holds the issuing CAs of generation %d", logged))
		}
		issuer, err := s.makeIssuer(int(m.GetGeneration()))
		if err == nil {
			response.Certificate = issuer.Certificate.Raw
		}
		return err
	})
}
