package store

import (
	"errors"
	"io/fs"

	"tally/internal/storage/disk"
)

// A voter starts at a snapshot on its lender's word that the archive has what came before. If the archive has lost that,
// the other voters hold the last copies. So an empty file of this name stands until the voter has seen for itself.
const unbackedName = "unbacked"

// Unbacked reports that a voter's log starts at a snapshot, and that it has not yet found the entries before that in the archive.
func (s *Store) Unbacked() bool { return s.unbacked.Load() }

func (s *Store) loadUnbacked() {
	_, err := disk.ReadFile(s.options.FS, s.path(unbackedName))
	s.unbacked.Store(s.options.Voter && !errors.Is(err, fs.ErrNotExist))
}

// noteUnbacked comes before the log moves to a snapshot. On a full disk only this run remembers it. The caller holds backing.
func (s *Store) noteUnbacked() error {
	if !s.options.Voter {
		return nil
	}
	s.unbacked.Store(true)
	if err := disk.WriteFile(s.options.FS, s.path(unbackedName), nil); !disk.IsFull(err) {
		return err
	}
	return nil
}

// confirmBacked follows a check that missed nothing while the log started at an index. A check passes over what was given up,
// of which another voter may have yet to save its part. It does that in order, so the last pack tells.
func (s *Store) confirmBacked(use ArchiveUse, first uint64) error {
	if last := packStart(max(first, 1) - 1); first > 0 && use.HeldFrom != nil && *use.HeldFrom <= last {
		if err := use.Archive.CheckRange(s.ctx, last, first); err != nil {
			return err
		}
	}
	s.backing.Lock()
	defer s.backing.Unlock()
	if s.First() != first {
		return nil
	}
	if err := s.options.FS.Remove(s.path(unbackedName)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	s.unbacked.Store(false)
	return s.options.FS.SyncDir(s.options.Dir)
}
