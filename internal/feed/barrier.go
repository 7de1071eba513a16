package feed

import (
	"bytes"
	"slices"
	"sync"
	"time"

	"tally/internal/base/wait"
)

const (
	nonceSize = 16
	// maxNonceBytes may wait at one node. More are dropped, and their learners send them again.
	maxNonceBytes  = 256 << 10
	childNonceRate = 2 << 20 // bytes a second
	nonceInterval  = 2 * time.Millisecond
	// A nonce that is sent again after this long, and as long again for each hop, was dropped
	// on purpose or by a broken voter. The hops make the learner nearest the fault move first.
	nonceTime = 700 * time.Millisecond
)

// nonceQueue gathers the nonces of this node and of those below it.
type nonceQueue struct {
	ready chan struct{}

	mu      sync.Mutex
	waiting []byte
	own     []byte // one of this node's, to tell whether they get through
	ownAt   time.Time
}

// Barrier sends 16-byte nonces towards a voter, to be put into the log. Nothing confirms it:
// the caller sends a nonce again until it sees it there.
func (n *Node) Barrier(batch []byte) {
	n.nonces.add(batch)
	n.step(func(now time.Duration) {
		status := n.graph.Status()
		limit := nonceTime * time.Duration(1+len(status.Path))
		if n.nonces.overdue(batch, limit, status.Rooted && status.Behind < nonceTime/2) {
			n.graph.Leave(now)
		}
	})
}

// overdue reports whether batch repeats a nonce from over limit ago, with the feed on time since.
func (q *nonceQueue) overdue(batch []byte, limit time.Duration, onTime bool) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	repeated := onTime && q.own != nil && bytes.Contains(batch, q.own)
	overdue := repeated && time.Since(q.ownAt) > limit
	if overdue || !repeated && len(batch) >= nonceSize {
		q.own, q.ownAt = slices.Clone(batch[:nonceSize]), time.Now()
	}
	return overdue
}

func (q *nonceQueue) add(batch []byte) {
	q.mu.Lock()
	if len(q.waiting)+len(batch) <= maxNonceBytes {
		q.waiting = append(q.waiting, batch...)
	}
	q.mu.Unlock()
	wait.Nudge(q.ready)
}

func (q *nonceQueue) take() []byte {
	q.mu.Lock()
	defer q.mu.Unlock()
	batch := q.waiting
	q.waiting = nil
	return batch
}

// passNonces sends the queue on in batches: to the parent, or on a voter into the log.
func (n *Node) passNonces() {
	for wait.Sleep(n.ctx, nonceInterval) {
		waitFor(n.ctx, n.nonces.ready)
		n.mu.Lock()
		parent := n.parent
		n.mu.Unlock()
		// They wait while the link is backed up, so that they cannot crowd out the graph's messages.
		if !n.cfg.Voter && (parent == nil || len(parent.queue) > linkQueue/8) {
			continue
		}
		switch batch := n.nonces.take(); {
		case len(batch) == 0:
		case !n.cfg.Voter:
			parent.send(nonces(batch))
		default:
			n.tip.barrierAt.Store(new(time.Now()))
			if err := n.cfg.Barrier(batch); err != nil {
				n.cfg.Logger.Debug("dropped barrier nonces", "cause", err)
			}
		}
	}
}
