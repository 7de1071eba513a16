package api

import (
	"sync"
	"time"
)

const (
	// streamsPerWriter is how many streams may wait for each writer before another starts.
	streamsPerWriter = 16
	maxWriters       = 8
	// writerStall is how long the writers may all be inside one write before they count as stuck.
	writerStall = time.Millisecond
)

// writers send the outcomes of all streams. One block answers many streams with an outcome or two
// each, and waking a goroutine and often a thread for each costs as much as the write itself.
//
// A write blocks if its client has stopped reading. The next stream that has something to send
// then starts a new team, and the stuck writer stays behind with that one client.
type writers struct {
	mu     sync.Mutex
	queue  []flusher
	team   int // counts the teams
	active int // in this team
	moved  time.Time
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
		go w.run(w.team)
	}
}

func (w *writers) run(team int) {
	for f := w.next(team); f != nil; f = w.next(team) {
		f.flush()
	}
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
