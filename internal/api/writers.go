package api

import (
	"sync"
	"time"

	"tally/internal/wait"
)

const (
	// streamsPerWriter is how many streams may wait for each writer before another starts.
	streamsPerWriter = 16
	maxWriters       = 8
	// writerStall is how long the writers may all be inside one write before they count as stuck.
	writerStall = time.Millisecond
	// writerLinger is how long one writer stays for more work.
	writerLinger = 50 * time.Millisecond
)

// writers send the outcomes of all streams. One block answers many streams with an outcome or two
// each, and waking a goroutine and often a thread for each costs as much as the write itself.
//
// A write blocks if its client has stopped reading. The next stream that has something to send
// then starts a new team, and the stuck writer stays behind with that one client.
type writers struct {
	bell *wait.Bell // wakes the writer that lingers; if it is nil, none does

	mu     sync.Mutex
	queue  []flusher
	team   int // counts the teams
	active int // in this team
	moved  time.Time

	lingering, called bool
	calledTo          int // a team
}

type flusher interface{ flush() }

// add has flush called once. It never blocks.
func (w *writers) add(f flusher) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.queue = append(w.queue, f)
	now := time.Now()
	if w.active > 0 && now.Sub(w.moved) > writerStall {
		w.team, w.active = w.team+1, 0
	}
	if len(w.queue) > w.active*streamsPerWriter && w.active < maxWriters {
		w.active, w.moved = w.active+1, now
		if w.lingering && !w.called {
			w.called, w.calledTo = true, w.team
			w.bell.Ring()
		} else {
			go w.run(w.team)
		}
	}
}

func (w *writers) run(team int) {
	for called := true; called; team, called = w.linger() {
		for f := w.next(team); f != nil; f = w.next(team) {
			f.flush()
		}
	}
}

// linger waits to be called into a team, unless another writer is doing so.
func (w *writers) linger() (team int, called bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.bell == nil || w.lingering {
		return 0, false
	}
	w.lingering = true
	w.mu.Unlock()
	w.bell.Wait(writerLinger)
	w.mu.Lock()
	called, w.lingering, w.called = w.called, false, false
	return w.calledTo, called
}

func (w *writers) next(team int) flusher {
	w.mu.Lock()
	defer w.mu.Unlock()
	if team != w.team {
		return nil
	}
	if len(w.queue) == 0 {
		w.active--
		return nil
	}
	f := w.queue[0]
	w.queue[0] = nil
	w.queue, w.moved = w.queue[1:], time.Now()
	return f
}
