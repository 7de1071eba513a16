package store

import (
	"errors"
	"io/fs"
	"slices"
	"time"

	"tally/internal/storage/archive"
	"tally/internal/storage/disk"
)

// A voter starts at a snapshot on its lender's word that the archive has what came before. If the archive has lost that,
// the other voters hold the last copies. So an empty file of this name stands until the voter has seen for itself.
const unbackedName = "unbacked"

// Unbacked reports that a voter's log starts at a snapshot or a pruned copy, and that it has not yet found the entries before that in the archive.
func (s *Store) Unbacked() bool { return s.unbacked.Load() }

// loadUnbacked counts a pruned backup, or a pruned folder with no keys or with a learner's log, as a snapshot. Claim does so for another node's.
func (s *Store) loadUnbacked() error {
	if (s.Restored() || !s.options.HasKeys || s.learnersLog()) && s.First() > 0 && !s.options.ReadOnly {
		return s.noteUnbacked()
	}
	_, err := disk.ReadFile(s.options.FS, s.path(unbackedName))
	s.unbacked.Store(s.options.Voter && !errors.Is(err, fs.ErrNotExist))
	return nil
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

// lookInNoted checks an archive that only the voter's folder names. The voter writes nothing there, so the place may have
// no label, and nobody may save the pack in which the log starts.
func (s *Store) lookInNoted(use ArchiveUse, first uint64) (err error) {
	k := &s.archiving
	if use.AsOf < first {
		return nil
	}
	defer k.await()()
	defer func() { k.gaps = nil }() // It watches none of them.
	for at := uint64(0); at < first; at += archive.GroupSize {
		k.waiting.Store(new(time.Now()))
		if err := use.Archive.Check(s.ctx, at, first); err != nil {
			return err
		}
	}
	if k.gaps, err = use.Archive.Gaps(s.ctx); err != nil {
		return err
	}
	return s.confirmBacked(use, first)
}

// confirmBacked follows a check that missed nothing while the log started at an index. That check saw two groups at most,
// and passed over what was given up. So it also takes the other voters' findings, and a look at all that they hold.
func (s *Store) confirmBacked(use ArchiveUse, first uint64) error {
	if use.Doubted || use.AsOf < first {
		return nil
	}
	held, known := s.heldByOthers(use, first)
	if !known {
		return nil
	}
	for _, run := range held {
		if err := s.findHeld(use.Archive, run.First, min(run.End, first)); err != nil {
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

// heldByOthers returns what the other voters hold before an index. If one has not logged that, it matters only
// after a give-up, and they are asked. A voter that does not answer has its own alarm.
func (s *Store) heldByOthers(use ArchiveUse, first uint64) (_ []Packs, known bool) {
	held := slices.Clone(use.HeldAside)
	if use.HeldFrom != nil {
		held = append(held, Packs{packEnd(*use.HeldFrom), first})
	}
	if gaps := s.archiving.gaps; use.HeldFrom != nil && !use.StartUnlogged || len(gaps) == 0 || gaps[0].First >= first {
		return held, true
	} else if use.AskHeldFrom == nil {
		return nil, false
	}
	from, err := use.AskHeldFrom(s.ctx)
	return append(held, Packs{packEnd(from), first}), err == nil
}

// findHeld looks for the packs from the start of one up to an index, given up or not.
func (s *Store) findHeld(a *archive.Archive, from, to uint64) error {
	for at := from; at < to; at += archive.GroupSize - at%archive.GroupSize {
		s.archiving.waiting.Store(new(time.Now()))
		if err := a.CheckListed(s.ctx, at, to); err != nil {
			return err
		}
	}
	for _, gap := range s.archiving.gaps { // A listing may not show a lost part. Packs are saved in order, so the last one tells.
		if end := min(gap.End, to); end > max(gap.First, from) {
			if err := a.CheckRange(s.ctx, end-1, end); err != nil {
				return err
			}
		}
	}
	return nil
}
