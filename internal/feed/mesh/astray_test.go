package mesh

import (
	"context"
	"fmt"
	"net"
	"slices"
	"sync/atomic"
	"testing"

	"tally/internal/credentials/pki"
	"tally/internal/credentials/pki/pkitest"
	"tally/internal/feed"
	"tally/internal/feed/local"
	"tally/internal/feed/roster"
	"tally/internal/net/transport"
	"tally/verify"
)

// In these tests nobody lies, and a learner must still find its way.

func TestLearnersThatASeedFeedsStillGetTheirRows(t *testing.T) {
	c := newCluster(t).running()
	seed := c.listed(1, false)[0]
	var nodes []*testNode
	for i := range 20 { // A third of them turn to the seed first.
		nodes = append(nodes, c.start(Config{Name: fmt.Sprint("branch-", i), Seeds: []string{seed.cfg.Address}}))
	}
	for _, n := range nodes {
		c.await(n.cfg.Name+" is listed", func() bool { c.fill(1); return n.Status().Listed })
	}
}

// forgotten is a connection through a balancer, which takes all that it is sent and passes nothing on once it has lost its flows.
type forgotten struct {
	net.Conn
	since  int64
	losses *atomic.Int64
}

func (f forgotten) Write(p []byte) (int, error) {
	if f.losses.Load() > f.since {
		return len(p), nil
	}
	return f.Conn.Write(p)
}

func TestALearnerReplacesLinksThatABalancerHasForgotten(t *testing.T) {
	c := newCluster(t).running()
	var losses atomic.Int64
	for _, v := range c.voters {
		balancer := c.network.Transport(v.cfg.Name, pki.Voter)
		balancer.Handle(transport.Mesh, func(conn *transport.Conn) {
			outside := *conn
			outside.Conn = forgotten{conn, losses.Load(), &losses}
			v.Serve(&outside)
		})
		c.ports.Store(v.cfg.Address, pkitest.Serve(c, balancer, nil))
	}
	n := c.listed(1, false)[0]
	c.await("it has a link to each voter", func() bool {
		n.mu.Lock()
		defer n.mu.Unlock()
		return !slices.ContainsFunc(n.voters, func(address string) bool { return n.linkTo(address) == nil })
	})
	losses.Add(1)
	c.awaitSize(c.fill(10), n)
}

func TestALearnerServesNoFullOneTheEntriesThatItKeptThin(t *testing.T) {
	c := newCluster(t).running()
	once := c.listed(1, false)[0]
	size := c.fillLarge(10, 100)
	c.awaitSize(size, once)
	once.Spoil.Store(new(func(s *local.Span) { *s = s.Thinned() }))
	for _, thin := range []bool{false, true} {
		answer := c.impostor(fmt.Sprint("thin-", thin), thin).callOn(once).fetchOnce(size-10, size)
		if _, served := answer.(part); served != thin {
			t.Errorf("a peer that is thin (%v) got a %T", thin, answer)
		}
	}
}

func TestALearnerThatMissedEveryReplacementAsksAnyLearnerThatItKnows(t *testing.T) {
	c := newCluster(t).running()
	thin, full := c.listed(1, true)[0], c.listed(1, false)[0]
	full.stop()
	for seat := range verify.Seats {
		retired := c.replace(seat)
		c.awaitSize(c.fill(10), thin)
		retired.stop()
		c.ports.Delete(retired.cfg.Address)
	}
	c.awaitSize(c.fill(10), c.learner(full.cfg.Name))
}

// The keeper is a leaf, so no layout makes it anybody's parent.
func TestALearnerAsksTheRostersLearnersBeforeItTakesASnapshot(t *testing.T) {
	c := newCluster(t)
	c.unswitched = true // So the roster stays as it is.
	c.running()
	keeper := c.learner("keeper")
	c.awaitSize(c.fill(100), keeper)
	c.roster.Store(&roster.Roster{Version: 1, Members: []roster.Member{{Name: "keeper", Address: keeper.cfg.Address, Standing: roster.Slow}}})
	for _, v := range c.voters {
		v.Pruned.Store(50)
	}
	var skipped atomic.Bool
	n := c.start(Config{Name: "back", Skip: func(_ context.Context, sources []feed.Holder) {
		if !slices.ContainsFunc(sources, func(h feed.Holder) bool { return h.Oldest == 0 }) {
			skipped.Store(true)
		}
	}})
	c.await("it has the log, or has given it up", func() bool { return n.Head().Size > 0 || skipped.Load() })
	if n.Head().Size == 0 {
		t.Fatal("it turned to a snapshot, though the keeper holds every entry")
	}
	c.await("it has let the keeper go", func() bool {
		c.fill(1)
		n.mu.Lock()
		defer n.mu.Unlock()
		return n.learner.held.Size >= 100 && n.calls[keeper.cfg.Address] == nil
	})
}
