package retention

import (
	"errors"
	"math/rand/v2"
	"time"

	"tally/internal/storage/archive"
)

// round counts the checks in a row that have missed nothing.
type round struct {
	checks                  uint64
	began, wholeAt, foundAt time.Time
}

// count notes a check that began at a time, of an archive with some size.
func (r *round) count(at time.Time, size uint64, err error) {
	if r.checks++; r.checks == 1 {
		r.began = at
	}
	if err != nil {
		r.checks = 0
	} else if r.foundAt = at; r.checks > size/archive.GroupSize {
		r.checks, r.wholeAt = 0, r.began
	}
}

// checkInTurn checks the newest group and one other. It stays with a group that lacks objects.
func (k *Keeper) checkInTurn() error {
	size := k.archivedSize()
	if size < archive.PackSize {
		k.checkedAt, k.vanished = time.Now(), nil
		return nil
	}
	if k.checkedAt.IsZero() {
		k.nextCheck = rand.Uint64N(size) //nolint:gosec // Nodes that often restart should still reach every group.
	}
	k.checkedAt = time.Now()
	newest := size - archive.PackSize
	k.nextCheck += archive.GroupSize
	if k.nextCheck/archive.GroupSize >= newest/archive.GroupSize {
		k.nextCheck = 0
	}
	if k.vanished != nil {
		k.nextCheck = k.vanished.First
	}
	err := k.check(k.nextCheck)
	if err == nil && newest/archive.GroupSize != k.nextCheck/archive.GroupSize {
		err = k.check(newest)
	}
	if err == nil {
		err = k.noteGaps()
	}
	if err == nil {
		k.vanished = nil
	}
	return err
}

// check checks the group of an index, with what this node has saved again of its gaps.
func (k *Keeper) check(index uint64) error {
	defer k.await()()
	k.noteRegained(k.current, index-index%archive.GroupSize, k.archivedSize())
	err := k.current.Check(k.ctx, index, k.archivedSize())
	if err == nil {
		err = k.checkOwnPart(k.gaps, index, k.archived.Load(), k.current.CheckListed)
	}
	return k.noteVanished(err)
}

// noteVanished has what a check has missed saved again, if this node still holds it.
func (k *Keeper) noteVanished(err error) error {
	if gone, ok := errors.AsType[archive.VanishedError](err); ok {
		k.vanished = &gone
		if gone.First >= k.log.First() {
			k.rewind(gone.First)
		}
	}
	return err
}
