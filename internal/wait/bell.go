package wait

import (
	"runtime"
	"sync/atomic"
	"time"
)

// KernelThreads is the GOMAXPROCS from which a few goroutines may each sleep in the kernel, on a thread of their own.
// One system call then wakes just that thread, where Go's scheduler wakes two or three to look for work. Such a
// sleeper keeps its share of GOMAXPROCS, so with less the others would wait for the runtime to take that back.
const KernelThreads = 12

// InKernel reports whether this process can spare threads for that.
func InKernel() bool { return runtime.GOOS == "linux" && runtime.GOMAXPROCS(0) >= KernelThreads }

// Bell wakes one goroutine that is woken about a thousand times a second. Rings that come before it looks count as one.
type Bell struct {
	rung  chan struct{} // nil if the goroutine sleeps in the kernel
	state atomic.Uint32
}

// The states of a Bell with no channel.
const (
	silent = iota
	ringing
	asleep
)

// NewBell returns a bell that has not rung.
func NewBell() *Bell {
	if InKernel() {
		return &Bell{}
	}
	return &Bell{rung: make(chan struct{}, 1)}
}

// Ring never blocks.
func (b *Bell) Ring() {
	if b.rung != nil {
		Nudge(b.rung)
	} else if b.state.Swap(ringing) == asleep {
		wakeSleeper(&b.state)
	}
}

// Wait returns true once the bell has rung since the last such return. It returns false after limit, if that is not zero.
func (b *Bell) Wait(limit time.Duration) bool {
	if b.rung != nil {
		return b.receive(limit)
	}
	if b.state.CompareAndSwap(silent, asleep) {
		for b.state.Load() == asleep && sleepWhile(&b.state, asleep, limit) {
		}
	}
	return b.state.Swap(silent) == ringing
}

func (b *Bell) receive(limit time.Duration) bool {
	var late <-chan time.Time
	if limit > 0 {
		late = time.After(limit)
	}
	select {
	case <-b.rung:
		return true
	case <-late:
		return false
	}
}
