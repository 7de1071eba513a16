package api

import (
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"connectrpc.com/connect/v2"

	"tally/internal/base/wait"
	"tally/internal/credentials/enrol"
	"tally/internal/credentials/pki"
	"tally/internal/net/transport"
	"tally/internal/state"
	"tally/verify"
)

// A handshake shows only that this node knew of no revocation then, and it may have been far behind the log.
// So whatever is to be logged is checked again, once the voter's view is as new as the call.

// loggedTrust is the trust in the facts, as of the index at which it last changed.
type loggedTrust struct {
	pki.Trust
	changed   uint64
	retiredAt int64 // see [enrol.Authorities]
}

// errRetired is no denial, since the caller may hold a newer certificate than its connection shows.
var errRetired = errors.New("this connection's certificate has been replaced, or comes from a CA that is retired; connect again")

var errApplicant = errors.New("the log has yet to list this caller's key, which takes two voters; send it again")

// retires reports whether a certificate comes from a root whose retirement has a time.
func (t *loggedTrust) retires(certificate *x509.Certificate) bool {
	return t.retiredAt != 0 && t.Retired(certificate)
}

// check refuses a revoked certificate, and one of a retired root once its grace is over. The transport counts that
// from when this node learned of the retirement, which may have been much later.
func (t *loggedTrust) check(certificate *x509.Certificate, logTime int64) error {
	if len(t.Revoked) > 0 {
		if err := t.Revoked.Check(certificate); err != nil {
			return err
		}
	}
	if logTime > t.retiredAt+transport.LongestGrace.Milliseconds() && t.retires(certificate) {
		return errRetired
	}
	return nil
}

// turnAway gives an error of check its code.
func turnAway(err error) error {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, errRetired), errors.Is(err, errApplicant):
		return connect.NewError(connect.CodeUnavailable, err.Error())
	}
	return connect.NewError(connect.CodePermissionDenied, err.Error())
}

// trust reads the newest view, and waits for nothing.
func (s *Server) trust() *loggedTrust {
	facts := s.Replica.Facts()
	changed, known := facts.Changed(verify.FactTrust), s.logged.Load()
	if known == nil || known.changed != changed {
		trust, _ := enrol.ParseTrust(slices.Collect(facts.Of(verify.FactTrust))) // enrolment reports what cannot be read
		known = &loggedTrust{trust, changed, enrol.RetiredAt(facts.Get(verify.FactTrust, enrol.AuthoritiesKey))}
		s.logged.Store(known)
	}
	return known
}

// checkCaller says whether the log has shut a caller out, and if not, whether that holds until the facts change.
func (s *Server) checkCaller(certificate *x509.Certificate, logTime int64) (standing enrol.Standing, lasting bool, _ error) {
	standing, replacedAt := enrol.Listed, int64(0)
	if s.Standing != nil {
		standing, replacedAt = s.Standing(certificate)
	}
	trust := s.trust()
	switch err := trust.check(certificate, logTime); {
	case err != nil:
		return standing, false, err
	case standing == enrol.Replaced && logTime > replacedAt+transport.LongestGrace.Milliseconds():
		return standing, false, errRetired
	case standing != enrol.Replaced && !standing.MayConnect():
		return standing, false, fmt.Errorf("the log does not list this key of %s, so it counts as %w", certificate.Subject.CommonName, pki.ErrRevoked)
	}
	return standing, standing == enrol.Listed && !trust.retires(certificate), nil
}

// newVetter returns the function that says whether the log has shut a caller out. It is cheap while the facts stay the same.
func (s *Server) newVetter(ctx context.Context, forApplicant error) func() error {
	certificate := pki.CertificateFrom(ctx)
	var passed atomic.Pointer[state.Facts]
	passed.Store(new(state.Facts)) // Nil is the facts before the switch.
	return func() error {
		view := s.Replica.View()
		if certificate == nil || passed.Load() == view.Facts {
			return nil
		}
		standing, lasting, err := s.checkCaller(certificate, view.Time)
		if lasting {
			passed.Store(view.Facts)
		} else if err == nil && standing == enrol.Applicant {
			return forApplicant
		}
		return err
	}
}

// vetter is newVetter for a caller that submits. Applying would deny a command that came before the listing
// of its key, so it first waits a moment for the one that the handshake has asked for.
func (s *Server) vetter(ctx context.Context) func() error {
	vet := s.newVetter(ctx, errApplicant)
	for began := time.Now(); errors.Is(vet(), errApplicant) && time.Since(began) < maxWait; {
		if !wait.Sleep(ctx, vetEvery) {
			break
		}
	}
	return vet
}

// vetEvery is the pace of the waits for the log in this file.
const vetEvery = 5 * time.Millisecond

// Vetter is newVetter for the protocols that this server does not answer itself.
func (s *Server) Vetter(ctx context.Context) func() error { return s.newVetter(ctx, nil) }

// Vouch waits until this voter has caught up with the moment of a call, and then checks its caller again.
func (s *Server) Vouch(ctx context.Context) error {
	waiting, cancel := context.WithTimeout(ctx, maxWait)
	defer cancel()
	for came := time.Now(); !s.Replica.Timely(came); {
		if !wait.Sleep(waiting, vetEvery) {
			return connect.NewError(connect.CodeUnavailable, "this voter is behind the log, or has no quorum, so it cannot tell who has been revoked")
		}
	}
	if err := s.trust().CheckCaller(ctx); err != nil {
		return connect.NewError(connect.CodePermissionDenied, err.Error())
	}
	return turnAway(s.Vetter(ctx)())
}
