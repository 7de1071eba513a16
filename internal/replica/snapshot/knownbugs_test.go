//go:build knownbugs

package snapshot

import (
	"runtime"
	"testing"
	"testing/synctest"

	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/knownbugs"
)

func liveHeap() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

// A voter asks the second seat too once a loan has taken a second, as any large one does.
func TestTwoLoansOfIDsFitTheMemoryThatIsAllowedForTheWindow(t *testing.T) {
	const count, allowed = 40 * idsPerFrame, 2 * 40 // bytes an id, doubled as docs/sizing.md says
	synctest.Test(t, func(t *testing.T) {
		var loans [2]Window
		before := liveHeap()
		for i := range loans {
			conn, _ := lendSlowly(t, count, nil)
			loans[i] = logtest.Must(FetchIDs(t.Context(), conn, 1))
		}
		if each := (liveHeap() - before) / count; each > allowed {
			knownbugs.Show(t, "they hold %d bytes an id, and %d are allowed", each, allowed)
		}
		runtime.KeepAlive(loans)
	})
}
