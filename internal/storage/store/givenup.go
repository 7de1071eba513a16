package store

import (
	"context"
	"errors"

	"tally/internal/storage/archive"
)

// isGivenUp reports that the archive has an operator's word that the pack of an index is lost.
func (s *Store) isGivenUp(index uint64) bool {
	a := s.archive.Load().Archive
	if a == nil {
		return false
	}
	ctx, cancel := context.WithTimeout(s.fetching, archiveReadTimeout)
	defer cancel()
	end, err := a.GivenUpTo(ctx, index)
	return err == nil && end > 0
}

// PassLostPack has the log start after the first pack in a range that is damaged here, if no peer mends that and it was given up.
// It could never be archived, and so would hold retention up for ever. Nothing is deleted: the log's files are set aside
// as it drops them, like those that a snapshot has skipped. Only package retention may decide that, and needs a snapshot from index to on.
func (s *Store) PassLostPack(from, to uint64) (passed bool, _ error) {
	err := s.Records(from, to, func(index uint64, _ Record) error {
		from = index + 1
		return nil
	})
	if !errors.Is(err, ErrDamaged) || errors.Is(err, errUnread) || !s.isGivenUp(from) {
		return false, nil
	}
	end := from - from%archive.PackSize + archive.PackSize
	if reach, err := s.Prunable(min(end, to)); err != nil || reach < end {
		return false, err
	}
	if _, err := s.PrepareInstall(); err != nil {
		return false, err
	}
	err = s.Prune(end)
	return err == nil, err
}
