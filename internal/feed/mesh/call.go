package mesh

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"tally/internal/base/wait"
	"tally/internal/feed"
	"tally/internal/feed/route"
	"tally/internal/net/transport"
)

const (
	// The pause before dialling again doubles from the first to the most. A restart is noticed in a second or two.
	firstPause = 100 * time.Millisecond
	mostPause  = 2 * time.Second
	// shunTime is how long a learner that has lied is not called again.
	shunTime = 30 * time.Second
)

// call is a link that this node keeps up, by dialling again whenever it ends.
type call struct {
	hangUp context.CancelFunc

	// Guarded by Node.mu.
	link         *link // nil while it is down
	subscription route.Subscription
	answeredAt   time.Duration // when the peer first said what it holds
	revivals     int           // of late, for its silence
	failed       bool          // some dial or link has ended
}

// callee is the part of a node that its calls report to. The first two methods are called under Node.mu.
type callee interface {
	up(now time.Duration, l *link)
	down(now time.Duration, address string, l *link, cause error)
	handle(l *link, m message) error
}

// call returns the call to an address, which it starts if there is none. The caller holds mu.
func (n *Node) call(address string, to callee) *call {
	if c := n.calls[address]; c != nil {
		return c
	}
	ctx, cancel := context.WithCancel(n.ctx)
	c := &call{hangUp: cancel}
	n.calls[address] = c
	n.tasks.Go(func() {
		for pause := firstPause; ctx.Err() == nil; pause = min(mostPause, 2*pause) {
			began := time.Now()
			l, err := n.converse(ctx, c, address, to)
			n.step(func(now time.Duration) {
				c.link, c.failed = nil, true
				if n.calls[address] == c {
					to.down(now, address, l, err)
				}
			})
			if errors.Is(err, errRevived) {
				pause = firstPause / 2
				continue
			}
			if l != nil && time.Since(began) > mostPause {
				pause = firstPause
			}
			if errors.Is(err, errForged) || errors.Is(err, transport.ErrRefused) {
				feed.Complain(n.cfg.Logger, address, err)
			}
			if errors.Is(err, errForged) && l != nil && !l.voter() {
				wait.Sleep(ctx, shunTime)
			}
			wait.Sleep(ctx, pause/2+rand.N(pause/2))
		}
	})
	return c
}

// converse makes one connection, and listens until it ends. The link is nil if it never opened.
func (n *Node) converse(ctx context.Context, c *call, address string, to callee) (*link, error) {
	l, err := n.dial(ctx, address)
	if err != nil {
		return nil, err
	}
	n.step(func(now time.Duration) {
		if n.calls[address] == c {
			c.link = l
			to.up(now, l)
		}
	})
	err = l.listen(to.handle)
	return l, errors.Join(err, context.Cause(l.ctx))
}

func (n *Node) dial(ctx context.Context, address string) (*link, error) {
	conn, err := n.cfg.Dial(ctx, address, transport.Mesh)
	if err != nil {
		return nil, err
	}
	return n.open(ctx, conn, address)
}

// exchange sends messages on a link of their own, and passes on what comes back. It reports whether the peer has dealt with them all.
func (n *Node) exchange(ctx context.Context, address string, messages []message, hear func(message)) bool {
	k, err := n.dial(ctx, address)
	if err != nil {
		return false
	}
	for _, m := range messages {
		k.send(m)
	}
	k.send(ping) // The peer answers in order, so its refusal comes last.
	done := errors.New("done")
	return errors.Is(k.listen(func(_ *link, m message) error {
		if _, refused := m.(refusal); refused {
			return done
		}
		hear(m)
		return nil
	}), done)
}

// hangUp ends a call. The caller holds mu.
func (n *Node) hangUp(address string) {
	if c := n.calls[address]; c != nil {
		c.hangUp()
		delete(n.calls, address)
	}
}

// linkTo is nil unless there is a call to the address, and it is up. The caller holds mu.
func (n *Node) linkTo(address string) *link {
	if c := n.calls[address]; c != nil {
		return c.link
	}
	return nil
}

// current reports whether a link is still the one to its address. The caller holds mu.
func (n *Node) current(l *link) bool { return n.linkTo(l.called) == l }
