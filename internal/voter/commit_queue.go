package voter

import (
	"slices"
	"sync"
)

// The core waits while this much is certified and not yet applied.
const (
	maxCommitBytes = 64 << 20
	maxCommits     = 1 << 16
)

// mergedBytes bounds a commit that is made of several, and so also how far checking runs ahead of applying.
const mergedBytes = 1 << 20

// commitQueue passes commits from the core to the goroutines that check and apply them, off the decision path.
// Each of those two steps takes one commit at a time, in order.
type commitQueue struct {
	mu                 sync.Mutex
	filled, room       sync.Cond
	unchecked, checked commitLine
	closed             bool
}

// commitLine is the commits that wait for one step.
type commitLine struct {
	commits []commit
	bytes   int
	busy    bool // the step has an earlier one
}

func (l *commitLine) push(c commit) { l.commits, l.bytes = append(l.commits, c), l.bytes+c.bytes }

func (l *commitLine) ready() bool { return len(l.commits) > 0 && !l.busy }

// take gives the step the oldest commits, merged.
func (l *commitLine) take() commit {
	c, n := l.commits[0], 1
	for n < len(l.commits) && c.merge(l.commits[n]) {
		n++
	}
	clear(l.commits[:n])
	l.commits, l.bytes, l.busy = l.commits[n:], l.bytes-c.bytes, true
	return c
}

func newCommitQueue() *commitQueue {
	q := &commitQueue{}
	q.filled.L, q.room.L = &q.mu, &q.mu
	return q
}

// push leaves it to the caller to signal filled.
func (q *commitQueue) push(c commit) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.unchecked.push(c)
}

func (q *commitQueue) awaitRoom() {
	q.mu.Lock()
	defer q.mu.Unlock()
	for !q.closed && q.full() {
		q.room.Wait()
	}
}

func (q *commitQueue) hasRoom() bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return !q.full()
}

func (q *commitQueue) full() bool {
	return q.unchecked.bytes+q.checked.bytes > maxCommitBytes || len(q.unchecked.commits)+len(q.checked.commits) > maxCommits
}

// due is the line whose step can be taken now, or nil.
func (q *commitQueue) due() *commitLine {
	switch {
	case q.checked.ready():
		return &q.checked
	case q.unchecked.ready() && q.checked.bytes < mergedBytes:
		return &q.unchecked
	}
	return nil
}

// work takes whichever step is due, until the queue is closed. An error closes it.
func (q *commitQueue) work(check, apply func(commit) error, report func(commit)) (err error) {
	q.mu.Lock()
	defer q.mu.Unlock()
	defer q.end()
	for !q.closed && err == nil {
		line := q.due()
		if line == nil {
			q.filled.Wait()
			continue
		}
		c := line.take()
		q.room.Broadcast()
		if line == &q.unchecked {
			q.aside(func() { err = check(c) })
			if line.busy = false; err == nil {
				q.checked.push(c)
			}
			continue
		}
		q.aside(func() { err = apply(c) })
		if line.busy = false; err == nil {
			q.aside(func() { report(c) })
		}
	}
	return err
}

// aside runs f without the lock, and leaves any other step that is due to another goroutine.
func (q *commitQueue) aside(f func()) {
	if q.due() != nil {
		q.filled.Signal()
	}
	q.mu.Unlock()
	defer q.mu.Lock()
	f()
}

func (q *commitQueue) close() {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.end()
}

func (q *commitQueue) end() {
	q.closed = true
	q.filled.Broadcast()
	q.room.Broadcast()
}

func (q *commitQueue) drain() []commit {
	q.mu.Lock()
	defer q.mu.Unlock()
	left := slices.Concat(q.checked.commits, q.unchecked.commits)
	q.checked.commits, q.unchecked.commits = nil, nil
	return left
}
