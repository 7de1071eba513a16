package mesh

import (
	"slices"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/time/rate"

	"tally/internal/base/wait"
)

const (
	// A learner sends nonceRate nonces a second at most. Its newest passes all its earlier ones, so the rest are not missed.
	nonceRate  = 100
	nonceBurst = 8
	// maxHops is twice the deepest way up, and ends a nonce that has got into a loop between detours.
	maxHops = 10
	// A voter gathers nonces for nonceTime into one entry, of maxNonceBytes at most. More are dropped, and sent again.
	nonceTime     = 2 * time.Millisecond
	maxNonceBytes = 64 << 10
	// limitedNames is more than ever call one node at once.
	limitedNames = 4096
)

// nonces carries barrier nonces towards the log. Nothing confirms one: its learner sends it again until it sees it there.
type nonces struct {
	ready  chan struct{}
	limits *lru.Cache[string, *rate.Limiter] // by name, so that more links allow no more

	mu      sync.Mutex
	waiting []byte // on a learner, only its own newest
}

func newNonces() nonces {
	limits, _ := lru.New[string, *rate.Limiter](limitedNames) // It refuses only a size below one.
	return nonces{ready: make(chan struct{}, 1), limits: limits}
}

// Barrier sends a learner's 16-byte nonce towards the log, in place of any that has not left yet.
func (n *Node) Barrier(bytes []byte) {
	n.nonces.mu.Lock()
	n.nonces.waiting = slices.Clone(bytes)
	n.nonces.mu.Unlock()
	wait.Nudge(n.nonces.ready)
}

func (q *nonces) take() []byte {
	q.mu.Lock()
	defer q.mu.Unlock()
	waiting := q.waiting
	q.waiting = nil
	return waiting
}

// sendNonces sends a learner's own. One that comes again was dropped on the way, and takes another.
func (l *learner) sendNonces() {
	limit := rate.NewLimiter(nonceRate, nonceBurst)
	var newest nonce
	for sent := true; wait.For(l.ctx, l.nonces.ready) && limit.Wait(l.ctx) == nil; {
		again := false
		if waiting := l.nonces.take(); len(waiting) == len(newest.Bytes) {
			again = sent && newest.Bytes == [16]byte(waiting)
			newest.Bytes, sent = [16]byte(waiting), false
		}
		if !sent {
			l.mu.Lock()
			sent = l.sendUp(newest, again)
			l.mu.Unlock()
		}
	}
}

func (l *learner) sendUp(m nonce, another bool) (sent bool) {
	for _, address := range l.policy.Upward(another) {
		if k := l.linkTo(address); k != nil {
			k.send(m)
			return true
		}
	}
	return false
}

// withinRate charges a caller's name for one message that goes on to the voters. Its share is twice
// the rate of nonces of all the learners whose way leads through it. The caller holds mu.
func (n *Node) withinRate(l *link) bool {
	seat, _ := n.layouts[forest(l.Thin)].Seat(l.name())
	weight := 2 * max(1, seat.Weight)
	limit, known := n.nonces.limits.Get(l.name())
	if !known || limit.Burst() != weight*nonceBurst {
		limit = rate.NewLimiter(rate.Limit(weight*nonceRate), weight*nonceBurst)
		n.nonces.limits.Add(l.name(), limit)
	}
	return limit.Allow()
}

func (n *Node) takeNonce(l *link, m nonce) {
	n.mu.Lock()
	defer n.mu.Unlock()
	switch {
	case m.Hops >= maxHops || !n.withinRate(l):
	case n.learner != nil:
		m.Hops++
		n.learner.sendUp(m, false)
	default:
		n.nonces.add(m)
	}
}

func (q *nonces) add(m nonce) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(q.waiting) < maxNonceBytes {
		q.waiting = append(q.waiting, m.Bytes[:]...)
	}
	wait.Nudge(q.ready)
}

// logNonces puts what a voter has gathered into the log.
func (n *Node) logNonces() {
	for wait.For(n.ctx, n.nonces.ready) {
		if batch := n.nonces.take(); len(batch) > 0 {
			if err := n.cfg.Voter.Barrier(batch); err != nil {
				n.cfg.Logger.Debug("dropped barrier nonces", "cause", err)
			}
		}
		wait.Sleep(n.ctx, nonceTime)
	}
}
