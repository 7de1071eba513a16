package store

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"tally/internal/storage/archive"
	"tally/internal/storage/roots"
	"tally/verify"
)

// Severed is an entry that only an earlier certificate proves.
type Severed = archive.Severed

var errNotSevered = errors.New("today's tree proves that entry")

// Severed returns an entry that Record cannot prove because of a loss in the archive, from a sealed pack or a skipped log.
// known has the memberships that the node has verified.
func (s *Store) Severed(known *verify.History, index uint64) (Severed, error) {
	_, lost := s.Record(index)
	if !isLostInArchive(lost) {
		return Severed{}, cmp.Or(lost, errNotSevered)
	}
	v := s.view.Load()
	if index >= v.first() {
		return Severed{}, lost
	}
	// No signature counts against a hash that today's tree still has.
	leaf, noLeaf := s.subtree(v, EntryTree, 0, index)
	level := min(roots.PackLevel, v.peakOver(index).Level)
	_, noPack := s.subtree(v, EntryTree, level, index>>level)
	var found []Severed
	if noLeaf == nil || isLostInArchive(noPack) {
		lost = cmp.Or(s.askArchive(v, func(ctx context.Context, a *archive.Archive, _ Anchor) error {
			sealed, err := a.Severed(ctx, known, index)
			if err == nil {
				found = append(found, sealed)
			}
			return err
		}), lost)
	}
	for _, e := range append(found, s.severedAside(index)...) {
		if e.Certificate.Size <= v.size && e.Check(known) == nil && (isLostInArchive(noLeaf) || noLeaf == nil && leaf == e.Entry.Leaf()) {
			return e, nil
		}
	}
	return Severed{}, lost
}

// severedAside gives the entry under the last certificate of each skipped log that has it. It also gives it under the first one
// that covers it, since a successor may have abandoned the log's end.
func (s *Store) severedAside(index uint64) (found []Severed) {
	holds := func(k skip) bool { return k.first <= index && index < k.end.Size() }
	s.eachSkipped(s.caller, holds, func(old *Store) {
		record, err := old.Record(index)
		if err != nil {
			return
		}
		for _, from := range slices.Compact([]uint64{old.Size(), index}) {
			block, err := old.Locate(from, 0)
			if err != nil {
				continue
			}
			if proof, err := old.ProveInclusion(EntryTree, index, block.Certificate.Size); err == nil {
				found = append(found, Severed{Entry: record.Entry, Receipt: verify.Receipt{Index: index, Certificate: block.Certificate, Proof: proof}})
			}
		}
	})
	return found
}

// ReplayArchive is [archive.Archive.Replay]. again says that a failure may pass.
func (s *Store) ReplayArchive(known *verify.History, at *Anchor, apply archive.Apply) (again bool, _ error) {
	err := s.askArchive(s.view.Load(), func(ctx context.Context, a *archive.Archive, _ Anchor) error { return a.Replay(ctx, known, at, apply) })
	return s.HasArchive() && !isLostInArchive(err), err
}

// Replayed is [archive.Archive.Replayed].
func (s *Store) Replayed(replayed Anchor, e Severed) (outcome []byte, _ error) {
	err := s.askArchive(s.view.Load(), func(ctx context.Context, a *archive.Archive, _ Anchor) (err error) {
		outcome, err = a.Replayed(ctx, replayed, e)
		return err
	})
	return outcome, err
}
