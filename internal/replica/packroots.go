package replica

import (
	"context"
	"fmt"

	"tally/internal/replica/snapshot"
	"tally/internal/storage/roots"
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

// CheckGivenUp implements snapshot.Source.
func (s *snapshots) CheckGivenUp(from, to uint64) error {
	given, err := s.r.store.GivenUp(from, to)
	if err == nil && !given {
		return fmt.Errorf("the entries from index %d up to %d are not given up", from, to)
	}
	return err
}
