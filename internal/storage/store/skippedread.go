package store

import (
	"context"

	"tally/internal/storage/archive"
)

// skippedRecords reads the first of some records from a skipped log, or none. The archive has lost them, but its heads must prove them.
func (s *Store) skippedRecords(v *view, from, to uint64) []Record {
	skips, _ := s.skips() // The caller has the archive's error to report.
	for _, k := range skips {
		if k.moved && k.first <= from && from < k.end.Size() {
			records, _ := fromArchive(s, v, func(ctx context.Context, a *archive.Archive, base Anchor) ([]Record, error) {
				if _, err := a.Hash(ctx, base, EntryTree, 0, from); err != nil { // Then the folder need not be opened.
					return nil, err
				}
				return s.readSkipped(k, from, min(to, k.end.Size()), func(index uint64, r Record) error { return a.Verify(ctx, base, index, r) }), nil
			})
			if len(records) > 0 {
				return records
			}
		}
	}
	return nil
}

// readSkipped returns records up to the first that cannot be read or fails a check, or about a MiB of them.
func (s *Store) readSkipped(k skip, from, to uint64, check func(uint64, Record) error) (records []Record) {
	s.readingSkipped.Lock()
	defer s.readingSkipped.Unlock()
	old, err := s.OpenSetAside(k.dir)
	if err != nil {
		return nil
	}
	defer func() { _ = old.Close() }() // It is only read.
	for size := 0; from < to && size < 1<<20; from++ {
		r, err := old.Record(from)
		if err != nil || check(from, r) != nil {
			break
		}
		records, size = append(records, r), size+len(r.Entry.Command)+len(r.Entry.Attachment)+len(r.Result)
	}
	return records
}
