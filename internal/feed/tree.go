package feed

import (
	"context"
	"maps"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

// Learners of the second release take the log only through their relay tree. A voter stands at the top of that
// tree during an upgrade: it feeds a few of them, and sends the others on to those, who relay as they always did.

const (
	fullSlots, thinSlots = 2, 4
	// treeNonceBytes a second may come from one subtree.
	treeNonceBytes = 512 << 10
)

// TreeLearner is what a learner of the second release says of itself. Nothing checks it.
type TreeLearner struct {
	Name, Address, Parent string
	Thin                  bool
	Size                  uint64
	Lag                   time.Duration
}

// treeTop holds the slots. Each has the last census of its subtree, which starts with the holder.
type treeTop struct {
	mu    sync.Mutex
	slots map[*conn][]TreeLearner
}

// TreeLearners lists the learners of the second release that this voter feeds, at first or later hand.
func (n *Node) TreeLearners() []TreeLearner {
	n.tree.mu.Lock()
	defer n.tree.mu.Unlock()
	return slices.Concat(slices.Collect(maps.Values(n.tree.slots))...)
}

// take gives a learner a slot, or else the holders that it can ask.
func (t *treeTop) take(c *conn, asker TreeLearner) (holders []string, taken bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	free := fullSlots
	if asker.Thin {
		free = thinSlots
	}
	for _, subtree := range t.slots {
		holder := subtree[0]
		if holder.Thin == asker.Thin {
			free--
		}
		if asker.Thin || !holder.Thin {
			holders = append(holders, holder.Address)
		}
	}
	if free <= 0 {
		return holders, false
	}
	t.slots[c] = []TreeLearner{asker}
	return nil, true
}

func (t *treeTop) update(c *conn, holder TreeLearner, subtree census) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(subtree) > 0 {
		holder.Size, holder.Lag = subtree[0].Size, subtree[0].Lag
		t.slots[c] = append([]TreeLearner{holder}, subtree[1:]...)
	}
}

func (t *treeTop) free(c *conn) {
	t.mu.Lock()
	defer t.mu.Unlock()
	delete(t.slots, c)
}

// feedsTree is false from the switch on, which those learners cannot follow.
func (n *Node) feedsTree() bool { return n.cfg.Barrier != nil && !n.cfg.Switched() }

// serveTree answers a join, and feeds the learner for as long as it reports.
func (n *Node) serveTree(ctx context.Context, c *conn, m join) {
	child := TreeLearner{Name: c.Peer.Name, Address: reachable(m.Address, c.RemoteAddr()), Parent: n.cfg.Name, Thin: m.Thin}
	holders, taken := n.tree.take(c, child)
	if !taken {
		_ = c.write(nil, redirect(holders)) // It asks again.
		return
	}
	defer n.tree.free(c)
	head := n.cfg.Log.Head()
	if c.write(nil, welcome{rand.Uint64(), n.cfg.Address, head.Size, head.Certificate.Time}) != nil { //nolint:gosec // The id only shows loops.
		return
	}
	limit, stop := rate.NewLimiter(treeNonceBytes, maxTreeNonces), func() {}
	defer func() { stop() }()
	for n.feedsTree() {
		m, err := c.read()
		if err != nil {
			return
		}
		switch m := m.(type) {
		case census:
			n.tree.update(c, child, m)
		case nonces:
			if limit.AllowN(time.Now(), len(m)) {
				_ = n.cfg.Barrier(m) // A learner sends its nonce until it sees it in the log.
			}
		case request:
			stop()
			m.Thin = child.Thin
			stop = n.feedChild(ctx, c, m)
		}
	}
}

// feedChild answers a child's request, until what it returns is called.
func (n *Node) feedChild(ctx context.Context, c *conn, r request) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var sending sync.WaitGroup
	sending.Go(func() {
		s := sender{node: n, conn: c, request: r, budget: n.forOthers}
		if s.answer(ctx, s.feedVoter) != nil {
			_ = c.Close() // That ends the reading too.
		}
	})
	return func() {
		cancel()
		sending.Wait()
	}
}

// reachable completes an address that names no host with the one that its owner calls from.
func reachable(address string, remote net.Addr) string {
	host, port, err := net.SplitHostPort(address)
	from, isTCP := remote.(*net.TCPAddr)
	if err != nil || !isTCP || host != "" && !net.ParseIP(host).IsUnspecified() {
		return address
	}
	return net.JoinHostPort(from.IP.String(), port)
}
