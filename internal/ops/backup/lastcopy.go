package backup

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"tally/internal/state"
	"tally/internal/storage/archive"
	"tally/internal/storage/store"
	"tally/verify"
)

// ErrLastCopy means that a restore would leave a node without entries that may be nowhere else.
var ErrLastCopy = errors.New("the node's log has entries that the backup lacks, and they may have no other copy")

// checkStart lets a pruned backup take the place of earlier entries only by the rule of retention: the archive has just been seen to hold them.
func (to Target) checkStart(ctx context.Context, dir string, m Manifest, replaces bool) error {
	if m.First == 0 {
		return nil
	}
	places, err := to.archivePlaces(dir, m)
	if err != nil {
		return err
	}
	if len(places) == 0 && to.Voter {
		return fmt.Errorf("the backup starts at index %d, and neither this voter's settings nor the cluster name an archive with the entries before that; "+
			"use a backup of the whole log, or start the voter on an empty folder", m.First)
	}
	if !replaces || to.RiskLoss {
		return nil
	}
	if err := to.findInArchive(ctx, dir, m, places); err != nil {
		return fmt.Errorf("%w, so nothing was changed: %w", ErrLastCopy, err)
	}
	return nil
}

// checkEnd lets a backup take the place of later entries only if another node holds them, or the archive is seen to.
// That the other voters vote says nothing of where their logs start.
func (to Target) checkEnd(ctx context.Context, dir string, m Manifest) error {
	if to.RiskLoss || to.HeldFrom == nil {
		return nil
	}
	from, size := m.Size, m.Size
	old, unreadable := to.read(to.Data)
	readable := unreadable == nil && !old.Damaged() // Or the folder cannot say where its entries end.
	if unreadable == nil {
		defer old.Close()
		if err := to.checkHistory(dir, m, old); err != nil {
			return err
		}
		if from, size = max(from, old.First()), old.Size(); from >= size && !old.Damaged() {
			return nil
		}
	}
	var root *verify.Hash
	if unreadable == nil { // A damaged log still has a verified start.
		root = rootAt(old, size)
	}
	end, err := to.HeldFrom(ctx, to.newestMembership(dir, to.Data), size, root)
	if err != nil {
		return err
	}
	if readable {
		end = min(end, size)
	}
	if from >= end {
		return nil
	}
	places, err := to.archivePlaces(dir, m)
	if err != nil {
		return err
	}
	err = to.inAnyArchive(places, func(a *archive.Archive) error {
		if readable {
			return readBack(ctx, a, old, from, end, end)
		}
		if sound := min(end, size); root != nil && from < sound {
			if err := readBack(ctx, a, old, from, sound, sound); err != nil {
				return err
			}
		}
		return a.CheckRange(ctx, from, end)
	})
	if err != nil {
		return fmt.Errorf("%w, so nothing was changed: no voter that answers holds those from index %d up to %d, and the archive does not give them: %w", ErrLastCopy, from, end, err)
	}
	return nil
}

// checkHistory refuses a backup that has other entries than the node at the same indexes.
func (to Target) checkHistory(dir string, m Manifest, old *store.Store) error {
	size := min(old.Size(), m.Size)
	if size < max(old.First(), m.First) {
		return nil
	}
	copied, err := to.read(dir)
	if err != nil {
		return err
	}
	defer copied.Close()
	if ours, theirs := rootAt(old, size), rootAt(copied, size); ours != nil && theirs != nil && *ours != *theirs {
		return fmt.Errorf("%w, so nothing was changed: %w", ErrLastCopy, anotherHistory(size))
	}
	return nil
}

func anotherHistory(size uint64) error {
	return fmt.Errorf("the backup is of another history, which differs within the first %d entries", size)
}

// rootAt is nil if the log cannot say, since damage is a reason to restore.
func rootAt(log *store.Store, size uint64) *verify.Hash {
	anchor, err := log.Anchor(size)
	if err != nil {
		return nil
	}
	return new(anchor.Entries.Root())
}

// inAnyArchive succeeds if the archive at one of the places passes a check.
func (to Target) inAnyArchive(places []string, check func(*archive.Archive) error) (failures error) {
	if len(places) == 0 {
		return errors.New("the node knows of no archive")
	}
	for _, place := range places {
		a, err := to.OpenArchive(place)
		if err == nil {
			err = check(a)
		}
		if err == nil {
			return nil
		}
		failures = errors.Join(failures, err)
	}
	return failures
}

// readBack reads some entries from the archive, and verifies them against a log's trees at a size.
func readBack(ctx context.Context, a *archive.Archive, log *store.Store, from, to, size uint64) error {
	anchor, err := log.Anchor(size)
	if err != nil {
		return err
	}
	return a.ReadBack(ctx, anchor, from, to)
}

// archivePlaces is where the node's archive may be. Without a setting, it may have moved since the node stopped, or since the backup.
func (to Target) archivePlaces(dir string, m Manifest) ([]string, error) {
	if to.Archive != "" {
		return []string{to.Archive}, nil
	}
	var logged string
	for _, f := range m.Files {
		if isSnapshot(f.Name) {
			taken, err := readSnapshot(to.FS, filepath.Join(dir, f.Name))
			if err != nil {
				return nil, err
			}
			logged = state.NewFacts(taken.Facts).ArchivePlace() // The newest comes last.
		}
	}
	return slices.DeleteFunc(slices.Compact([]string{to.Noted, logged}), func(place string) bool { return place == "" }), nil
}

// findInArchive reads the entries that the node holds before the backup's start. Where its folder cannot say which, it lists them all.
func (to Target) findInArchive(ctx context.Context, dir string, m Manifest, places []string) error {
	old, err := to.read(to.Data)
	if err != nil {
		return to.inAnyArchive(places, func(a *archive.Archive) error { return a.CheckRange(ctx, 0, m.First) })
	}
	defer old.Close()
	from, end := old.First(), min(old.Size(), m.First)
	if from >= m.First || from >= end && !old.Damaged() {
		return nil
	}
	return to.inAnyArchive(places, func(a *archive.Archive) error {
		copied, err := store.Open(store.Options{FS: to.FS, Dir: dir, Genesis: to.Genesis, ReadOnly: true, Archive: a})
		if err != nil {
			return err
		}
		defer copied.Close()
		if err := readBack(ctx, a, copied, from, end, m.First); err != nil {
			return err
		}
		if ours := rootAt(old, end); ours != nil && from < end {
			if theirs, err := copied.Root(store.EntryTree, 0, end); err != nil {
				return err
			} else if theirs != *ours {
				return anotherHistory(end)
			}
		}
		if old.Damaged() {
			return a.CheckRange(ctx, end, m.First)
		}
		return nil
	})
}
