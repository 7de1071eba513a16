package backup

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"tally/internal/retention"
	"tally/internal/state"
	"tally/internal/storage/archive"
	"tally/internal/storage/disk"
	"tally/internal/storage/store"
	"tally/internal/voter"
	"tally/verify"
)

// ErrLastCopy means that a restore would leave a node without entries that may be nowhere else.
var ErrLastCopy = errors.New("the node's log has entries that the backup lacks, and they may have no other copy")

// oldLog is the log that a restore would replace, as far as it can be read.
type oldLog struct {
	*store.Store // nil if it cannot be opened
	kind         retention.Kind
	journal      retention.Journal
}

// openOld passes over a folder that cannot be read, since damage is a reason to restore.
func (to Target) openOld() oldLog {
	old, err := to.read(to.Data)
	if err != nil {
		return oldLog{kind: retention.Damaged}
	}
	journal, err := voter.BeyondLog(old)
	if err != nil || old.Damaged() {
		return oldLog{Store: old, kind: retention.Damaged}
	}
	return oldLog{old, retention.Full, journal}
}

func (old oldLog) close() {
	if old.Store != nil {
		_ = old.Close() // It was only read.
	}
}

// within returns the part of a range that the log may hold, and where the entries end that it can compare.
func (old oldLog) within(from, to uint64) (first, sound, end uint64) {
	if old.Store == nil {
		return from, from, to
	}
	first = max(from, old.First())
	if sound = max(first, min(to, old.Size())); old.kind == retention.Damaged {
		return first, sound, to
	}
	return first, sound, sound
}

// checkSetAside keeps a restore from deleting the files of a log that a snapshot has replaced, and which still lie among the new one's.
func (to Target) checkSetAside() error {
	old := to.openOld()
	defer old.close()
	if to.RiskLoss || old.Store == nil { // All files of a log that cannot be opened are kept.
		return nil
	}
	logs, err := old.SkippedLogs()
	for _, skipped := range logs {
		if !skipped.Moved && skipped.First < old.First() {
			return fmt.Errorf("%w, so nothing was changed: those from index %d are on their way to %s; start the node once, with room on its disk, so that it moves them",
				ErrLastCopy, skipped.First, skipped.Dir)
		}
	}
	return err
}

// checkStart lets a pruned backup take the place of earlier entries. Only the archive counts, since the node will read them from there.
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
	old := to.openOld()
	defer old.close()
	first, sound, end := old.within(0, m.First)
	if first >= end {
		return nil
	}
	e := retention.Evidence{Purpose: retention.Requested, Kind: old.kind}
	e.Archive, err = to.match(ctx, places, sound, end, func(a *archive.Archive) error { return to.readBackStart(ctx, a, dir, old, first, sound) })
	if retention.Decide(e) == retention.Keep {
		return fmt.Errorf("%w, so nothing was changed: %w", ErrLastCopy, err)
	}
	return nil
}

// checkEnd lets a backup take the place of later entries. That the other voters vote says nothing of where their logs start.
func (to Target) checkEnd(ctx context.Context, dir string, m Manifest) error {
	if to.RiskLoss || to.HeldFrom == nil {
		return nil
	}
	old := to.openOld()
	defer old.close()
	size, root := m.Size, (*verify.Hash)(nil)
	if old.Store != nil { // A damaged log still has a verified start.
		if err := to.checkHistory(dir, m, old.Store); err != nil {
			return err
		}
		size, root = old.Size(), rootAt(old.Store, old.Size())
	}
	copied, err := to.copiedUpTo(ctx, dir, m, old)
	if err != nil {
		return err
	}
	from, _, last := old.within(copied, retention.NoVoters)
	if from >= last {
		return nil
	}
	votersFrom, err := to.HeldFrom(ctx, to.newestMembership(dir, to.Data), retention.Wanted{From: from, Size: size, Root: root, Open: last > size, Lasting: disk.Lasts(to.FS, to.Data)})
	if err != nil {
		return err
	}
	e := retention.Evidence{Purpose: retention.Requested, Kind: old.kind}
	first, sound, end := old.within(copied, votersFrom)
	if root == nil { // Its index is damaged, so there is nothing to compare with.
		e.Kind, sound = retention.Damaged, first
	}
	if first >= end {
		e.Voters = retention.EnoughVoters
	} else if places, unread := to.archivePlaces(dir, m); unread != nil {
		return unread
	} else {
		e.Archive, err = to.match(ctx, places, sound, end, func(a *archive.Archive) error { return readBack(ctx, a, old.Store, first, sound, sound) })
	}
	if retention.Decide(e) == retention.Keep {
		return fmt.Errorf("%w, so nothing was changed: two voters do not hold those from index %d up to %d, and the archive does not give them: %w", ErrLastCopy, first, end, err)
	}
	return nil
}

