package retention

import (
	"errors"
	"slices"
	"time"

	"tally/internal/storage/archive"
	"tally/internal/storage/store"
)

// Saving goes in order, and stands still at a lost pack whose copy here is thin or damaged. Later packs may be last copies too.

// unsavable reports that a save failed for this node's own copy, and not for the archive.
func unsavable(err error) bool {
	return errors.Is(err, archive.ErrThin) || errors.Is(err, store.ErrDamaged)
}

// detour is the passes through what follows an unsavable pack, a group at a time. They are no finding, so nothing is pruned by them.
type detour struct {
	next uint64
	due  time.Time
}

// takeDetour takes a step between the index at which saving stands and the end of a pack.
func (k *Keeper) takeDetour(d *detour, a *archive.Archive, from, limit uint64) error {
	began := time.Now()
	if began.Before(d.due) {
		return nil
	}
	from = max(packEnd(from), d.next)
	to := min(limit, from-from%archive.GroupSize+archive.GroupSize)
	err := k.saveMissing(a, from, to)
	if d.next = to; to == limit {
		d.next = 0
	}
	d.due = time.Now().Add(max(checkInterval, reviewRest*time.Since(began)))
	return err
}

// passLostPack lets a node that prunes go on past such a pack once it has been given up. The rest of the pack is set aside.
func (k *Keeper) passLostPack(a *archive.Archive, from, to uint64) error {
	if k.options.Retain == 0 {
		return nil
	}
	gaps, err := a.Gaps(k.ctx)
	if slices.ContainsFunc(gaps, func(gap archive.Gap) bool { return gap.First < to && gap.End > from }) {
		_, err = k.log.PassLostPack(from, to)
	}
	return err
}

// saveMissing saves each pack in a range that the archive lacks, if this node can.
func (k *Keeper) saveMissing(a *archive.Archive, from, to uint64) error {
	for from < to {
		k.waiting.Store(new(time.Now()))
		err := a.CheckRange(k.ctx, from, to)
		gone, ok := errors.AsType[archive.VanishedError](err)
		if !ok {
			return err
		}
		if err := k.saveMissing(a, from, gone.First); err != nil { // A listing need not show the first loss first.
			return err
		}
		for from = gone.First; from < gone.End; from += archive.PackSize {
			if err := a.Identify(k.ctx); err != nil { // Or this may fill a bare mount point.
				return err
			}
			if _, err := k.archive(a, archiveSource{Store: k.log, keeper: k}, from, from+archive.PackSize); err != nil && !unsavable(err) && !errors.Is(err, archive.ErrNoStart) {
				return err
			}
		}
	}
	return nil
}
