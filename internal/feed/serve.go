package feed

import (
	"context"
	"fmt"
	"net"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"tally/internal/feed/relay"
	"tally/internal/net/pki"
	"tally/internal/net/transport"
)

const (
	firstWordTime = 5 * time.Second
	// idleTime closes a connection outside the graph that neither asks nor reads.
	idleTime = 30 * time.Second
	// rangeStreams is how many learners may fetch ranges from one node at once.
	rangeStreams = 2
)

// Serve answers one connection of the feed protocol, until it ends.
func (n *Node) Serve(tc *transport.Conn) {
	ctx, cancel := context.WithCancel(n.ctx)
	defer cancel()
	c := newConn(ctx, tc)
	c.patience = firstWordTime
	first, err := c.read()
	c.patience = 0
	if err != nil {
		return
	}
	switch m := first.(type) {
	case ask:
		n.serveRanges(ctx, c)
	case relay.Join:
		if c.Peer.Roles.Has(pki.Learner) {
			n.serveChild(c, m, cancel)
		}
	}
}

// serveChild lets the graph answer a Join, and feeds the caller if it got a slot.
func (n *Node) serveChild(c *conn, join relay.Join, hangUp func()) {
	join.Address = reachable(join.Address, c.RemoteAddr())
	var l *link
	n.step(func(now time.Duration) {
		l = n.newLink(n.graph.Accept(), "")
		l.name, l.advertised = c.Peer.Name, join.Address
		n.graph.Step(now, l.id, join)
	})
	if l == nil {
		return
	}
	context.AfterFunc(l.ctx, hangUp)
	go l.drain(c)
	var current stream
	err := n.readChild(l, c, join.Class == relay.Thin, &current)
	n.endLink(l, err)
	current.stop()
}

func (n *Node) readChild(l *link, c *conn, thin bool, current *stream) error {
	nonceLimit := rate.NewLimiter(childNonceRate, maxNonceBytes)
	for {
		m, err := c.read()
		if err != nil {
			return err
		}
		l.hear()
		n.mu.Lock()
		child := l.child
		n.mu.Unlock()
		if !child {
			continue
		}
		switch m := m.(type) {
		case relay.Report:
			n.step(func(now time.Duration) { n.graph.Step(now, l.id, m) })
		case census:
			n.takeCensus(l, m)
		case nonces:
			if nonceLimit.AllowN(time.Now(), len(m)) {
				n.nonces.add(m)
			}
		case request:
			m.Thin = thin // a slot is good for one kind of stream
			current.replace(l.ctx, func(ctx context.Context) {
				s := sender{node: n, conn: c, request: m, budget: n.budgets.children, child: l}
				if s.answer(ctx, s.feedChild) != nil {
					l.cancel()
				}
			})
		default:
			return fmt.Errorf("a child sent %T", m)
		}
	}
}

// serveRanges answers requests one after another.
func (n *Node) serveRanges(ctx context.Context, c *conn) {
	c.patience = idleTime
	if c.write(nil, n.offer()) != nil {
		return
	}
	for {
		m, err := c.read()
		if err != nil {
			return
		}
		switch m := m.(type) {
		case request:
			err = n.serveRange(ctx, c, m)
		case survey:
			if !c.Peer.Roles.Has(pki.Voter) {
				return
			}
			err = c.write(nil, n.spares())
		default:
			return
		}
		if err != nil {
			return
		}
	}
}

// serveRange always serves a voter. Anyone else needs a free slot, and gets only what is already there.
func (n *Node) serveRange(ctx context.Context, c *conn, r request) error {
	s := sender{node: n, conn: c, request: r, budget: n.budgets.voters, timeout: idleTime}
	if !c.Peer.Roles.Has(pki.Voter) {
		s.budget = n.budgets.ranges
		if small := r.Bare && r.To-r.From == 1; !small {
			if !n.rangeSlots.TryAcquire(1) {
				return c.write(nil, end{r.Serial, endBusy})
			}
			defer n.rangeSlots.Release(1)
		}
	} else if r.To == forever {
		return s.answer(ctx, s.feedVoter)
	}
	if r.To > n.cfg.Log.Head().Size {
		return c.write(nil, end{r.Serial, endMissing})
	}
	if r.Bare {
		return s.answer(ctx, s.sendBare)
	}
	return s.answer(ctx, s.sendRange)
}

func (n *Node) offer() offer {
	head := n.cfg.Log.Head()
	o := offer{Oldest: n.cfg.Log.Oldest(), Size: head.Size, Time: head.Certificate.Time, Thin: n.cfg.Thin, Voter: n.cfg.Voter}
	for _, seat := range head.seats() {
		o.Voters = append(o.Voters, seat.Address)
	}
	return o
}

// reachable completes an advertised address that names no host with the one that the peer calls from.
func reachable(address string, remote net.Addr) string {
	host, port, err := net.SplitHostPort(address)
	from, isTCP := remote.(*net.TCPAddr)
	if err != nil || !isTCP || host != "" && !net.ParseIP(host).IsUnspecified() {
		return address
	}
	return net.JoinHostPort(from.IP.String(), port)
}

// stream is the goroutine that answers a child's latest request.
type stream struct {
	cancel context.CancelFunc
	done   sync.WaitGroup
}

func (s *stream) replace(ctx context.Context, run func(context.Context)) {
	s.stop()
	ctx, s.cancel = context.WithCancel(ctx)
	s.done.Go(func() { run(ctx) })
}

func (s *stream) stop() {
	if s.cancel != nil {
		s.cancel()
		s.done.Wait()
	}
}
