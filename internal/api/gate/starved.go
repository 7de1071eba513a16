package gate

import (
	"context"
	"sync/atomic"
	"time"

	"tally/internal/base/wait"
)

// A vote passes through about ten goroutines. On a voter that lacks processor time, each would wait behind the work of a thousand
// clients, who then ask again, and elsewhere, because the log is slow. So there clients get the time that is left over.
// That is no cap: while a thread is idle, a turn costs only its waking, though on a crowded host that takes a while too.

// Each kind of work may go on for so long once it has found a thread idle. If none ever is, turns come about every 10 ms, and so these are
// the least shares of one thread. Callers that are connected get most, since one that hears nothing for seconds dials again.
const (
	responsesTurn = 5 * time.Millisecond
	callsTurn     = 2 * time.Millisecond
	handshakeTurn = 0 // which is one handshake
)

// idleLine is where one kind of work waits for an idle thread. Each kind has its own, so that a crowd of one shuts out no other.
type idleLine struct {
	turn     time.Duration
	first    chan struct{} // held by the one that waits for the thread
	turnEnds atomic.Pointer[time.Time]
}

func newIdleLine(turn time.Duration) *idleLine {
	return &idleLine{turn: turn, first: make(chan struct{}, 1)}
}

func (l *idleLine) open() bool {
	ends := l.turnEnds.Load()
	return ends != nil && time.Now().Before(*ends)
}

// giveWay returns at once unless the node is starved, and then in its line's next turn, or when the caller has given up.
func (g *Gate) giveWay(l *idleLine, givenUp <-chan struct{}) {
	if !g.Starved() || l.open() {
		return
	}
	select {
	case l.first <- struct{}{}:
	case <-givenUp:
		return
	}
	defer func() { <-l.first }()
	if g.Starved() && !l.open() {
		g.awaitIdle()
		l.turnEnds.Store(new(time.Now().Add(l.turn)))
	}
}

// Starved implements [transport.Brake].
func (g *Gate) Starved() bool { return g.starved != nil && g.starved() }

// GiveWayWhile has clients' work wait for idle threads while starved says so. Call it before the gate is used.
func (g *Gate) GiveWayWhile(starved func() bool) {
	g.starved, g.awaitIdle = starved, wait.Idle
	g.handshakes, g.calls, g.responses = newIdleLine(handshakeTurn), newIdleLine(callsTurn), newIdleLine(responsesTurn)
}

// BeforeHandshake implements [transport.Brake].
func (g *Gate) BeforeHandshake(ctx context.Context) { g.giveWay(g.handshakes, ctx.Done()) }

// BeforeCalls implements [transport.Brake].
func (g *Gate) BeforeCalls() { g.giveWay(g.calls, nil) }

// BeforeResponse comes before each response to a stream of commands.
func (g *Gate) BeforeResponse() { g.giveWay(g.responses, nil) }
