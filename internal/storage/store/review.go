package store

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"tally/internal/storage/archive"
	"tally/internal/storage/disk"
)

// reviewKey names a skipped log, and how it is reviewed. A folder's number can be used again.
type reviewKey struct {
	dir        string
	first, end uint64
	readsBack  bool // a listing is not enough
	mayDrop    bool
}

// review is the passes through one skipped log. A pass saves again what the archive lacks of it, and one that leaves nothing lacking deletes it.
type review struct {
	next     uint64
	began    time.Time // this pass
	due      time.Time // the next step
	err      error     // of the last step
	unsaved  error     // the first pack that this pass could not save
	stranded error     // and the last pass
}

// stranded names the first skipped log with entries that the archive lacks, and says why they could not be saved.
func (k *retention) stranded() (dir string, why error) {
	for key, r := range k.reviews {
		if r.stranded != nil && (why == nil || key.dir < dir) {
			dir, why = key.dir, r.stranded
		}
	}
	return dir, why
}

// reviewSkipped takes a step in each skipped log, so that one which must stay holds up no other.
func (s *Store) reviewSkipped(use ArchiveUse, mayDrop bool) (more bool, err error) {
	skips, err := s.skips()
	// A voter too goes by the log at first, until it has its state. It then has no finding, and so deletes nothing.
	archived := use.Checked
	if use.Keep || use.Unlogged {
		archived = max(archived, s.archivedSize())
	}
	before := s.archiving.reviews
	s.archiving.reviews = map[reviewKey]*review{}
	for _, k := range skips {
		if !k.moved || k.end.Size() > packStart(archived) {
			continue
		}
		key := reviewKey{k.dir, k.first, k.end.Size(), mayDrop && !s.options.Thin, mayDrop}
		r := cmp.Or(before[key], &review{next: k.first})
		if s.archiving.reviews[key] = r; !time.Now().Before(r.due) {
			if r.err = s.reviewStep(use.Archive, k, key, r); r.err != nil {
				r.err, r.due = fmt.Errorf("the entries in %s: %w", k.dir, r.err), time.Now().Add(checkInterval)
			}
			more = more || r.next > k.first && r.err == nil
		}
		err = errors.Join(err, r.err)
	}
	return more, err
}

func packStart(index uint64) uint64 { return index - index%archive.PackSize }

// packEnd rounds an index up to the start of a pack.
func packEnd(index uint64) uint64 { return packStart(index + archive.PackSize - 1) }

func (s *Store) reviewStep(a *archive.Archive, k skip, key reviewKey, r *review) error {
	defer s.archiving.await()()
	if err := a.Identify(s.ctx); err != nil {
		return err
	}
	if r.next == k.first {
		r.began, r.unsaved = time.Now(), nil
	}
	check := func(from, to uint64) error { return s.checkObjects(a, from, to) }
	from, to := r.next, min(key.end, r.next-r.next%archive.GroupSize+archive.GroupSize)
	if key.readsBack {
		check = func(from, to uint64) error { return a.ReadBack(s.ctx, k.end, from, to) }
		to = min(key.end, packStart(from)+archive.PackSize)
	}
	err := check(from, to)
	// The step ends before the first pack that lacks an object, or is that pack. A listing need not show that one first.
	for to > packStart(from)+archive.PackSize {
		gone, ok := errors.AsType[archive.VanishedError](err)
		if !ok {
			break
		}
		to = max(gone.First, packStart(from)+archive.PackSize)
		err = check(from, to)
	}
	if errors.Is(err, archive.ErrMissing) || errors.Is(err, archive.ErrDamaged) || disk.IsUnreadable(err) {
		if saveErr := s.saveSkipped(a, k, from, to); saveErr != nil {
			r.unsaved = cmp.Or(r.unsaved, fmt.Errorf("%w; %w", err, saveErr))
		} else {
			r.unsaved = cmp.Or(r.unsaved, check(from, to))
		}
	} else if err != nil {
		return err
	}
	whole := r.next == k.first && to == key.end
	if r.next = to; to < key.end {
		return nil
	}
	r.next, r.stranded = k.first, r.unsaved
	if r.unsaved != nil || !key.mayDrop {
		r.due = time.Now().Add(max(checkInterval, reviewRest*time.Since(r.began)))
		return nil
	}
	if !whole { // The first packs were seen a while ago.
		if err := s.checkObjects(a, k.first, key.end); err != nil {
			return err
		}
	}
	if err := a.Identify(s.ctx); err != nil { // Or a save may have filled a bare mount point.
		return err
	}
	s.checkpointing.Lock()
	defer s.checkpointing.Unlock()
	return disk.RemoveAll(s.options.FS, k.dir) // It goes by name, so the note is last.
}

// reviewRest is how many times as long as a pass took the next one waits, for a log that stays.
const reviewRest = 10

// saveSkipped saves one pack of a skipped log.
func (s *Store) saveSkipped(a *archive.Archive, k skip, from, to uint64) error {
	if s.options.Thin {
		return errors.New("a thin node lacks the attachments")
	} else if to-from != archive.PackSize {
		return errors.New("the folder holds only part of that pack")
	}
	old, err := Open(Options{FS: s.options.FS, Dir: k.dir, Genesis: s.options.Genesis, ReadOnly: true})
	if err != nil {
		return err
	}
	defer func() { _ = old.Close() }() // It is only read.
	// The snapshot may have been taken because this node's results were wrong.
	base := s.view.Load().base.Anchor
	end, err := old.Anchor(max(to, packStart(min(k.end.Size(), base.Size()))))
	if err == nil {
		err = a.Extends(s.ctx, base, end)
	}
	if err != nil {
		return fmt.Errorf("its results cannot be shown to be the agreed ones: %w", err)
	}
	_, err = a.Save(s.ctx, archiveSource{old}, from, to)
	return err
}
