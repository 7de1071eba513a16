package node

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

// maxHeadroom bounds the garbage between collections, beyond the part of the heap that holds pointers.
const maxHeadroom = 192 << 20

// gcPercent is Go's default for a small heap, and less for a large one without pointers. The ledger and the
// id window are such heaps: the default would double them, to spare collections that do not even read them.
func gcPercent(live, scanned uint64) int {
	return int(min(100, max(1, 100*(maxHeadroom+scanned)/max(live, 1))))
}

// boundHeap follows the heap's size with gcPercent until ctx ends, unless the operator has set GOGC.
func boundHeap(ctx context.Context) {
	if os.Getenv("GOGC") != "" {
		return
	}
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/heap:bytes"}}
	for current := 100; ; {
		select {
		case <-ctx.Done():
			return
		case <-time.After(100 * time.Millisecond):
		}
		metrics.Read(samples)
		// Setting it stops the world, so small changes are not worth making.
		if percent := gcPercent(samples[0].Value.Uint64(), samples[1].Value.Uint64()); 10*max(percent-current, current-percent) > current {
			debug.SetGCPercent(percent)
			current = percent
		}
	}
}
