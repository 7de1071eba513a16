package retention

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"time"

	"tally/internal/storage/archive"
	"tally/internal/storage/store"
)

// reviewKey names a skipped log, and how it is reviewed. A folder's number can be used again.
type reviewKey struct {
	dir        string
	first, end uint64
	mayDrop    bool
}

// review is the passes through one skipped log. A pass saves again what the archive lacks of it, and one that leaves nothing lacking deletes it.
type review struct {
	next     uint64
	began    time.Time // this pass
	due      time.Time // the next step
	err      error     // of the last step
	weakest  Match     // of this pass
	unsaved  error     // the first pack that this pass could not save
	stranded error     // and the last pass
}

// stranded names the first skipped log with entries that the archive lacks, and says why they could not be saved.
func (k *Keeper) stranded() (dir string, why error) {
	for key, r := range k.reviews {
		if r.stranded != nil && (why == nil || key.dir < dir) {
			dir, why = key.dir, r.stranded
		}
	}
	return dir, why
}

// reviewSkipped takes a step in each skipped log, so that one which must stay holds up no other.
func (k *Keeper) reviewSkipped(use Use, e Evidence, mayDrop bool) (more bool, err error) {
	skips, err := k.log.SkippedLogs()
	// A voter too goes by the log at first, until it has its state. It then has no finding, and so deletes nothing.
	archived := use.Checked
	if use.Keep || use.Unlogged {
		archived = max(archived, k.archivedSize())
	}
	before := k.reviews
	k.reviews = map[reviewKey]*review{}
	for _, old := range skips {
		if !old.Moved || old.End.Size() > packStart(archived) {
			continue
		}
		key := reviewKey{old.Dir, old.First, old.End.Size(), mayDrop}
		r := cmp.Or(before[key], &review{next: old.First})
		if k.reviews[key] = r; !time.Now().Before(r.due) {
			if r.err = k.reviewStep(use.Archive, old, e, mayDrop, r); r.err != nil {
				r.err, r.due = fmt.Errorf("the entries in %s: %w", old.Dir, r.err), time.Now().Add(checkInterval)
				if mayDrop { // Nobody knows how long this lasts, or what it does to the packs that were read before.
					r.next = old.First
				}
			}
			more = more || r.next > old.First && r.err == nil
		}
		err = errors.Join(err, r.err)
	}
	return more, err
}

// reviewStep looks for the next part of a skipped log in the archive, and saves it if need be. After the last part it asks whether the log may go.
func (k *Keeper) reviewStep(a *archive.Archive, old store.Skipped, e Evidence, mayDrop bool, r *review) error {
	defer k.await()()
	if err := a.Identify(k.ctx); err != nil {
		return err
	}
	if r.next == old.First {
		r.began, r.unsaved, r.weakest = time.Now(), nil, Bytes
	}
	from, end := r.next, old.End.Size()
	to, look := min(end, packStart(from)+archive.PackSize), func(to uint64) (Match, error) { return readBack(k.ctx, a, old.End, from, to) }
	if !mayDrop { // It only looks for what to save, so a listing does.
		to, look = min(end, groupEnd(from)), func(to uint64) (Match, error) { return Listed, a.CheckRange(k.ctx, from, to) }
	}
	match, err := look(to)
	// The step ends before the first pack that lacks an object, or is that pack. A listing need not show that one first.
	for to > packStart(from)+archive.PackSize {
		gone, ok := errors.AsType[archive.VanishedError](err)
		if !ok {
			break
		}
		to = max(gone.First, packStart(from)+archive.PackSize)
		match, err = look(to)
	}
	if err != nil && !isLoss(err) {
		return err
	} else if err != nil && !e.wouldDelete(match) {
		if saveErr := k.saveSkipped(a, old, from, to); saveErr != nil {
			err = fmt.Errorf("%w; %w", err, saveErr)
		} else {
			match, err = look(to)
		}
		r.unsaved = cmp.Or(r.unsaved, err)
	}
	whole := from == old.First && to == end
	if r.next, r.weakest = to, min(r.weakest, match); to < end {
		return nil
	}
	r.next, r.stranded, e.Archive = old.First, r.unsaved, r.weakest
	if Decide(e) == Delete {
		r.stranded = checkUniqueAside(k.ctx, k.log, old.Dir, old.First, end, a)
		e.Unique = r.stranded != nil
	}
	if Decide(e) != Delete {
		r.due = time.Now().Add(max(checkInterval, reviewRest*time.Since(r.began)))
		return nil
	}
	if !whole { // The first packs were seen a while ago.
		if err := a.CheckRange(k.ctx, old.First, end); err != nil {
			return err
		}
	}
	if err := a.Backs(k.ctx, k.options.FS, k.options.Dir); err != nil { // Or a save may have filled a bare mount point.
		return err
	}
	return k.log.RemoveSkipped(old)
}

// reviewRest is how many times as long as a pass took the next one waits, for a log that stays.
const reviewRest = 10

// saveSkipped saves one pack of a skipped log.
func (k *Keeper) saveSkipped(a *archive.Archive, old store.Skipped, from, to uint64) error {
	if k.options.Thin {
		return errors.New("a thin node lacks the attachments")
	} else if to-from != archive.PackSize {
		return fmt.Errorf("the folder holds the entries from index %d up to %d, and %s of that pack", from, to, lacking(from, to))
	}
	opened, err := k.log.OpenSetAside(old.Dir)
	if err != nil {
		return err
	}
	defer func() { _ = opened.Close() }() // It is only read.
	// The snapshot may have been taken because this node's results were wrong.
	base := k.log.Base()
	end, err := opened.Anchor(max(to, packStart(min(old.End.Size(), base.Size()))))
	if err == nil {
		err = a.Extends(k.ctx, base, end)
	}
	if err != nil {
		return fmt.Errorf("its results cannot be shown to be the agreed ones: %w", err)
	}
	source := archiveSource{Store: opened, keeper: k}
	if _, err = a.Save(k.ctx, source, from, to); err != nil {
		return err
	}
	return a.Compare(k.ctx, source, from, to) // A save goes by a server's checksum, which does not show damage.
}

// lacking names the rest of the pack that has some entries.
func lacking(from, to uint64) string {
	var rest []string
	for _, run := range [][2]uint64{{packStart(from), from}, {to, packEnd(to)}} {
		if run[0] < run[1] {
			rest = append(rest, fmt.Sprintf("from index %d up to %d", run[0], run[1]))
		}
	}
	return "lacks those " + strings.Join(rest, " and ")
}
