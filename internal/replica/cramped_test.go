package replica_test

import (
	"testing"
	"time"
)

func TestALearnerThatCatchesUpOnAShortDiskDoesNotOutrunItsSnapshots(t *testing.T) {
	w := newWorld(t)
	w.log.Tail.Time = time.Now().Add(-time.Hour).UnixMilli()
	voters := w.voters()
	w.openAccounts(20_000)
	var agreed []uint64
	for range 30 {
		w.agree(voters...)
		agreed = append(agreed, voters[0].Status().StateHash)
	}
	late := w.add("late", snapshotOften, func(n *node) { n.fs.SetCapacity(256 << 20) })
	for i, size := range agreed[3:] {
		if late.follow(size); late.Status().Snapshot < agreed[i] {
			t.Fatalf("it holds %d entries, three checkpoints past %d, and its snapshot is at %d", size, agreed[i], late.Status().Snapshot)
		}
	}
}
