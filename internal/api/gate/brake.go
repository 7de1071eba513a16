package gate

import (
	"maps"
	"sync"
	"sync/atomic"
	"time"
)

// A name stays braked for brakeTime after it last went over its share. Braked names' connections get brakedPart of the cores.
const (
	brakeTime  = 500 * time.Millisecond
	brakedPart = 1.0 / 4
)

// brakes slows the connections of names that are over their share. Even a refusal takes some 50 µs, so
// ten thousand calls that arrive together would otherwise hold a core for half a second.
type brakes struct {
	cores float64
	until atomic.Pointer[time.Time] // when the last brake ends; nil if none has been on

	mu    sync.Mutex
	names map[string]*brake
}

type brake struct {
	until    time.Time
	schedule schedule
}

func (b *brakes) apply(name string) {
	b.mu.Lock()
	defer b.mu.Unlock()
	now := time.Now()
	if b.names[name] == nil {
		maps.DeleteFunc(b.names, func(_ string, old *brake) bool { return now.After(old.until) })
		b.names[name] = new(brake)
	}
	b.names[name].until = now.Add(brakeTime)
	b.until.Store(new(now.Add(brakeTime)))
}

// Brake is for [transport.Transport.SetBrake]. If the name is over its share, it waits until the name may
// cause so much work, and reports true.
func (g *Gate) Brake(name string, work time.Duration) bool {
	b := &g.brakes
	if until := b.until.Load(); until == nil || time.Now().After(*until) {
		return false
	}
	b.mu.Lock()
	own := b.names[name]
	braked, names := own != nil && time.Now().Before(own.until), len(b.names)
	b.mu.Unlock()
	if braked {
		// With thousands of connections the schedule runs far ahead, and it must not outlast the brake by much.
		time.Sleep(min(own.schedule.book(work, b.cores/float64(names)), 4*brakeTime))
	}
	return braked
}
