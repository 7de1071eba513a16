package enrolment

import (
	"context"
	"crypto/x509"
	"errors"
	"slices"
	"time"

	"tally/internal/credentials/enrol"
	"tally/internal/credentials/pki"
	"tally/internal/state"
)

const (
	// reviewEvery is how often the callers are judged again while a row is to change, and calmEvery at other times.
	reviewEvery, calmEvery = 100 * time.Millisecond, time.Second
	// overlap is how long the keys before a renewal outlast its first use, so that every process which shares the folder has read it.
	overlap = 10 * pki.ReloadInterval
	// hearsayAfter keeps a node that is only a moment behind the log from telling the voters what they know.
	hearsayAfter = 2 * time.Second
	// refusedPause follows an entry for which the facts had no room.
	refusedPause = time.Minute
)

// keepListing has the log list each applicant and end each key whose renewal is in use, and closes
// the connections of keys that have lost their standing, until ctx ends.
func (s *Service) keepListing(ctx context.Context) {
	var refusedAt time.Time
	for pause := calmEvery; ; {
		select {
		case <-s.callers.news:
		case <-time.After(pause):
		case <-ctx.Done():
			return
		}
		pause = calmEvery
		switch due := s.review(); {
		case len(due) == 0, time.Since(refusedAt) < refusedPause:
		case s.holdsASeat():
			pause = reviewEvery
			if err := s.logUses(ctx, due[:min(len(due), rowsPerEntry)]); errors.Is(err, state.ErrInvalid) {
				s.Logger.Error("the log has no room to list a key; revoke the names that are no longer used", "name", due[0].claim.Name)
				refusedAt = time.Now()
			}
		case s.Replica.Status().NotReady == "":
			s.tellOfUses(ctx, due)
		}
	}
}

// review returns the callers whose rows are due to change, in the order of their first use, which decides between rival renewals.
func (s *Service) review() (due []*caller) {
	// A node uses a new key without a call, since its connections to the others stay open.
	if own, known := s.callers.find(s.credentials.Certificate()); !known && s.judge(own).standing.MayConnect() && s.credentials.Trust().Check(own.certificate) == nil {
		s.callers.add(own)
	}
	now := time.Now()
	for _, c := range s.callers.list() {
		switch v := s.judge(c); {
		case !v.standing.MayConnect(), now.After(c.certificate.NotAfter):
			s.callers.remove(c)
			pki.Doubt(s.credentials)
		case v.standing == enrol.Applicant && s.credentials.Trust().Retired(c.certificate):
			s.callers.remove(c)
		case v.standing == enrol.Applicant, v.replaces && now.Sub(c.since) > overlap:
			due = append(due, c)
		}
	}
	slices.SortFunc(due, func(a, b *caller) int { return a.since.Compare(b.since) })
	return due
}

// logUses waits for as long as the log does, so that a voter with no quorum does not fill its lane with copies.
func (s *Service) logUses(ctx context.Context, used []*caller) error {
	return s.change(ctx, "", func(d *draft) error {
		if !d.facts.Listing() {
			return nil
		}
		trust := s.credentials.Trust() // The CA file may bar one of them.
		for _, c := range used {
			if trust.Revoked.Covers(c.certificate) || trust.Retired(c.certificate) {
				continue
			}
			if d.apply(c.claim) == enrol.Listed && time.Since(c.since) > overlap {
				d.use(c.claim)
			}
		}
		return nil
	})
}

func (s *Service) tellOfUses(ctx context.Context, used []*caller) {
	for _, c := range used {
		if time.Since(c.since) > hearsayAfter && s.Keeper.TellOfUse(ctx, c.certificate) != nil {
			return // The next review finds it due again.
		}
	}
}

// hearOfUse needs no proof of the key. Until a certificate has been used, only its holder and its issuer have it.
func (s *Service) hearOfUse(der []byte) error {
	if !s.holdsASeat() {
		return errNoSeat
	}
	certificate, err := x509.ParseCertificate(der)
	if err == nil {
		_, err = s.credentials.Verify(certificate)
	}
	return err
}
