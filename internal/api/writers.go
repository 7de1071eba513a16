package api

import "sync"

const (
	// streamsPerWriter is how many streams may wait for each writer before another starts.
	streamsPerWriter = 32
	maxWriters       = 6
)

// writers send the outcomes of the swept streams. One block answers many streams with an outcome or two
// each, and waking a goroutine and often a thread for each costs as much as the write itself.
//
// A write to a swept socket never waits, so no client can hold up a writer.
type writers struct {
	mu     sync.Mutex
	queue  []*session
	active int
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
	for n := w.next(); n != nil; n = w.next() {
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
	n := w.queue[0]
	w.queue[0] = nil
	w.queue = w.queue[1:]
	return n
}
