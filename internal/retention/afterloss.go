package retention

import (
	"errors"
	"time"

	"tally/internal/storage/archive"
)

// saveAfterLoss takes a step through the packs that follow a lost one which this node cannot save again. They may be last copies.
func (k *Keeper) saveAfterLoss(a *archive.Archive, from, limit uint64) error {
	start := packEnd(from)
	// Unless the log starts inside the lost pack, ordinary steps go on from the new head, and only a check's finding stops the pruning.
	goesOn := from == start
	if goesOn && k.vanished == nil || time.Now().Before(k.detour.due) {
		return nil
	}
	err := a.CheckRange(k.ctx, start, start+archive.PackSize)
	if _, gone := errors.AsType[archive.VanishedError](err); gone { // Its seal is dated, since the loss may yet be given up.
		err = a.SaveAfterLoss(k.ctx, archiveSource{Store: k.log, keeper: k, dated: true}, start)
	}
	if err != nil || goesOn {
		limit = start
	}
	err = errors.Join(err, k.takeDetour(&k.detour, a, start, limit))
	k.passesLoss = err == nil
	return err
}

// rewindPastLoss looks at the first group of this node's log, since a check stays with an earlier loss, and has what is missing saved again.
// It goes back only to where saving can go on, or new packs would wait too. A later check tries again after any failure.
func (k *Keeper) rewindPastLoss() {
	a, start, end := k.current, packEnd(k.log.First()), packStart(k.archived.Load())
	if k.options.Thin || start >= end {
		return
	}
	gone, lacks := errors.AsType[archive.VanishedError](a.CheckListed(k.ctx, start, end))
	if !lacks || a.Identify(k.ctx) != nil { // Or this may fill a bare mount point.
		return
	}
	if gone.First > start || a.SaveAfterLoss(k.ctx, archiveSource{Store: k.log, keeper: k, dated: true}, start) == nil {
		k.rewind(gone.First)
	}
}
