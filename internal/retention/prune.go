package retention

import (
	"cmp"
	"errors"
	"time"

	"tally/internal/storage/archive"
)

// listInterval is the time between prunes of a node that does not keep the archive, unless a quarter of Retain is waiting.
const listInterval = time.Minute

// dropSurplus prunes one step. The entries may have been saved long ago, and this is the last moment at which they can be saved again.
func (k *Keeper) dropSurplus(use Use) (more bool, err error) {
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
	end := k.stepEnd(first, limit, k.dropped)
	switch {
	case use.Keep:
		err = k.compare(use.Archive, first, end)
	case k.options.Thin || use.Watched != nil && first >= *use.Watched:
		end = limit
		err = k.list(use.Archive, first, end, false)
	default: // The voters may have dropped these entries long ago, and this may be the last good copy.
		err = k.list(use.Archive, first, end, true)
	}
	if err != nil {
		return false, err
	}
	if use.Keep {
		k.noteRegained(use.Archive, first, end)
	}
	if k.dropped = end - first; end < limit {
		k.surplus = listing{}
	}
	err = k.log.Prune(end)
	return err == nil && end < limit, err
}

// compare makes sure that the archive holds every byte of some entries. A thin node has not the bytes, and is never the last copy.
func (k *Keeper) compare(a *archive.Archive, from, to uint64) error {
	defer k.await()()
	// The listing comes first, so that a loss is reported, and what else went with it is saved again.
	err := k.noteVanished(a.Check(k.ctx, from, k.archivedSize()))
	if err == nil && k.options.Thin {
		err = cmp.Or(k.noteVanished(k.checkObjects(a, from, to)), k.compareRoots(a, from, to))
	} else if err == nil {
		return k.compareBytes(a, from, to)
	}
	if err != nil {
		return err
	}
	return a.Identify(k.ctx)
}

// compareBytes writes again what differs. Entries from a time when the node was thin can only be read back.
func (k *Keeper) compareBytes(a *archive.Archive, from, to uint64) error {
	err := a.Compare(k.ctx, archiveSource{k.log, k}, from, to)
	if errors.Is(err, archive.ErrThin) {
		var anchor archive.Anchor
		if anchor, err = k.log.Anchor(to); err == nil {
			err = a.ReadBack(k.ctx, anchor, from, to)
		}
	}
	if err != nil {
		return err
	}
	return a.Identify(k.ctx) // Or the comparison may have filled a bare mount point.
}

// list is compare for a node that takes the voters' word for the rest of the archive. Hundreds of those could not all read the bytes.
func (k *Keeper) list(a *archive.Archive, from, to uint64, bytesToo bool) error {
	defer k.await()()
	err := a.Identify(k.ctx)
	if err == nil {
		err = k.checkObjects(a, from, to)
	}
	if _, gone := errors.AsType[archive.VanishedError](err); gone { // This node may hold the last copy.
		k.aloneUntil = time.Now().Add(listInterval)
	} else if err == nil && bytesToo {
		err = k.compareBytes(a, from, to)
	} else if err == nil {
		err = k.compareRoots(a, from, to)
	}
	k.surplus = listing{time.Now(), err}
	return err
}

// compareRoots makes sure that each pack's head is of this log. An object with the right name may hold another history.
func (k *Keeper) compareRoots(a *archive.Archive, from, to uint64) error {
	for end := packStart(from) + archive.PackSize; end <= to; end += archive.PackSize {
		k.waiting.Store(new(time.Now()))
		anchor, err := k.log.Anchor(end)
		if err == nil {
			err = a.Confirm(k.ctx, anchor)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// checkObjects makes sure that no object of some entries is gone. A thin node cannot save what was given up, so it does not wait for that.
func (k *Keeper) checkObjects(a *archive.Archive, from, to uint64) error {
	if k.options.Thin {
		return a.CheckWanted(k.ctx, from, to)
	}
	return a.CheckRange(k.ctx, from, to)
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
