package gate

import (
	"maps"
	"sync"
	"sync/atomic"
	"time"
)

// A name stays braked for brakeTime after it last went over its share.
const brakeTime = 500 * time.Millisecond

// brakes slows the connections of names that are over their share. Even a refusal takes some 50 µs, so
// ten thousand calls that arrive together would otherwise hold a core for half a second.
type brakes struct {
	until atomic.Pointer[time.Time] // when the last brake ends; nil if none has been on

	mu    sync.Mutex
	names map[string]*brake
}

type brake struct {
	until time.Time
	quiet int // reads since its last call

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

// of returns a name's brake with the lock held, or nil if it has none.
func (b *brakes) of(name string) *brake {
	if until := b.until.Load(); until == nil || time.Now().After(*until) {
		return nil
	}
	b.mu.Lock()
	if own := b.names[name]; own != nil && time.Now().Before(own.until) {
		return own
	}
	b.mu.Unlock()
	return nil
}

func (b *brakes) noteCall(name string) {
	if own := b.of(name); own != nil {
		own.quiet = 0
		b.mu.Unlock()
	}
}

// wait releases the lock that of took, and waits until the name may cause so much work.
func (g *Gate) wait(own *brake, work time.Duration) {
	g.brakes.mu.Unlock()
	own.line.Lock()
	defer own.line.Unlock()
	own.owed += work
	if own.owed >= brakedTurn {
		time.Sleep(g.turns.book(own.owed))
		own.owed = 0
	}
}

// brakedTurn is how much work a braked name's connections get in one turn.
const brakedTurn = 2 * slice

// While a braked name's bytes are new calls, it is read in pieces of perhaps ten calls. Once a few reads
// have brought none, they are bodies, which cost far less.
const (
	callsRead, callsWork = 512, slice
	bodyRead             = 16 << 10
	quietReads           = 4
	workPerKiB           = 2 * time.Microsecond
)

// BeforeRead implements [transport.Brake].
func (g *Gate) BeforeRead(name string, bytes int) int {
	own := g.brakes.of(name)
	if own == nil {
		return bytes
	}
	own.quiet++
	if own.quiet > quietReads {
		g.wait(own, bodyRead>>10*workPerKiB)
		return min(bytes, bodyRead)
	}
	g.wait(own, callsWork)
	return min(bytes, callsRead)
}

// BeforeWrite implements [transport.Brake]. It does not hold up short writes, such as refusals.
func (g *Gate) BeforeWrite(name string, bytes int) {
	if bytes < bodyRead/2 {
		return
	}
	if own := g.brakes.of(name); own != nil {
		g.wait(own, time.Duration(bytes>>10)*workPerKiB)
	}
}

// handshakeWork is what a node spends on one TLS handshake.
const handshakeWork = 700 * time.Microsecond

// BeforeHandshake implements [transport.Brake].
func (g *Gate) BeforeHandshake() { time.Sleep(g.turns.book(handshakeWork)) }
