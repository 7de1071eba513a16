package voter

import (
	"sync"
	"testing"

	"tally/internal/base/wait"
	"tally/internal/consensus"
)

func TestEventsAreTakenInOrderWithAFlushAfterEachTurn(t *testing.T) {
	t.Parallel()
	const senders, each = 4, 2000
	var q eventQueue
	// These have no lock, so the race detector sees any two turns that overlap.
	var taken [senders]int
	flushed := true
	var running sync.WaitGroup
	for sender := range senders {
		running.Go(func() {
			for n := range each {
				q.add(func(consensus.Clock) {
					if taken[sender] != n {
						t.Errorf("event %d comes after %d others", n, taken[sender])
					}
					taken[sender]++
				}, false)
				for events, due := q.begin(); due; events, due = q.begin() {
					if flushed != (len(events) > 0) {
						t.Error("two turns of one kind follow each other")
					}
					for _, e := range events {
						e.tell(consensus.Clock{})
					}
					flushed = len(events) == 0
					q.end(events)
				}
			}
		})
	}
	if running.Wait(); taken != [senders]int{each, each, each, each} || !flushed {
		t.Errorf("the core took %v events, and flushed at the end: %v", taken, flushed)
	}
}

func TestABusyCoreKeepsEventsAndSlowsDownTheSendersOfTooMany(t *testing.T) {
	t.Parallel()
	var q eventQueue
	awaited := q.add(nil, true)
	first, _ := q.begin()
	for range maxPosted {
		if q.add(nil, false) != nil {
			t.Fatal("a sender waits for a short queue")
		}
	}
	extra := q.add(nil, false)
	if _, due := q.begin(); due || extra == nil || wait.Over(awaited) {
		t.Fatal("a turn that has not ended holds up too little")
	}
	q.end(first)
	for _, want := range []int{0, maxPosted + 1} {
		events, due := q.begin()
		if !due || len(events) != want || wait.Over(extra) {
			t.Fatalf("a turn has %d events, want %d", len(events), want)
		}
		q.end(events)
	}
	if !wait.Over(awaited) || !wait.Over(extra) {
		t.Error("a sender still waits after its event's turn")
	}
}
