package enrolment

import (
	"context"
	"crypto/x509"
	"errors"
	"net"
	"slices"
	"time"

	"connectrpc.com/connect/v2"

	"tally/internal/base/wait"
	"tally/internal/net/enrol"
	"tally/internal/net/pki"
	"tally/internal/state"
	"tally/verify"
)

// maxKeys bounds a holder's row. It has several only if the operator renewed its folder as well.
const maxKeys = 4

// renewalPatience is how long the renewal of a listed key waits for the log.
const renewalPatience = 2 * time.Second

// proofPause is how often a renewal looks whether its row can be proved.
const proofPause = 20 * time.Millisecond

// renew certifies a key again. That of a certificate which the root issued is listed first.
func (s *Service) renew(ctx context.Context, r enrol.Renewal) ([]byte, error) {
	issuer, err := s.issuer()
	if err != nil {
		return nil, err
	}
	cluster := s.Keeper.Genesis.ID()
	old, err := x509.ParseCertificate(r.Certificate)
	if err != nil || !pki.Signed(old, enrol.RenewPurpose, cluster[:], r.Signature) {
		return nil, denied("the request is not signed by the certificate's key")
	}
	if err := s.list(ctx, old); err != nil {
		return nil, err
	}
	if err := s.awaitProof(ctx, old); err != nil {
		return nil, err
	}
	row := s.Replica.Facts().Get(verify.FactHolder, old.Subject.CommonName)
	patient, cancel := context.WithTimeout(ctx, renewalPatience)
	defer cancel()
	certificate, err := s.logRenewal(patient, issuer, old)
	if _, refused := errors.AsType[*connect.Error](err); err == nil || refused {
		return certificate, err
	}
	// The log may be waiting for this very holder. With its listed end, the certificate adds nothing to what the row allows.
	made, _, err := s.renewal(issuer, row, old, false)
	if err != nil {
		return nil, err
	}
	s.unlogged.Store(string(pki.Fingerprint(made)), made)
	return made.Raw, nil
}

// list logs a key in its holder's row, unless it is there. That does not yet count the holder as renewed.
func (s *Service) list(ctx context.Context, old *x509.Certificate) error {
	name := old.Subject.CommonName
	if enrol.Lists(s.Replica.Facts().Get(verify.FactHolder, name), old) {
		return nil
	}
	// Its root may have been retired, or its name revoked, in what this voter has yet to copy.
	if err := s.current(ctx); err != nil {
		return err
	}
	return s.change(ctx, name, func(facts *state.Facts) ([]verify.Change, error) {
		row := facts.Get(verify.FactHolder, name)
		holder, _, err := s.standing(row, old)
		if err != nil || enrol.Lists(row, old) {
			return nil, err
		}
		return []verify.Change{row.Set(holder.Encode())}, nil
	})
}

// awaitProof keeps a holder on the root's certificate, while that works, until its row can be proved. Whoever lacks
// the row takes a voter's certificate only with that proof, which takes votes, and those may need the holder.
func (s *Service) awaitProof(ctx context.Context, old *x509.Certificate) error {
	if pki.Generation(old) > 0 || s.credentials.Trust().Check(old) != nil {
		return nil //nolint:nilerr // Its holder has nothing to lose.
	}
	for {
		if proof, err := s.Replica.ProveFact(verify.FactHolder, old.Subject.CommonName); err == nil && enrol.Lists(proof.Fact, old) {
			return nil
		}
		if !wait.Sleep(ctx, proofPause) {
			return errors.New("the key is logged, and not yet proved; ask again in a moment")
		}
	}
}

func (s *Service) logRenewal(ctx context.Context, issuer pki.Issuer, old *x509.Certificate) (certificate []byte, _ error) {
	err := s.change(ctx, old.Subject.CommonName, func(facts *state.Facts) ([]verify.Change, error) {
		row := facts.Get(verify.FactHolder, old.Subject.CommonName)
		made, holder, err := s.renewal(issuer, row, old, true)
		if err != nil {
			return nil, err
		}
		certificate = made.Raw
		if value := holder.Encode(); !slices.Equal(value, row.Value) {
			return []verify.Change{row.Set(value)}, nil
		}
		return nil, nil
	})
	return certificate, err
}

