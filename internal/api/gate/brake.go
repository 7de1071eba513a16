package gate

import (
	"maps"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// A name stays braked for brakeTime after it last went over its share.
	brakeTime = 500 * time.Millisecond
	// brakedTurn is how much work a braked name's connections get in one turn.
	brakedTurn = 2 * slice

	// What a node spends on a TLS handshake, on what one read brings, and on each KiB that it reads or writes.
	// A call over HTTP/2 takes four reads or more.
	handshakeWork = 700 * time.Microsecond
	readWork      = 25 * time.Microsecond
	workPerKiB    = 2 * time.Microsecond
	// A write of under shortWrite bytes, such as a refusal, is not held up.
	shortWrite = 8 << 10
)

// brakes slows the connections of names that are over their share. Even a refusal takes some 100 µs, so
// ten thousand calls that arrive together would otherwise hold a core for a second.
type brakes struct {
	until atomic.Pointer[time.Time] // when the last brake ends; nil if none has been on

	mu    sync.Mutex
	names map[string]*brake
}

type brake struct {
	until time.Time

	// line is held by the one connection of the name that waits for a turn. It guards owed.
	line sync.Mutex
	owed time.Duration // work that has not been booked yet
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

// of returns a name's brake, or nil if it has none.
func (b *brakes) of(name string) *brake {
	if until := b.until.Load(); until == nil || time.Now().After(*until) {
		return nil
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if own := b.names[name]; own != nil && time.Now().Before(own.until) {
		return own
	}
	return nil
}

// brake waits until a braked name may cause so much work. It reports whether the name is braked.
func (g *Gate) brake(name string, work time.Duration) bool {
	own := g.brakes.of(name)
	if own == nil {
		return false
	}
	own.line.Lock()
	defer own.line.Unlock()
	own.owed += work
	if own.owed >= brakedTurn {
		time.Sleep(g.turns.book(own.owed))
		own.owed = 0
	}
	return true
}

// BeforeRead implements [transport.Brake].
func (g *Gate) BeforeRead(name string, bytes int) bool {
	return g.brake(name, readWork+time.Duration(bytes>>10)*workPerKiB)
}

// BeforeWrite implements [transport.Brake].
func (g *Gate) BeforeWrite(name string, bytes int) {
	if bytes >= shortWrite {
		g.brake(name, time.Duration(bytes>>10)*workPerKiB)
	}
}

// NoteHandshake implements [transport.Brake]. Other work makes way for handshakes, but only up to
// mostAhead, so that a flood of them cannot stop it.
func (g *Gate) NoteHandshake() {
	const mostAhead = 50 * time.Millisecond
	if g.turns.book(handshakeWork) > mostAhead {
		g.turns.book(-handshakeWork)
	}
}
