package store

import (
	"context"
	"errors"
	"path/filepath"
	"slices"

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
// It could never be archived, and so would hold retention up for ever. Only package retention may decide that, and needs a snapshot from index to on.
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
	err = s.SetAsideBefore(end)
	return err == nil, err
}

// SetAsideBefore is Prune for entries that have no other copy. Nothing is deleted: the files that the log has now are set aside
// as it drops them, like those that a snapshot has skipped. Only package retention may decide that.
func (s *Store) SetAsideBefore(first uint64) error {
	if first <= s.First() {
		return nil
	}
	skips, err := s.skips()
	if err != nil {
		return err
	}
	if !slices.ContainsFunc(skips, func(k skip) bool { return !k.moved && k.first <= s.First() && k.end.Size() >= first }) {
		if _, err := s.PrepareInstall(); err != nil {
			return err
		}
	}
	if err := s.copyShared(first); err != nil {
		return err
	}
	return s.Prune(first)
}

// copyShared copies the files that have entries from both sides of an index to where they will be moved, so that those before it
// are there even if the folder is taken away early. A crash leaves only copies, which the move replaces.
func (s *Store) copyShared(index uint64) error {
	s.checkpointing.Lock()
	defer s.checkpointing.Unlock()
	v := s.view.Load()
	if index <= v.first() {
		return nil
	}
	from, unplaced := s.lowestFrom(v, index)
	last, unended := s.tile(v, 0, index/tileWidth-1)
	bound, unbounded := s.child(v, 0, index/tileWidth-1)
	files, unlisted := listSegments(s.log.fs, s.log.dir)
	skips, err := s.skips()
	if err = errors.Join(unplaced, unended, unbounded, unlisted, err); err != nil {
		return err
	}
	from, end := min(from, s.saved.journal), bound.block+1
	for _, slot := range last.slots {
		end = max(end, slot.bytes.end())
	}
	for _, f := range files {
		to := slices.IndexFunc(skips, func(k skip) bool { return !k.moved && f.at+s.log.length <= k.log })
		if err == nil && to >= 0 && f.at < end && f.end() > from {
			err = s.log.transfer(f.at, filepath.Join(skips[to].dir, logDir), copyFile)
		}
	}
	return err
}
