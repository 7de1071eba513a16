package voter

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"tally/internal/consensus"
	"tally/internal/storage/store"
	"tally/verify"
)

// The core waits while this much is certified and not yet applied.
const (
	maxCommitBytes = 64 << 20
	maxCommits     = 1 << 16
)

// commit is a consensus.Commit in the store's and the clients' terms.
type commit struct {
	block   *verify.Block
	at      []store.Position
	batches []*consensus.Batch // whose memory the block's runs share
	bytes   int
	placed  []placed
	release store.Position
}

type placed struct {
	consensus.Placed
	parcel
}

// abandon tells the clients of a commit that will not be applied to send again.
func (s *session) abandon(c commit) {
	for _, p := range c.placed {
		s.voter.intake.fail(p.parcel, ErrUnavailable)
	}
}

func (s *session) locate(from consensus.Commit) commit {
	c := commit{block: from.Block, at: s.journal.locate(from.Sources)}
	if c.block != nil {
		for _, run := range c.block.Runs {
			c.bytes += len(run.Bytes())
		}
	}
	for _, source := range from.Sources {
		if b := source.Batch; b != nil && (len(c.batches) == 0 || b != c.batches[len(c.batches)-1]) {
			c.batches = append(c.batches, b)
		}
	}
	for _, p := range from.Placed {
		c.placed = append(c.placed, placed{p, s.batches[p.Batch]})
		delete(s.batches, p.Batch)
	}
	if from.Release != 0 {
		c.release = s.journal.release(from.Release)
	}
	return c
}

// merge appends next to c, if one certificate can stand for both. A backlog then costs one signature check.
func (c *commit) merge(next commit) bool {
	switch b, n := c.block, next.block; {
	case n == nil:
	case b == nil:
		c.block = n
	case n.First != b.Certificate.Size || n.Certificate.Epoch != b.Certificate.Epoch || c.bytes+next.bytes > 1<<20:
		return false
	default:
		b.Runs, b.Certificate, b.Order = append(b.Runs, n.Runs...), n.Certificate, n.Order
	}
	c.at, c.placed = append(c.at, next.at...), append(c.placed, next.placed...)
	c.batches = append(c.batches, next.batches...)
	c.bytes, c.release = c.bytes+next.bytes, max(c.release, next.release)
	return true
}

// commitQueue passes commits from the core to the goroutine that applies them, off the decision path.
type commitQueue struct {
	mu           sync.Mutex
	filled, room sync.Cond
	queue        []commit
	bytes        int
	closed       bool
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
	q.queue, q.bytes = append(q.queue, c), q.bytes+c.bytes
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

func (q *commitQueue) full() bool { return q.bytes > maxCommitBytes || len(q.queue) > maxCommits }

// pop returns the oldest commits, merged, or false once the queue is closed.
func (q *commitQueue) pop() (commit, bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	for !q.closed && len(q.queue) == 0 {
		q.filled.Wait()
	}
	if q.closed {
		return commit{}, false
	}
	c, n := q.queue[0], 1
	for n < len(q.queue) && c.merge(q.queue[n]) {
		n++
	}
	clear(q.queue[:n])
	q.queue, q.bytes = q.queue[n:], q.bytes-c.bytes
	q.room.Broadcast()
	return c, true
}

func (q *commitQueue) close() {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.closed = true
	q.filled.Broadcast()
	q.room.Broadcast()
}

func (q *commitQueue) drain() []commit {
	q.mu.Lock()
	defer q.mu.Unlock()
	left := q.queue
	q.queue = nil
	return left
}

// reportAside is the size of a block from which answering its clients takes longer than waking another thread to do it.
const reportAside = 128 << 10

func (s *session) report(placed []placed) {
	for _, p := range placed {
		s.voter.intake.report(p)
	}
}

func (s *session) keepCommitting(context.Context) error {
	for {
		c, ok := s.commits.pop()
		if !ok {
			return nil
		}
		if slices.ContainsFunc(c.batches, (*consensus.Batch).HeadsSpoiled) {
			s.abandon(c)
			return errSpoiled
		}
		if c.block != nil {
			// The voter's own certificates pass the same verifier as everybody's. A stale one came by the feed first.
			if _, err := s.accept(*c.block, c.at); err != nil && !errors.Is(err, verify.ErrStale) {
				s.abandon(c)
				return fmt.Errorf("the block at index %d: %w", c.block.First, err)
			}
		}
		if c.bytes > reportAside {
			go s.report(c.placed) // this goroutine limits the rate, and the streams' locks are busy
		} else {
			s.report(c.placed)
		}
		if c.release != 0 {
			s.store.Release(c.release)
		}
	}
}
