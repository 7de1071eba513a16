package api

import (
	"maps"
	"sync"
	"time"
)

// flooders has each name pay for the floods of invalid commands that a stream's own pause does not stop: its first,
// and its last if it hangs up. The name's new streams wait meanwhile, or a flooder would go on with one after another.
type flooders struct {
	mu    sync.Mutex
	until map[string]time.Time
	spent time.Time // until when the rate that all streams share is used up
}

// spend takes a cost out of that rate, and returns the time until it is paid.
func (f *flooders) spend(cost time.Duration) time.Duration {
	f.mu.Lock()
	defer f.mu.Unlock()
	now := time.Now()
	rest := max(0, f.spent.Sub(now)) + cost
	f.spent = now.Add(rest)
	return rest
}

func (f *flooders) charge(name string, cost time.Duration) {
	f.mu.Lock()
	defer f.mu.Unlock()
	now := time.Now()
	maps.DeleteFunc(f.until, func(_ string, until time.Time) bool { return until.Before(now) })
	f.until[name] = now.Add(max(0, f.until[name].Sub(now)) + cost)
}

func (f *flooders) wait(name string) time.Duration {
	f.mu.Lock()
	defer f.mu.Unlock()
	return time.Until(f.until[name])
}
