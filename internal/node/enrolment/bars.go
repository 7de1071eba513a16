package enrolment

import (
	"context"

	"tally/internal/base/wait"
	"tally/internal/net/pki"
)

// keepLoggingBars has a voter log the revocations that only its CA file holds, until ctx ends. They are made while the
// log is stopped, and would otherwise last only as long as that file, and hold only where it was copied.
func (s *Service) keepLoggingBars(ctx context.Context) {
	for logged := ""; wait.Sleep(ctx, pki.ReloadInterval); {
		digest := s.credentials.Status().TrustDigest
		if digest == logged || !s.Replica.Facts().Listing() || !s.holdsASeat() || s.Replica.Status().NotReady != "" {
			continue
		}
		err := s.change(ctx, "", func(d *draft) error {
			d.revoke(s.credentials.Trust().Revoked)
			return nil
		})
		if err == nil {
			logged = digest
		}
	}
}
