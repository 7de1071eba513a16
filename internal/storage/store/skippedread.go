package store

import (
	"context"
	"errors"

	"tally/internal/storage/archive"
	"tally/internal/storage/roots"
	"tally/verify"
)

// A skipped log may hold what the archive has lost. It may also be of another history, or have wrong results. So it gives
// only what the pack's head proves, or what leads to the pack's root. For that it must reach the pack's end, but need not have its start.

func isLostInArchive(err error) bool {
	return errors.Is(err, archive.ErrMissing) || errors.Is(err, archive.ErrDamaged)
}

// fromSkipped tries the skipped logs that meet a range, until read has no error.
func fromSkipped[T any](s *Store, from, to uint64, read func(old *Store, end uint64) (T, error)) (answer T, found bool) {
	skips, _ := s.skips() // The caller has the archive's error to report.
	for _, k := range skips {
		if !k.moved || k.first >= to || k.end.Size() <= from {
			continue
		}
		s.readingSkipped.Lock()
		old, err := s.OpenSetAside(k.dir)
		s.readingSkipped.Unlock()
		if err != nil {
			continue
		}
		answer, err := read(old, k.end.Size())
		if _ = old.Close(); err == nil { // It was only read.
			return answer, true
		}
	}
	return answer, false
}

// skippedRoots is a [roots.Source].
func (s *Store) skippedRoots(first roots.Subtree, count int) ([]roots.Node, error) {
	return roots.Each(first, count, func(of roots.Subtree) (roots.Node, error) {
		n, found := fromSkipped(s, of.End()*archive.PackSize-1, of.End()*archive.PackSize, func(old *Store, _ uint64) (roots.Node, error) {
			return old.ownRoots(of)
		})
		if !found {
			return n, roots.ErrUnknown
		}
		return n, nil
	})
}

func (s *Store) ownRoots(of roots.Subtree) (roots.Node, error) {
	v := s.view.Load()
	if err := v.reaches(of.End() * archive.PackSize); err != nil {
		return roots.Node{}, err
	}
	return s.rootsInLog(v, of)
}

// provePack checks that another log has this one's entries and results in the pack of an index.
func (s *Store) provePack(v *view, old *Store, index uint64) error {
	pack := index / archive.PackSize
	claimed, err := old.ownRoots(roots.Subtree{N: pack})
	if err != nil {
		return err
	}
	return s.askArchive(v, func(ctx context.Context, a *archive.Archive, base Anchor) error {
		return a.VerifyPack(ctx, base, pack, claimed)
	})
}

// skippedSubtree gives a hash from within a pack.
func (s *Store) skippedSubtree(v *view, tree Tree, level int, n uint64) (verify.Hash, bool) {
	if level >= roots.PackLevel {
		return verify.Hash{}, false
	}
	end := (n>>(roots.PackLevel-level) + 1) * archive.PackSize
	return fromSkipped(s, end-1, end, func(old *Store, _ uint64) (verify.Hash, error) {
		if err := s.provePack(v, old, n<<level); err != nil {
			return verify.Hash{}, err
		}
		return old.subtree(old.view.Load(), tree, level, n)
	})
}

// skippedRecords returns records of one pack, up to the first that cannot be read or proved, or about a MiB of them.
func (s *Store) skippedRecords(v *view, from, to uint64) ([]Record, bool) {
	to = min(to, from-from%archive.PackSize+archive.PackSize)
	return fromSkipped(s, from, from+1, func(old *Store, end uint64) (records []Record, err error) {
		proved := s.provePack(v, old, from) == nil
		for index, size := from, 0; index < min(to, end) && size < 1<<20; index++ {
			r, err := old.Record(index)
			if err == nil && !proved {
				err = s.askArchive(v, func(ctx context.Context, a *archive.Archive, base Anchor) error { return a.Verify(ctx, base, index, r) })
			}
			if err != nil && index == from {
				return nil, err
			} else if err != nil {
				break
			}
			records, size = append(records, r), size+len(r.Entry.Command)+len(r.Entry.Attachment)+len(r.Result)
		}
		return records, nil
	})
}