// checkJournal lets a backup take the place of the entries that a voter has signed and not applied. A damaged log is kept, with its journal.
func (to Target) checkJournal(ctx context.Context, dir string, m Manifest) error {
	if to.RiskLoss || to.HeldFrom == nil {
		return nil
	}
	old := to.openOld()
	defer old.close()
	if old.Store == nil || old.journal.End <= max(old.Size(), m.Size) {
		return nil
	}
	from := max(old.Size(), m.Size)
	votersFrom, err := to.HeldFrom(ctx, to.newestMembership(dir, to.Data), retention.Wanted{From: from, Journal: old.journal, Lasting: disk.Lasts(to.FS, to.Data)})
	if err != nil || votersFrom <= from {
		return err
	}
	places, err := to.archivePlaces(dir, m)
	if err != nil {
		return err
	}
	e, end := retention.Evidence{Purpose: retention.Requested}, min(votersFrom, old.journal.End)
	if e.Archive, err = to.match(ctx, places, end, end, func(a *archive.Archive) error { return a.ReadBackSealed(ctx, from, end) }); retention.Decide(e) == retention.Keep {
		return fmt.Errorf("%w, so nothing was changed: its journal may have those from index %d up to %d, which two voters do not hold, and the archive does not give: %w", ErrLastCopy, from, end, err)
	}
	return nil
}

// match looks for a range in the archive at any of some places. Up to sound it is read back, and from there to its end only listed.
func (to Target) match(ctx context.Context, places []string, sound, end uint64, readSound func(*archive.Archive) error) (_ retention.Match, failures error) {
	if len(places) == 0 {
		return retention.Unseen, errors.New("the node knows of no archive")
	}
	for _, place := range places {
		a, err := to.OpenArchive(place)
		if err == nil && a.Folder() != "" {
			err = checkOutside(a.Folder(), to.Data)
		}
		if err == nil {
			err = a.Backs(ctx, to.FS, to.Data)
		}
		if err == nil {
			err = errors.Join(readSound(a), a.CheckRange(ctx, sound, end))
		}
		if err == nil && sound < end {
			return retention.Listed, nil
		} else if err == nil {
			return retention.Bytes, nil
		}
		failures = errors.Join(failures, err)
	}
	return retention.Unseen, failures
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

// readBack reads some entries from the archive, and verifies them against a log's trees at a size.
func readBack(ctx context.Context, a *archive.Archive, log *store.Store, from, to, size uint64) error {
	if from >= to {
		return nil
	}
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

// readBackStart reads some entries from before the backup's start, and makes sure that they are the old log's.
// It goes by the backup's trees, since wrong results are a reason to restore.
func (to Target) readBackStart(ctx context.Context, a *archive.Archive, dir string, old oldLog, from, end uint64) error {
	if from >= end {
		return nil
	}
	copied, err := store.Open(store.Options{FS: to.FS, Dir: dir, Genesis: to.Genesis, ReadOnly: true, Archive: a})
	if err != nil {
		return err
	}
	defer copied.Close()
	if err := readBack(ctx, a, copied, from, end, copied.First()); err != nil {
		return err
	}
	ours := rootAt(old.Store, end)
	if ours == nil { // Then the log is set aside.
		return nil
	}
	theirs, err := copied.Root(store.EntryTree, 0, end)
	if err == nil && theirs != *ours {
		return anotherHistory(end)
	}
	return err
}
