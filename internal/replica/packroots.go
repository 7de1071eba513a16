package replica

import (
	"context"
	"errors"
	"fmt"

	"tally/internal/notary/appointment"
	"tally/internal/replica/snapshot"
	"tally/internal/storage/roots"
	"tally/verify"
)

// Roots implements snapshot.Source.
func (s *snapshots) Roots(first roots.Subtree, count int) ([]roots.Node, error) {
	return s.r.store.PackRoots(s.r.life, first, count)
}

// votersRoots asks each other seat for the roots of packs. One of an earlier release refuses.
func (r *Replica) votersRoots() (voters []roots.Source) {
	if r.View() == nil { // The replica is still being opened.
		return nil
	}
	for _, address := range r.otherSeats() {
		voters = append(voters, func(ctx context.Context, first roots.Subtree, count int) ([]roots.Node, error) {
			conn, err := r.dialSeat(ctx, address)
			if err != nil {
				return nil, err
			}
			return snapshot.FetchRoots(ctx, conn, first, count)
		})
	}
	return voters
}

// CheckGivenUp implements snapshot.Source. Nothing can show a fork among lost entries. One of restored disks changes the keys,
// which the asker sees. One of restored memory does not, so notaries or the operator must rule that out.
func (s *snapshots) CheckGivenUp(from, to uint64) error {
	given, err := s.r.store.GivenUp(from, to)
	if err == nil && !given {
		return fmt.Errorf("the entries from index %d up to %d are not given up", from, to)
	} else if err != nil || s.r.View().notarisedAt(to) {
		return err
	}
	if unforked, err := s.r.store.Unforked(to - 1); err != nil || unforked {
		return err
	}
	return errors.New("the voters had no notaries then; unless one went back to a snapshot of its memory, run tally archive give-up again with --never-restored")
}

// notarisedAt reports that every seat has a notary, and that the cluster had them at a size.
func (v *View) notarisedAt(size uint64) (early bool) {
	logged := appointment.Logged(v.Facts)
	for _, seat := range v.Trust.History().Membership().Seats {
		if logged[seat.Identity] == "" {
			return false
		}
	}
	for name := range logged {
		early = early || v.Facts.Get(verify.FactNotary, name).Index <= size
	}
	return early
}
