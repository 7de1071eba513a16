package tuning

import (
	"context"
	"os"
	"runtime"
	"time"

	"tally/internal/base/wait"
)

const (
	// A voter starts on voterThreads, since each idle one is woken for a moment's work, which costs more than the work.
	voterThreads = 8
	threadLook   = 100 * time.Millisecond
	// Each change stops the world, so threads go only after calmLooks in a row that did not need them.
	calmLooks = 300
)

// threads is a number that keeps the busy ones under half, so that a goroutine seldom waits for one.
type threads struct {
	count, most int
	calm        int
}

// follow takes the mean number that were busy since the last look.
func (t *threads) follow(busy float64) {
	t.calm++
	switch {
	case busy > float64(t.count)/2:
		t.count, t.calm = min(t.most, 2*t.count), 0
	case busy > float64(t.count)/5:
		t.calm = 0
	case t.calm >= calmLooks:
		t.count, t.calm = max(voterThreads, t.count/2), 0
	}
}

// LimitThreads is for a process with little work. It leaves alone what GOMAXPROCS has set.
func LimitThreads(most int) {
	if os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(min(runtime.GOMAXPROCS(0), most))
	}
}

// fitThreads has the threads follow the load until ctx ends, unless the operator has set GOMAXPROCS.
func fitThreads(ctx context.Context) {
	t := threads{count: voterThreads, most: runtime.GOMAXPROCS(0)}
	if os.Getenv("GOMAXPROCS") != "" || t.most <= t.count {
		return
	}
	runtime.GOMAXPROCS(t.count)
	go func() {
		for at, used := time.Now(), processorTime(); wait.Tick(ctx, threadLook); at, used = time.Now(), processorTime() {
			t.follow(float64(processorTime()-used) / float64(max(time.Since(at), threadLook)))
			runtime.GOMAXPROCS(t.count) // It does nothing if that is the present number.
		}
	}()
}
