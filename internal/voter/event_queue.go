package voter

import (
	"sync"

	"tally/internal/consensus"
)

// event tells the core something. It runs under the session's lock, on any goroutine.
type event func(consensus.Clock)

// maxPosted is how many events may wait with nobody waiting for them. Beyond that their senders slow down.
const maxPosted = 64

// eventQueue has the core run by whichever goroutine is awake. One that finds the core busy leaves its event here,
// since sleeping on a lock would make that event wait for a thread to wake. journal/run-to-completion.md has the figures.
//
// The core runs in turns, one at a time. A turn either takes all the events, or flushes after the turn that did.
// Whoever ends a turn must later call begin again, so no event is left behind.
type eventQueue struct {
	mu              sync.Mutex
	waiting, spare  []queuedEvent
	busy, unflushed bool
}

type queuedEvent struct {
	tell event
	done chan struct{} // nil unless its sender waits
}

// add returns a channel that the caller must wait for after it has tried to begin a turn, or nil.
func (q *eventQueue) add(e event, awaited bool) (done chan struct{}) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if awaited || len(q.waiting) >= maxPosted {
		done = make(chan struct{})
	}
	q.waiting = append(q.waiting, queuedEvent{e, done})
	return done
}

// begin gives the caller a turn, if one is due. A turn without events flushes.
func (q *eventQueue) begin() (events []queuedEvent, due bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.busy || !q.unflushed && len(q.waiting) == 0 {
		return nil, false
	}
	// The flush signs. If another event wrote a record first, the signature would wait for a second sync.
	if !q.unflushed {
		events, q.waiting = q.waiting, q.spare
	}
	q.busy, q.unflushed = true, len(events) > 0
	return events, true
}

// end takes back what begin gave.
func (q *eventQueue) end(events []queuedEvent) {
	q.mu.Lock()
	defer q.mu.Unlock()
	for _, e := range events {
		if e.done != nil {
			close(e.done)
		}
	}
	if clear(events); len(events) > 0 {
		q.spare = events[:0]
	}
	q.busy = false
}