// renewal makes the next certificate of a key, and returns the row that goes with it.
func (s *Service) renewal(issuer pki.Issuer, row verify.Fact, old *x509.Certificate, extend bool) (*x509.Certificate, enrol.Holder, error) {
	holder, place, err := s.standing(row, old)
	if err != nil {
		return nil, holder, err
	}
	members := s.Replica.Trust().History().Membership()
	if seat, seated := members.SeatOf(row.Key); seated {
		if host, _, _ := net.SplitHostPort(members.Seats[seat].Address); !slices.Contains(holder.Hosts, host) {
			holder.Hosts = append(holder.Hosts, host)
		}
	}
	request, err := requestOf(row.Key, holder)
	if err != nil {
		return nil, holder, err
	}
	listed := holder.Keys[place]
	start, end := time.Unix(listed.Start, 0), time.Unix(listed.End, 0)
	short := listed.Root == 0 && holder.Lifetime > 0 && holder.Lifetime < pki.DefaultLifetime
	// A renewal that extends by under a day is not worth an entry, which also bounds what one holder can log.
	if full := time.Now().Add(pki.DefaultLifetime); extend && !short && pki.IsLasting(start, end) && full.Sub(end) > 24*time.Hour {
		end = full
	}
	made, err := issuer.Certify(request, old.PublicKey, old.SerialNumber, start, end)
	if err == nil {
		holder.Keys[place].End, holder.Keys[place].Generation = end.Unix(), pki.Generation(made)
	}
	return made, holder, err
}

// keepLoggingRenewals notes in their rows the renewals that were handed over while the log was stopped.
func (s *Service) keepLoggingRenewals(ctx context.Context) {
	for wait.Sleep(ctx, renewalPause) {
		for key, value := range s.unlogged.Range {
			if s.logGeneration(ctx, value.(*x509.Certificate)) == nil {
				s.unlogged.CompareAndDelete(key, value)
			}
		}
	}
}

func (s *Service) logGeneration(ctx context.Context, made *x509.Certificate) error {
	ctx, cancel := context.WithTimeout(ctx, logTimeout)
	defer cancel()
	return s.change(ctx, made.Subject.CommonName, func(facts *state.Facts) ([]verify.Change, error) {
		row := facts.Get(verify.FactHolder, made.Subject.CommonName)
		holder, _ := enrol.ParseHolder(row)
		place := holder.Find(made)
		if place < 0 || holder.Keys[place].Generation >= pki.Generation(made) {
			return nil, nil
		}
		holder.Keys[place].Generation = pki.Generation(made)
		return []verify.Change{row.Set(holder.Encode())}, nil
	})
}

// standing returns the holder of a certificate that may be renewed, and the place of its key.
func (s *Service) standing(row verify.Fact, old *x509.Certificate) (holder enrol.Holder, place int, _ error) {
	if s.credentials.Trust().Revoked.Covers(old) {
		return holder, 0, denied("the certificate of %s is revoked", row.Key)
	}
	holder, _ = enrol.ParseHolder(row)
	place = holder.Find(old)
	if place >= 0 {
		if time.Now().Unix() > holder.Keys[place].End {
			return holder, 0, denied("the certificate of %s has expired; %s", row.Key, pki.AfterExpiry(old))
		}
		return holder, place, nil
	}
	if pki.Generation(old) > 0 {
		return holder, 0, denied("the log does not list that key for %s", row.Key)
	}
	id, err := s.credentials.Verify(old)
	if err != nil {
		return holder, 0, denied("%v", err)
	}
	// The root's word replaces a row of other roles, unless that would lock out its holder.
	if !slices.Equal(holder.Roles, id.Roles.Names()) {
		if describe(row.Key, holder, s.credentials.Trust()).GetState() == "enrolled" {
			return holder, 0, denied("another holder has enrolled as %s, with other roles; revoke the serial number of one of the two", row.Key)
		}
		holder = enrol.Holder{Roles: id.Roles.Names(), Start: holder.NewestStart().Unix(), Noted: holder.Noted}
	}
	holder.Hosts = pki.HostsOf(old)
	holder.Keys = append(holder.Keys[max(0, len(holder.Keys)-maxKeys+1):], keyOf(old))
	return holder, len(holder.Keys) - 1, nil
}
