package api

import (
	"sync"
	"sync/atomic"
	"time"

	"tally/internal/base/wait"
)

const (
	// streamsPerWriter is how many streams may wait for each writer before another starts.
	streamsPerWriter = 32
	maxWriters       = 6

	// A voter is crowded once crowdedCount responses have gone at crowdedRate a second, which with their requests takes over a core.
	// It stays so for long, since the load may have fallen only because its clients then gave up their detours.
	crowdedRate, crowdedCount = 60_000, 20_000
	crowdedFor                = 10 * time.Second
)

// writers send the outcomes of the swept streams. One block answers many streams with an outcome or two
// each, and waking a goroutine and often a thread for each costs as much as the write itself.
//
// A write to a swept socket never waits, so no client can hold up a writer.
type writers struct {
	mu     sync.Mutex
	queue  []*session
	active int

	count        int // of responses
	since        time.Time
	crowdedUntil atomic.Pointer[time.Time]
}

// crowded reports that the voter has no room for detours, each of which doubles or triples a client's messages.
func (w *writers) crowded() bool {
	until := w.crowdedUntil.Load()
	return until != nil && time.Until(*until) > 0
}

// countResponse needs mu.
func (w *writers) countResponse() {
	if w.count++; w.count < crowdedCount {
		return
	}
	now := time.Now()
	if now.Sub(w.since) < crowdedCount*time.Second/crowdedRate {
		w.crowdedUntil.Store(new(now.Add(crowdedFor)))
	}
	w.count, w.since = 0, now
}

// add has flush called once. It never blocks.
func (w *writers) add(n *session) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.queue = append(w.queue, n)
	if len(w.queue) > w.active*streamsPerWriter && w.active < maxWriters {
		w.active++
		go w.run()
	}
}

func (w *writers) run() {
	wait.GrowStack()
	for n := w.next(); n != nil; n = w.next() {
		n.Gate.BeforeResponse()
		n.flush()
	}
}

func (w *writers) next() *session {
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(w.queue) == 0 {
		w.active--
		return nil
	}
	w.countResponse()
	n := w.queue[0]
	w.queue[0] = nil
	w.queue = w.queue[1:]
	return n
}
