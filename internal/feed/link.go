package feed

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"tally/internal/base/wait"

	"golang.org/x/time/rate"

	"tally/internal/feed/relay"
	"tally/internal/net/transport"
)

const (
	linkQueue = 256 // a peer that leaves this many small messages unread is dropped
	// A child reports four times a second. One that has not for quietTime is sent nothing.
	quietTime = 750 * time.Millisecond
	lastWords = time.Second // how long a closing link may take to send what is queued
)

// link is a connection that the relay graph knows of: to a child, to the parent, or to a node
// that is being asked for a slot.
type link struct {
	id      relay.Link
	address string
	ctx     context.Context
	cancel  context.CancelFunc
	queue   chan any // nil asks to close

	heardAt atomic.Pointer[time.Time]
	heard   chan struct{}

	// Guarded by Node.mu.
	name       string
	advertised string // a child's address
	child      bool
	census     census
	censusAt   time.Time
}

// step runs f on the graph, and carries out what the graph asks for. Nothing in it blocks.
func (n *Node) step(f func(now time.Duration)) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.ctx.Err() != nil {
		return
	}
	now := time.Since(n.started)
	f(now)
	n.ticker.Reset(n.graph.NextTick() - now)
	for _, effect := range n.graph.Effects() {
		if effect.Action == relay.Dial {
			l := n.newLink(effect.Link, effect.Address)
			n.tasks.Go(func() { n.endLink(l, n.dial(l)) })
		} else if l := n.links[effect.Link]; l != nil {
			n.carryOut(l, effect)
		}
	}
}

func (n *Node) carryOut(l *link, effect relay.Effect) {
	switch effect.Action {
	case relay.Send:
		l.send(effect.Message)
	case relay.Feed:
		l.child = true
	case relay.Follow:
		n.parent = l
		n.cfg.Logger.Info("following a new source", "name", l.name, "address", l.address)
		wait.Nudge(n.nonces.ready)
	case relay.Close:
		n.forget(l)
		if l.address != "" { // this end dialled, and owes no answer
			l.cancel()
			return
		}
		l.send(nil)
		time.AfterFunc(lastWords, l.cancel)
	}
}

func (n *Node) newLink(id relay.Link, address string) *link {
	l := &link{id: id, address: address, queue: make(chan any, linkQueue), heard: make(chan struct{}, 1)}
	l.ctx, l.cancel = context.WithCancel(n.ctx)
	n.links[id] = l
	return l
}

func (n *Node) forget(l *link) {
	delete(n.links, l.id)
	if n.parent == l {
		n.parent = nil
	}
}

// endLink tells the graph of a link that ended without being told to.
func (n *Node) endLink(l *link, cause error) {
	l.cancel()
	n.step(func(now time.Duration) {
		if n.links[l.id] == nil {
			return
		}
		bad := errors.Is(cause, errForged)
		if bad || errors.Is(cause, transport.ErrRefused) {
			n.complain(l.address, cause)
		} else if n.parent == l {
			n.cfg.Logger.Info("lost the source", "address", l.address, "cause", cause)
		}
		n.forget(l)
		n.graph.Closed(now, l.id, bad)
	})
}

// complaints keeps a source that is asked again and again from filling the log.
var complaints = rate.Sometimes{First: 20, Interval: 5 * time.Second}

func (n *Node) complain(address string, cause error) {
	complaints.Do(func() { n.cfg.Logger.Warn("dropped a source", "address", address, "cause", cause) })
}

func (l *link) hear() {
	l.heardAt.Store(new(time.Now()))
	wait.Nudge(l.heard)
}

func (l *link) quiet() bool { return time.Since(*l.heardAt.Load()) > quietTime }

func (l *link) send(m any) {
	select {
	case l.queue <- m:
	default:
		l.cancel()
	}
}

// drain writes the link's queue to c.
func (l *link) drain(c *conn) {
	defer l.cancel()
	for {
		select {
		case m := <-l.queue:
			if m == nil || c.write(nil, m) != nil {
				return
			}
		case <-l.ctx.Done():
			return
		}
	}
}
