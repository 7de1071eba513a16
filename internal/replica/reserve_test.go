package replica_test

import (
	"sync/atomic"
	"testing"

	"tally/internal/storage/disk"
	"tally/internal/storage/store"
)

// tightDisk has next to no room once it is given a store, but fails no write. It notes whether that store has held its log.
type tightDisk struct {
	disk.FS
	store atomic.Pointer[store.Store]
	held  atomic.Bool
}

func (d *tightDisk) Space(dir string) (disk.Space, error) {
	space, err := d.FS.Space(dir)
	if s := d.store.Load(); s != nil {
		space.Free = 1 << 20
		d.held.CompareAndSwap(false, s.Full())
	}
	return space, err
}

func TestTheLogDoesNotWaitForAPruneThatNeedsMoreLog(t *testing.T) {
	w, tight := newWorld(t), new(tightDisk)
	w.voters()
	n := w.add("learner", newGated(t).retaining, func(n *node) {
		tight.FS, n.storeFS = n.fs, func(disk.FS) disk.FS { return tight }
	})
	w.openAccounts(2)
	w.snapshot(n)
	w.log.Fill(pack + pack/2)
	w.snapshot(n) // This one frees the first pack, but only once the second is whole.
	tight.store.Store(n.Store())
	if w.snapshot(n); tight.held.Load() {
		t.Error("the log has waited")
	}
}
