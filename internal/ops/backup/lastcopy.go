package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"

	"tally/internal/state"
	"tally/internal/storage/store"
)

// ErrLastCopy means that a restore would leave a node without entries that may be nowhere else.
var ErrLastCopy = errors.New("the backup starts later than the node's log, and the entries between may have no other copy")

// checkStart lets a pruned backup take the place of earlier entries only by the rule of retention: the archive has just been seen to hold them.
func (to Target) checkStart(ctx context.Context, dir string, m Manifest, replaces bool) error {
	if m.First == 0 {
		return nil
	}
	place, err := to.archivePlace(dir, m)
	if err != nil {
		return err
	}
	if place == "" && to.Voter {
		return fmt.Errorf("the backup starts at index %d, and neither this voter's settings nor the cluster name an archive with the entries before that; "+
			"use a backup of the whole log, or start the voter on an empty folder", m.First)
	}
	if !replaces || to.RiskLoss {
		return nil
	}
	if err := to.findInArchive(ctx, dir, m, place); err != nil {
		return fmt.Errorf("%w, so nothing was changed: %w", ErrLastCopy, err)
	}
	return nil
}

// archivePlace is the archive that the node will use, or "".
func (to Target) archivePlace(dir string, m Manifest) (logged string, _ error) {
	for _, f := range m.Files {
		if isSnapshot(f.Name) && to.Archive == "" {
			taken, err := readSnapshot(to.FS, filepath.Join(dir, f.Name))
			if err != nil {
				return "", err
			}
			logged = state.NewFacts(taken.Facts).ArchivePlace() // The newest comes last.
		}
	}
	return cmp.Or(to.Archive, logged), nil
}

// findInArchive reads the entries that the node holds before the backup's start. If its folder cannot say which, it lists them all.
func (to Target) findInArchive(ctx context.Context, dir string, m Manifest, place string) error {
	from, end := uint64(0), m.First
	old, unreadable := store.Open(store.Options{FS: to.FS, Dir: to.Data, Genesis: to.Genesis, ReadOnly: true})
	if unreadable == nil {
		from, end = old.First(), min(old.Size(), m.First)
		_ = old.Close() // It was only read.
	}
	if from >= end {
		return nil
	} else if place == "" {
		return errors.New("the node knows of no archive")
	}
	a, err := to.OpenArchive(place)
	if err != nil {
		return err
	} else if unreadable != nil {
		return a.CheckRange(ctx, from, end)
	}
	copied, err := store.Open(store.Options{FS: to.FS, Dir: dir, Genesis: to.Genesis, ReadOnly: true})
	if err != nil {
		return err
	}
	defer copied.Close()
	base, err := copied.Anchor(m.First)
	if err != nil {
		return err
	}
	return a.ReadBack(ctx, base, from, end)
}
