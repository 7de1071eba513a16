package sim

import (
	"runtime"
	"sync"
	"sync/atomic"
)

// Failure is a seed whose run broke a promise.
type Failure struct {
	Seed uint64
	Result
}

// RunMany plays n seeds from first on all processors. It starts no more once it has most failures.
func RunMany(first, n uint64, faults Faults, most int) (Stats, []Failure) {
	var (
		next     atomic.Uint64
		workers  sync.WaitGroup
		mu       sync.Mutex
		total    = Stats{}
		failures []Failure
	)
	add := func(seed uint64, r Result) (more bool) {
		mu.Lock()
		defer mu.Unlock()
		total["seeds"]++
		for what, count := range r.Stats {
			total[what] += count
		}
		if r.Promise != "" {
			failures = append(failures, Failure{seed, r})
		}
		return len(failures) < most
	}
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for i := next.Add(1) - 1; i < n && add(first+i, Run(first+i, faults, nil)); {
				i = next.Add(1) - 1
			}
		})
	}
	workers.Wait()
	return total, failures
}
