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

// compareBytes writes again what differs. Entries that lack their attachments can only be read back.
func (k *Keeper) compareBytes(a *archive.Archive, from, to uint64) (Match, error) {
	err := a.Compare(k.ctx, archiveSource{Store: k.log, keeper: k}, from, to)
	if errors.Is(err, archive.ErrThin) {
		return k.readBackPacks(a, from, to)
	} else if err != nil {
		return Unseen, err
	}
	return Bytes, nil
}

// readBackPacks is readBack for any entries of the log.
func (k *Keeper) readBackPacks(a *archive.Archive, from, to uint64) (Match, error) {
	for from < to {
		k.waiting.Store(new(time.Now()))
		end := min(to, packEnd(from+1))
		anchor, err := k.log.Anchor(end)
		if err != nil {
			return Unseen, err
		}
		if match, err := readBack(k.ctx, a, anchor, from, end); err != nil {
			return match, err
		}
		from = end
	}
	return Bytes, nil
}

func packStart(index uint64) uint64 { return index - index%archive.PackSize }

// packEnd rounds an index up to the start of a pack.
func packEnd(index uint64) uint64 { return packStart(index + archive.PackSize - 1) }

// groupEnd is the end of the group that holds an index.
func groupEnd(index uint64) uint64 { return index - index%archive.GroupSize + archive.GroupSize }
