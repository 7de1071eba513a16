package retention

import (
	"errors"

	"tally/internal/storage/archive"
)

// noteSpoilt has the next step save a pack again, which a release could not read. If too many wait, the next release finds it again.
func (k *Keeper) noteSpoilt(first uint64) {
	select {
	case k.spoilt <- first:
	default:
	}
}

// mendSpoilt saves those packs from the log, or from one that is set aside. It raises no alarm, since the release has told the operator.
func (k *Keeper) mendSpoilt(a *archive.Archive) {
	for len(k.spoilt) > 0 {
		first := <-k.spoilt
		if a != nil && !k.options.Thin {
			_ = k.mendPack(a, first, first+archive.PackSize)
		}
	}
}

func (k *Keeper) mendPack(a *archive.Archive, from, to uint64) error {
	defer k.await()()
	if err := a.Identify(k.ctx); err != nil { // Or this may fill a bare mount point.
		return err
	}
	// Only results that the voters have agreed on may go to the archive.
	if from >= k.log.First() && to <= min(max(k.floor.Load(), k.agreed.Load()), k.log.Size()) {
		_, err := k.compareBytes(a, from, to)
		return err
	}
	skipped, err := k.log.SkippedLogs()
	for _, old := range skipped {
		if old.Moved && old.First <= from && to <= old.End.Size() {
			err = errors.Join(err, k.saveSkipped(a, old, from, to))
		}
	}
	return err
}
