package branch

import (
	"sync"
	"time"

	"tally/client"
)

// maxAhead is how far log time may be ahead of this host's clock, and still tell how old the books are.
const maxAhead = time.Second

// age knows by this host's own clock how old the books may be.
//
// After the voters' clocks have been ahead, log time stands still in the future, and books of that time would seem new for as long.
// So only a barrier shows that the books are current. Log time carries that forward while it moves in small steps and is not ahead.
type age struct {
	mu sync.Mutex
	// Books that have reached index have every entry that was saved before current.
	index   uint64
	current time.Time
}

// passed notes a barrier that was asked for at a moment.
func (a *age) passed(asked time.Time, index uint64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.raise(asked, index)
}

// updated notes the prefix that the books have just reached.
func (a *age) updated(to client.Verified) {
	a.mu.Lock()
	defer a.mu.Unlock()
	now := time.Now()
	if ahead := to.LogTime.Sub(now); to.Index >= a.index && ahead <= maxAhead && to.LogTime.Sub(a.current) <= longPause {
		a.raise(now.Add(min(ahead, 0)), to.Index)
	}
}

// raise needs mu.
func (a *age) raise(current time.Time, index uint64) {
	if current.After(a.current) {
		a.current, a.index = current, index
	}
}

// within reports whether books are known to be no older than a limit.
func (a *age) within(limit time.Duration, at client.Verified) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	// The wall clock can be set back, and the monotonic one stands still while the host is suspended.
	return at.Index >= a.index && max(time.Since(a.current), time.Since(a.current.Round(0)), time.Since(at.LogTime)) <= limit
}
