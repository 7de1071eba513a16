package store

import (
	"errors"
	"path/filepath"
	"slices"

	"tally/internal/storage/disk"
	"tally/verify"
)

// ExtractBefore is Prune for sound entries that have no other copy. They become a small log of their own, which is set aside like
// one that a snapshot has skipped. Only package retention may decide that. A crash before its note is written leaves only copies.
func (s *Store) ExtractBefore(end uint64) error {
	skips, err := s.skips()
	if err != nil {
		return err
	}
	base := s.Base()
	if end > base.Size() && !slices.ContainsFunc(skips, func(k skip) bool { return k.moved && k.first <= base.Size() && k.end.Size() >= end }) {
		dir, err := s.newSetAside()
		if err != nil {
			return err
		}
		if err := s.extract(dir, base, end); err != nil {
			return errors.Join(err, disk.RemoveAll(s.options.FS, dir))
		}
	}
	return s.Prune(end)
}

func (s *Store) extract(dir string, base Anchor, end uint64) error {
	last, err := s.Anchor(end)
	if err != nil {
		return err
	}
	o := s.options
	copied, err := Open(Options{FS: o.FS, Dir: dir, Genesis: o.Genesis, Thin: o.Thin, SegmentSize: uint64(s.log.length), Manual: true})
	if err != nil {
		return err
	}
	if err := errors.Join(s.copyBlocks(copied, base, end), copied.Close()); err != nil {
		return err
	}
	if err := disk.WriteFile(o.FS, filepath.Join(dir, headName), nil); err != nil { // as keepLabels does
		return err
	}
	return disk.WriteFile(o.FS, filepath.Join(dir, skippedName), skip{first: base.Size(), end: last}.encode())
}

// copyBlocks fills a new store from a base up to the first certificate at or after an index.
func (s *Store) copyBlocks(to *Store, base Anchor, end uint64) error {
	handovers, tree := s.Handovers(), base.Entries.Clone()
	if base.Size() > 0 {
		earlier := slices.DeleteFunc(s.Handovers(), func(h verify.Handover) bool { return h.Certificate.Size > base.Size() })
		if err := to.Install(base, earlier); err != nil {
			return err
		}
	}
	for to.Size() < end {
		span, err := s.Locate(to.Size(), 0)
		if err != nil {
			return err
		}
		block, err := span.Hash()
		if err != nil {
			return err
		}
		if block.Runs[0] = tree.PushRun(block.Runs[0]); tree.Root() != span.Certificate.Root {
			return ErrDamaged
		}
		record := blockRecord{first: span.First, ending: span.Ending}
		if i := slices.IndexFunc(handovers, func(h verify.Handover) bool { return h.Certificate.Size == tree.Size() }); i >= 0 {
			record.handover = &handovers[i]
		}
		if err = to.appendBlock(record, block.Runs, nil, func(Early) [][]byte { return span.Results() }); err == nil && to.Status().Unsynced > maxUnwritten {
			err = to.Sync()
		}
		if err != nil {
			return err
		}
	}
	return nil
}
