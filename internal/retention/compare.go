package retention

import (
	"context"
	"errors"
	"time"

	"tally/internal/storage/archive"
	"tally/internal/storage/disk"
)

// These gather a Match. With Unseen they also give the reason.

// isLoss tells an object that is gone or spoilt from an archive that does not answer.
func isLoss(err error) bool {
	return errors.Is(err, archive.ErrMissing) || errors.Is(err, archive.ErrDamaged) || disk.IsUnreadable(err)
}

// matched gives the match that a check of one pack has shown.
func matched(ctx context.Context, a *archive.Archive, index uint64, passed Match, err error) (Match, error) {
	if err == nil {
		return passed, nil
	} else if !isLoss(err) {
		return Unseen, err
	}
	if end, listErr := a.GivenUpTo(ctx, index); listErr == nil && end > 0 {
		return GivenUp, err
	}
	return Unseen, err
}

// readBack verifies some entries of one pack against a log's trees. It needs none of that log's bytes.
func readBack(ctx context.Context, a *archive.Archive, anchor archive.Anchor, from, to uint64) (Match, error) {
	return matched(ctx, a, from, Bytes, a.ReadBack(ctx, anchor, from, to))
}

// compareRoots makes sure that each pack's head is of this log. An object with the right name may hold another history.
func (k *Keeper) compareRoots(a *archive.Archive, from, to uint64) (Match, error) {
	weakest := Roots
	for end := packStart(from) + archive.PackSize; end <= to; end += archive.PackSize {
		k.waiting.Store(new(time.Now()))
		anchor, err := k.log.Anchor(end)
		if err != nil {
			return Unseen, err
		}
		match, err := matched(k.ctx, a, end-1, Roots, a.CompareRoots(k.ctx, anchor))
		if weakest = min(weakest, match); match == Unseen {
			return Unseen, err
		}
	}
	return weakest, nil
}

// compareBytes writes again what differs. Entries from a time when the node was thin can only be read back.
func (k *Keeper) compareBytes(a *archive.Archive, from, to uint64) (Match, error) {
	err := a.Compare(k.ctx, archiveSource{Store: k.log, keeper: k}, from, to)
	if errors.Is(err, archive.ErrThin) {
		var anchor archive.Anchor
		if anchor, err = k.log.Anchor(to); err == nil {
			err = a.ReadBack(k.ctx, anchor, from, to)
		}
	}
	if err != nil {
		return Unseen, err
	}
	return Bytes, nil
}

// checkObjects makes sure that no object of some entries is gone. It passes over what was given up, if that would not keep them.
func (k *Keeper) checkObjects(a *archive.Archive, kind Kind, from, to uint64) error {
	if (Evidence{Kind: kind}).wouldDelete(GivenUp) {
		return a.CheckWanted(k.ctx, from, to)
	}
	return a.CheckRange(k.ctx, from, to)
}

func kindOf(thin bool) Kind {
	if thin {
		return Thin
	}
	return Full
}

func packStart(index uint64) uint64 { return index - index%archive.PackSize }

// packEnd rounds an index up to the start of a pack.
func packEnd(index uint64) uint64 { return packStart(index + archive.PackSize - 1) }

// groupEnd is the end of the group that holds an index.
func groupEnd(index uint64) uint64 { return index - index%archive.GroupSize + archive.GroupSize }
