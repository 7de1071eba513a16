package node

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

// maxHeadroom bounds the garbage between collections, beyond the part of the heap that holds pointers.
const maxHeadroom = 192 << 20

// A voter's collections show in every client's latency, so it lets voterHeadroom of garbage build up
// however small its heap is. It runs on voterThreads at most: it keeps about four busy at its highest
// rate, and each idle one is woken for a moment's work, which costs more than the work.
const (
	voterHeadroom = 256 << 20
	voterThreads  = 8
)

// limitThreads applies voterThreads, unless the operator has set GOMAXPROCS.
func limitThreads() {
	if os.Getenv("GOMAXPROCS") == "" && runtime.GOMAXPROCS(0) > voterThreads {
		runtime.GOMAXPROCS(voterThreads)
	}
}

// voterGCPercent is at most 800, which bounds the harm if the heap grows between two looks at it.
func voterGCPercent(live, scanned uint64) int {
	return max(gcPercent(live, scanned), int(min(800, 100*voterHeadroom/max(live, 1))))
}

// gcPercent is Go's default for a small heap, and less for a large one without pointers. The ledger and the
// id window are such heaps: the default would double them, to spare collections that do not even read them.
func gcPercent(live, scanned uint64) int {
	return int(min(100, max(1, 100*(maxHeadroom+scanned)/max(live, 1))))
}

// boundHeap follows the heap's size with percentFor until ctx ends, unless the operator has set GOGC.
func boundHeap(ctx context.Context, percentFor func(live, scanned uint64) int) {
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
		if percent := percentFor(samples[0].Value.Uint64(), samples[1].Value.Uint64()); 10*max(percent-current, current-percent) > current {
			debug.SetGCPercent(percent)
			current = percent
		}
	}
}
