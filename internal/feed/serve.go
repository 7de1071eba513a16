package feed

import (
	"context"
	"time"

	"tally/internal/credentials/pki"
	"tally/internal/net/transport"
)

const (
	firstWordTime = 5 * time.Second
	// idleTime closes a connection that neither asks nor reads.
	idleTime = 30 * time.Second
	// rangeStreams is how many learners may fetch ranges from one node at once.
	rangeStreams = 2
	// A request for one entry holds a whole block. So many are answered at once, and so many for one name; the rest wait.
	singleReads, singleReadsEach = 32, 4
)

// Serve answers one connection of the feed protocol, until it ends.
func (n *Node) Serve(tc *transport.Conn) {
	ctx, cancel := context.WithCancel(n.ctx)
	defer cancel()
	c := newConn(ctx, tc)
	c.patience, c.serving = firstWordTime, true
	first, _ := c.read() // A failure is no ask either.
	switch m := first.(type) {
	case ask:
		n.serveRanges(ctx, c)
	case introduction:
		if c.Peer.Roles.Has(pki.Voter) {
			n.introduced.Store(&m.Address)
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
			err = c.write(nil, census(n.spares()))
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
	s := sender{node: n, conn: c, request: r, budget: n.forVoters}
	if !c.Peer.Roles.Has(pki.Voter) {
		s.budget = n.forOthers
		release, free := n.takeSlot(ctx, c.Peer.Name, r)
		if !free {
			return s.write(nil, end{r.Serial, endBusy})
		}
		defer release()
	} else if r.To == forever {
		return s.answer(ctx, s.feedVoter)
	}
	if r.To > n.cfg.Log.Head().Size {
		return s.write(nil, end{r.Serial, endMissing})
	}
	if r.Bare {
		return s.answer(ctx, s.sendBare)
	}
	return s.answer(ctx, s.sendRange)
}

func (n *Node) takeSlot(ctx context.Context, name string, r request) (release func(), free bool) {
	if !r.Bare || r.To-r.From != 1 {
		return func() { n.rangeSlots.Release(name) }, n.rangeSlots.Take(name)
	}
	ctx, cancel := context.WithTimeout(ctx, sourcePatience)
	defer cancel()
	return func() { n.singleSlots.Release(name) }, n.singleSlots.Await(ctx, name)
}

// servesThin is false for a thin learner that has taken nothing from its successor cluster yet. Its log may be whole, and the voters' only source.
func (n *Node) servesThin() bool {
	head := n.cfg.Log.Head()
	return n.cfg.Thin && (head.Inherited() == 0 || head.Certificate.Cluster == head.Trust.History().Cluster())
}

func (n *Node) offer() offer {
	head := n.cfg.Log.Head()
	o := offer{Oldest: n.cfg.Log.Oldest(), Size: head.Size, Time: head.Certificate.Time, Thin: n.servesThin(), Voter: n.cfg.Voter}
	for _, seat := range head.Seats() {
		o.Voters = append(o.Voters, seat.Address)
	}
	return o
}
