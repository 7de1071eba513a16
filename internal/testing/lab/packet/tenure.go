package packet

import (
	"runtime"
	"sync/atomic"
	"time"
)

// Go takes the processor from a goroutine that has had it for 10 ms, or that waits in a system call, and puts that one behind all
// others that are ready. Behind a crowd of clients a worker would stand still for most of the time, and the voters lose each other.
const (
	renewEvery = 8 * time.Millisecond
	// keepFor is how long after its last frame a worker keeps its processor.
	keepFor = time.Second
)

// allWorkers counts those of all this process's networks.
var allWorkers atomic.Int64

// tenure is a worker's hold on one of GOMAXPROCS.
type tenure struct {
	lastFrame, until time.Duration
}

// renew returns for how long the worker may now keep its processor. That is zero if the process has none to spare.
func (t *tenure) renew(now time.Duration) time.Duration {
	if now >= t.until && now-t.lastFrame < keepFor && int64(runtime.GOMAXPROCS(0)) > 2*allWorkers.Load() {
		// A new goroutine runs next on this processor, and so does the one that it wakes, which then has 10 ms afresh.
		woken := make(chan struct{})
		go close(woken)
		<-woken
		t.until = now + renewEvery
	}
	return max(t.until-now, 0)
}
