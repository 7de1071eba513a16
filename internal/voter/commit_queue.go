package voter

import (
	"slices"
	"sync"
	"sync/atomic"

	"tally/verify"
)

// A voter goes on voting while certified blocks wait to be applied. They are in its journal meanwhile.
const (
	// It is behind from when more waits than all three lanes can hold, which shows that another voter has applied more, until little does.
	behindFrom  = (verify.Seats + 1) * MaxBacklog
	behindUntil = behindFrom / 16
	// slotCost is the memory that a commit keeps beside its entries: its certificate, its batches' heads and its records' places.
	slotCost = 4 << 10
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
	limit, most        int // the cost at which the core waits, and the highest that this may be
	behind             atomic.Bool
}

// commitLine is the commits that wait for one step.
type commitLine struct {
	commits []commit
	bytes   int
	entries int
	slots   int
	busy    bool // the step has an earlier one
}

func (l *commitLine) push(c commit) {
	l.commits, l.bytes, l.entries, l.slots = append(l.commits, c), l.bytes+c.bytes, l.entries+c.entries, l.slots+c.slots
}

// cost is as in [Cost], and that of the slots.
func (l *commitLine) cost() int { return l.bytes + l.entries*entryCost + l.slots*slotCost }

func (l *commitLine) ready() bool { return len(l.commits) > 0 && !l.busy }

// take gives the step the oldest commits, merged.
func (l *commitLine) take() commit {
	c, n := l.commits[0], 1
	for n < len(l.commits) && c.merge(l.commits[n]) {
		n++
	}
	clear(l.commits[:n])
	l.commits, l.bytes, l.entries, l.slots, l.busy = l.commits[n:], l.bytes-c.bytes, l.entries-c.entries, l.slots-c.slots, true
	return c
}

func newCommitQueue(most int) *commitQueue {
	q := &commitQueue{limit: behindFrom, most: max(most, behindFrom)}
	q.filled.L, q.room.L = &q.mu, &q.mu
	return q
}

// push leaves it to the caller to signal filled.
func (q *commitQueue) push(c commit) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.unchecked.push(c); q.cost() > behindFrom {
		q.behind.Store(true)
	}
}

func (q *commitQueue) cost() int { return q.unchecked.cost() + q.checked.cost() }

// allowGrowth sets the limit. Without growth it follows the queue down, so that the core goes on at the pace of the applying.
func (q *commitQueue) allowGrowth(allowed bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if !allowed {
		q.limit = max(min(q.limit, q.cost()+behindUntil), behindFrom)
	} else if q.limit < q.most {
		q.limit = q.most
		q.room.Broadcast()
	}
}

// filledShare is how near the core is to waiting, from 0 to about 1.
func (q *commitQueue) filledShare() float64 {
	q.mu.Lock()
	defer q.mu.Unlock()
	return float64(q.cost()) / float64(q.most)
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

func (q *commitQueue) full() bool { return q.cost() > q.limit }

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
		if q.cost() < behindUntil {
			q.behind.Store(false)
		}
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
