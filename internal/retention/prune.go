package retention

import (
	"errors"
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
	if !use.Keep && !k.surplus.due(k.log.BytesBetween(first, limit) >= k.options.Retain/4) {
		return false, k.surplus.err
	}
	if limit, err = k.log.Prunable(limit); err != nil || limit <= first {
		return false, err
	}
	e.Watched = !use.Keep && use.Watched != nil && first >= *use.Watched
	end := k.stepEnd(first, limit, k.dropped)
	if !use.Keep && e.wouldDelete(Roots) { // That is cheap, so one step does.
		end = limit
	} else if e.Kind == Full && first%archive.PackSize != 0 {
		e.Kind, end = Remnant, packEnd(first)
	}
	if e.Archive, err = k.examine(use, e, first, end); Decide(e) != Delete {
		k.surplus = listing{time.Now(), err}
		return false, err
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

// examine compares some entries with the archive, as cheaply as may let them go.
func (k *Keeper) examine(use Use, e Evidence, from, to uint64) (match Match, err error) {
	defer k.await()()
	a := use.Archive
	if err := k.list(use, e.Kind, from, to); err != nil {
		return Unseen, err
	}
	if e.Kind == Remnant {
		var anchor archive.Anchor
		if anchor, err = k.log.Anchor(to); err == nil {
			match, err = readBack(k.ctx, a, anchor, from, to)
		}
	} else if e.wouldDelete(Roots) {
		match, err = k.compareRoots(a, from, to)
	}
	if err == nil && !e.wouldDelete(match) {
		match, err = k.compareBytes(a, from, to)
	}
	if !e.wouldDelete(match) {
		return match, err
	}
	if err := a.Identify(k.ctx); err != nil { // The comparison may have filled a bare mount point.
		return Unseen, err
	}
	return match, nil
}

// list comes before a comparison, so that a loss is reported, and what else went with it is saved again.
func (k *Keeper) list(use Use, kind Kind, from, to uint64) error {
	a := use.Archive
	if use.Keep {
		err := a.Check(k.ctx, from, k.archivedSize())
		if err == nil && kind == Thin { // A comparison of roots would not miss a part.
			err = k.checkObjects(a, kind, from, to)
		}
		return k.noteVanished(err)
	}
	err := a.Identify(k.ctx)
	if err == nil {
		err = k.checkObjects(a, kind, from, to)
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
