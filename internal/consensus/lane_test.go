package consensus

import (
	"testing"
	"time"

	"tally/verify"
)

func TestACollectionLooksOnlyAtBatchesThatAreNewOrOldEnoughToGo(t *testing.T) {
	c := coreOfAForkedLane()
	l, timing := c.lane(forkedBoot), c.cfg.Timing
	const uncertified = 10
	var names []Name
	for last := (Name{}); len(names) < 2500; {
		entry := verify.Entry{ID: verify.NewID(8000, [10]byte{}), Kind: verify.KindOpaque}
		b := batchOf(forkedBoot, uint64(len(names)+1), entry).after(last)
		c.now.Mono += time.Millisecond
		c.takeBatchFrom("peer", b)
		if last, names = b.Name, append(names, b.Name); len(names)%int(timing.Patience.Milliseconds()) != 0 {
			continue
		}
		c.settle(forkedBoot, b.Number-uncertified, names[len(names)-1-uncertified])
		c.collectLanes()
		if young := min(len(names), int(timing.Keep.Milliseconds())); len(l.batches) != young || len(l.unsettled) != uncertified || len(l.settled) != young-uncertified {
			t.Fatalf("after %d batches the lane holds %d, of which it lists %d as settled and %d as not", len(names), len(l.batches), len(l.settled), len(l.unsettled))
		}
	}
	c.dropBatchesFrom("peer")
	c.now.Mono += timing.Keep
	if c.collectLanes(); len(l.batches)+len(l.settled)+len(l.unsettled)+l.bytes != 0 {
		t.Errorf("in the end it holds %d batches of %d bytes, and lists %d", len(l.batches), l.bytes, len(l.settled)+len(l.unsettled))
	}
}
