package feed

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"tally/internal/base/wait"
)

const (
	// A block waits for at most this part of the log time that it covers, so a learner gains on the log however busy its machine stays.
	courtesyShare = 3
	maxCourtesy   = time.Second
	// courtesyPoll is the mean time between two looks at the machine.
	courtesyPoll = 20 * time.Millisecond
	// A wait accounts for a slow stream for this many times its length, so a few stray ones do not.
	courtesyWeight = 10
	// strayThreads may be woken by a large block itself, in the kernel and in proxies or tunnels.
	strayThreads = 8
)

// courtesy holds a parent's backlog back while other programs queue for the machine's processors. Learners that share
// a machine fall behind together, and if they all caught up at once, a voter or a client there would wait behind them.
type courtesy struct {
	overloaded func() bool
	last       int64        // log time at the end of the last arrival; only the goroutine that reads uses it
	slowUntil  atomic.Int64 // in Unix milliseconds
}

// admit waits before the work on an arrival. held is the log time that the node has reached.
func (c *courtesy) admit(ctx context.Context, a *arrival, work *workMeter, held int64) {
	if a.end != nil {
		return
	}
	covered := time.Duration(a.Certificate.Time-max(c.last, held)) * time.Millisecond
	c.last = a.Certificate.Time
	if a.bytes < pieceBytes { // A node that keeps up gets smaller blocks.
		return
	}
	work.mark(1) // The wait is no fault of the parent.
	defer work.mark(-1)
	for until := time.Now().Add(min(covered/courtesyShare, maxCourtesy)); time.Now().Before(until) && c.overloaded(); {
		pause, now := min(rand.N(2*courtesyPoll), time.Until(until)), time.Now().UnixMilli() //nolint:gosec // It only spreads load.
		c.slowUntil.Store(min(max(c.slowUntil.Load(), now)+(courtesyWeight*pause).Milliseconds(), now+trailTime.Milliseconds()))
		if !wait.Sleep(ctx, pause) {
			return
		}
	}
}

// recent reports that the node has lately waited by choice, so that a slow stream is not the link's fault.
func (c *courtesy) recent() bool { return time.Now().UnixMilli() < c.slowUntil.Load() }

// machineOverloaded reports that more threads want to run than the processors and this process account for.
func machineOverloaded() bool {
	load, _ := os.ReadFile("/proc/loadavg") // Only Linux has it.
	return runnable(string(load)) > processors()+runtime.GOMAXPROCS(0)+strayThreads
}

// runnable reads the threads that want to run now from /proc/loadavg, or gives zero.
func runnable(load string) (n int) {
	var average float64
	_, _ = fmt.Sscanf(load, "%f %f %f %d/", &average, &average, &average, &n)
	return n
}

// processors counts the machine's own, as /proc/loadavg does its threads, even in a container.
var processors = sync.OnceValue(func() int {
	all, _ := filepath.Glob("/sys/devices/system/cpu/cpu[0-9]*")
	return max(len(all), runtime.NumCPU())
})
