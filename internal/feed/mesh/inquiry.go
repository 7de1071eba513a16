package mesh

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"tally/internal/base/wait"
	"tally/internal/credentials/pki"
	"tally/verify"
)

const (
	// awayAfter is the age of a log's end from which a voter may have missed handovers. One that has only just fallen behind must not wait.
	awayAfter = 3 * time.Second
	// inquiryWait is how long a silent node holds up a voter, and the least time between two inquiries at one address.
	inquiryWait = time.Second
	// emptyWait takes its place for a voter with no log yet, which no quorum is waiting for.
	emptyWait = 5 * time.Second
	// inquiryTime gets an answer through a very slow link.
	inquiryTime = 8 * time.Second
	// answerLife ends the word of a node that is no longer asked.
	answerLife = time.Minute
)

// Inquiry is a voter's defence against retired keys while it catches up (R11). It is a feed.Vetter, and safe for concurrent use.
//
// Each node's handovers count for as long as it repeats them, and a block must satisfy them all. So a thief's own handover
// hides no true one, and one whose only holder has gone stops nobody for good.
type Inquiry struct {
	node *Node

	mu      sync.Mutex
	answers map[string]*answer // by address
}

type answer struct {
	askedAt time.Time
	done    chan struct{}
	history *verify.History // the last that was shown, or nil
}

// NewInquiry asks through a node.
func NewInquiry(n *Node) *Inquiry { return &Inquiry{node: n, answers: map[string]*answer{}} }

// Inquire asks nodes for their handovers, if the log is old. It returns what waits a little for them.
func (q *Inquiry) Inquire(addresses []string) (await func(context.Context)) {
	q.mu.Lock()
	defer q.mu.Unlock()
	var asked []answer
	head, limit := q.node.cfg.Log.Head(), inquiryWait
	if head.Size == 0 {
		limit = emptyWait
	}
	if time.Since(time.UnixMilli(head.Certificate.Time)) > awayAfter {
		for _, address := range addresses {
			asked = append(asked, *q.ask(address))
		}
	}
	maps.DeleteFunc(q.answers, func(_ string, a *answer) bool { return time.Since(a.askedAt) > answerLife })
	return func(ctx context.Context) {
		for _, a := range asked {
			waiting, cancel := context.WithDeadline(ctx, a.askedAt.Add(limit))
			wait.For(waiting, a.done)
			cancel()
		}
	}
}

// ask starts an inquiry, unless there is a recent one. The caller holds mu.
func (q *Inquiry) ask(address string) *answer {
	a := q.answers[address]
	if a == nil {
		a = &answer{}
		q.answers[address] = a
	} else if !a.due() {
		return a
	}
	done := make(chan struct{})
	a.askedAt, a.done = time.Now(), done
	go func() {
		defer close(done)
		history := q.historyAt(address)
		q.mu.Lock()
		defer q.mu.Unlock()
		a.history = history
	}()
	return a
}

func (a *answer) due() bool {
	select {
	case <-a.done:
		return time.Since(a.askedAt) > inquiryWait
	default:
		return false
	}
}

// historyAt is the log's history, with whatever a node adds to it.
func (q *Inquiry) historyAt(address string) *verify.History {
	ctx, cancel := context.WithTimeout(q.node.ctx, inquiryTime)
	defer cancel()
	var handovers []verify.Handover
	q.node.exchange(ctx, address, nil, func(m message) {
		if h, is := m.(handover); is && len(handovers) < maxQueue {
			handovers = append(handovers, verify.Handover(h))
		}
	})
	history, _ := q.node.cfg.Log.Head().Trust.History().Advance(handovers...) // Nil, if they are not of this log.
	return history
}

// histories are those that continue the log's, and that no other continues. There is one, unless there is a fork or a thief.
func (q *Inquiry) histories() []*verify.History {
	own := q.node.cfg.Log.Head().Trust.History()
	longest := []*verify.History{own}
	q.mu.Lock()
	defer q.mu.Unlock()
	for _, a := range q.answers {
		h := a.history
		if h != nil && continues(h, own) && !slices.ContainsFunc(longest, func(other *verify.History) bool { return continues(other, h) }) {
			longest = append(slices.DeleteFunc(longest, func(other *verify.History) bool { return continues(h, other) }), h)
		}
	}
	return longest
}

func continues(later, earlier *verify.History) bool {
	long, short := later.Handovers(), earlier.Handovers()
	return len(short) <= len(long) && slices.EqualFunc(long[:len(short)], short, func(a, b verify.Handover) bool { return a.Certificate.Root == b.Certificate.Root })
}

// Handovers are all that a snapshot must be proved under.
func (q *Inquiry) Handovers() (all []verify.Handover) {
	for _, h := range q.histories() {
		all = append(all, h.Handovers()...)
	}
	return all
}

// MayProve is false for a source with a log of that size that could not prove the next entry.
func (q *Inquiry) MayProve(address string, peer pki.Identity, size uint64) bool {
	trust := q.node.cfg.Log.Head().Trust
	return trust.Size() < trust.History().Genesis().Inherited() || !slices.ContainsFunc(q.histories(), func(h *verify.History) bool {
		return trust.Size() < size && size < startOfNewest(h) && !seated(h, address, peer)
	})
}

// doubting lists the histories under which a source's certificate needs a proof. What a successor inherits is left to its genesis.
func (q *Inquiry) doubting(c verify.Certificate, address string, peer pki.Identity) []*verify.History {
	return slices.DeleteFunc(q.histories(), func(h *verify.History) bool {
		return c.Cluster != h.Cluster() || seated(h, address, peer) || !q.node.retired(h, c)
	})
}

// Doubts reports whether Vouches would ask for a proof.
func (q *Inquiry) Doubts(c verify.Certificate, address string, peer pki.Identity) bool {
	return len(q.doubting(c, address, peer)) > 0
}

// Vouches reports whether a source's certificate can be believed, and asks it for a proof if that takes one.
func (q *Inquiry) Vouches(ctx context.Context, c verify.Certificate, address string, peer pki.Identity) bool {
	doubting := q.doubting(c, address, peer)
	if len(doubting) == 0 {
		return true
	}
	ctx, cancel := context.WithTimeout(ctx, inquiryTime)
	defer cancel()
	q.node.exchange(ctx, address, []message{audit{c.Size}}, func(m message) {
		if t, is := m.(auditReply); is {
			doubting = slices.DeleteFunc(doubting, func(h *verify.History) bool { return h.CheckPrefix(c, t.Proof, t.Certificate) == nil })
		}
	})
	return len(doubting) == 0
}
