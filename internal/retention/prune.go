package retention

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"tally/internal/storage/archive"
)

// listInterval is the time between prunes of a node that does not keep the archive, unless a quarter of Retain is waiting.
const listInterval = time.Minute

// dropSurplus prunes one step. The entries may have been saved long ago, and this is the last moment at which they can be saved again.
func (k *Keeper) dropSurplus(use Use, e Evidence) (more bool, err error) {
	first := k.log.First()
	limit, err := k.log.Surplus(min(k.Archived(), k.floor.Load()))
	if err != nil || limit <= first {
		return false, err
	}
	if (!use.Keep || errors.Is(k.surplus.err, errOnlyCopy)) && !k.surplus.due(k.log.BytesBetween(first, limit) >= k.options.Retain/4) {
		return false, k.surplus.err
	}
	if limit, err = k.log.Prunable(limit); err != nil || limit <= first {
		return false, err
	}
	end := k.stepEnd(first, limit, k.dropped)
	if first%archive.PackSize != 0 {
		end = packEnd(first)
	}
	unique := CheckUnique(k.ctx, k.log, first, end, FromArchive(use.Archive))
	if e.Unique = unique != nil; e.wouldDelete(Bytes) {
		e.Archive, end, err = k.examineAlike(use, first, end)
	}
	if Decide(e) == Keep {
		k.surplus = listing{time.Now(), cmp.Or(unique, err)}
		return false, k.surplus.err
	}
	if Decide(e) == SetAside {
		if err := k.log.ExtractBefore(end); err != nil {
			k.surplus = listing{time.Now(), fmt.Errorf("%w of the entries from index %d up to %d, and prunes on once it can copy them aside: %v", errOnlyCopy, first, end, err.Error())}
			return false, k.surplus.err
		}
	}
	k.surplus = listing{at: time.Now()}
	if use.Keep {
		k.noteRegained(use.Archive, first, end)
	}
	if k.dropped = end - first; end < limit {
		k.surplus = listing{}
	}
	err = k.log.Prune(end)
	return err == nil && end < limit, err
}

// examineAlike is examine, but ends early so that no pack which was given up shares a verdict with one that was not.
func (k *Keeper) examineAlike(use Use, from, to uint64) (_ Match, end uint64, _ error) {
	match, err := k.examine(use, from, to)
	if match != GivenUp {
		return match, to, err
	}
	given, listErr := use.Archive.GivenUpTo(k.ctx, from)
	if listErr != nil {
		return Unseen, to, listErr
	} else if given > 0 && !k.log.Full() { // A full disk has room for one pack at a time.
		return match, min(to, given), err
	}
	match, err = k.examine(use, from, packEnd(from+1))
	return match, packEnd(from + 1), err
}

// examine compares some entries with the archive.
func (k *Keeper) examine(use Use, from, to uint64) (match Match, err error) {
	defer k.await()()
	a := use.Archive
	compare, checkObjects := k.compareBytes, a.CheckRange
	if k.options.Thin || from%archive.PackSize != 0 { // The archive takes only whole packs, so a gap is nothing to save again.
		compare, checkObjects = k.readBackPacks, a.CheckWanted
	}
	if err := k.list(use, checkObjects, from, to); err != nil {
		return Unseen, err
	}
	if match, err = compare(a, from, to); err != nil {
		return match, err
	}
	if err := a.Backs(k.ctx, k.options.FS, k.options.Dir); err != nil { // The comparison may have filled a bare mount point.
		return Unseen, err
	}
	return match, nil
}

// list comes before a comparison, so that a loss is reported, and what else went with it is saved again.
func (k *Keeper) list(use Use, checkObjects func(ctx context.Context, from, to uint64) error, from, to uint64) error {
	a := use.Archive
	if use.Keep {
		err := a.Check(k.ctx, from, k.archivedSize())
		if err == nil && k.options.Thin { // A full node saves a missing part as it compares.
			err = checkObjects(k.ctx, from, to)
		}
		return k.noteVanished(err)
	}
	err := a.Identify(k.ctx)
	if err == nil {
		err = checkObjects(k.ctx, from, to)
	}
	if _, gone := errors.AsType[archive.VanishedError](err); gone { // This node may hold the last copy.
		k.aloneUntil = time.Now().Add(listInterval)
	}
	return err
}

// listing is the last look of a node that does not keep the archive.
type listing struct {
	at  time.Time
	err error
}

// due reports whether to look again. pressing says that much is waiting to be dropped.
func (l listing) due(pressing bool) bool {
	if l.err != nil {
		return time.Since(l.at) >= checkInterval
	}
	return pressing || time.Since(l.at) >= listInterval
}
