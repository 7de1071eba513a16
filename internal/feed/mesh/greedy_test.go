package mesh

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"tally/internal/base/budget"
	"tally/internal/credentials/pki"
	"tally/internal/credentials/pki/pkitest"
	"tally/internal/feed/feedtest"
	"tally/internal/feed/roster"
	"tally/internal/feed/route"
	"tally/internal/feed/stripe"
	"tally/internal/net/transport"
	"tally/internal/testing/kit/logtest"
)

func TestACallerPaysForAFrameBeforeItGetsMemory(t *testing.T) {
	c := newCluster(t)
	pools, server := budget.ForNode(budget.Limits{Descriptors: 1024}), c.impostor("server", false)
	port := transport.New(transport.Config{Credentials: c.network.Credentials("server", pki.Learner), Cluster: c.network.Cluster, Budget: pools})
	port.Handle(transport.Mesh, server.Serve)
	address, faulty := pkitest.Serve(t, port, nil), c.network.Transport("faulty", pki.Learner)
	unfinished := append(binary.BigEndian.AppendUint32(appendFrame(nil, hello{}), maxFrame), make([]byte, maxFrame-1)...)
	var conns []io.Closer
	for range 3 {
		conn := logtest.Must(faulty.Dial(t.Context(), address, transport.Mesh))
		logtest.Must(conn.Write(unfinished))
		conns = append(conns, conn)
	}
	c.await("one frame is charged, and the others refused", func() bool {
		status := pools.Bytes.Status()
		return status.Used > maxFrame && status.Refused == 2
	})
	for _, conn := range conns {
		c.check(conn.Close())
	}
	c.await("all is given back", func() bool { return pools.Bytes.Status().Used == 0 })
}

func TestANameKeepsFewLinks(t *testing.T) {
	c := newCluster(t)
	voter, faulty := c.voter(c.log.Membership.Seats[0]), c.impostor("faulty", false)
	for range 50 {
		k := faulty.callOn(voter)
		k.send(ping)
		for m, err := k.read(); err == nil && m != (refusal{}); { // Then the voter has it among its callers.
			m, err = k.read()
		}
	}
	c.await("the oldest have been ended", func() bool {
		voter.mu.Lock()
		defer voter.mu.Unlock()
		return len(voter.callers) == 32
	})
}

// idle returns a node with no connections, and a way to make links that lead nowhere.
func idle(t *testing.T, voter *Voter) (*Node, func() *link) {
	c := &cluster{T: t, log: logtest.New("mesh")}
	c.roster.Store(new(roster.Roster))
	n := New(Config{Name: "node", Log: &testNode{Log: feedtest.NewLog(c.log.Genesis), cluster: c}, Voter: voter})
	t.Cleanup(n.stop)
	return n, func() *link {
		k := &link{node: n, conn: &transport.Conn{Peer: pki.Identity{Name: "faulty"}}, requests: map[uint32]*request{}}
		k.ctx, k.end = context.WithCancelCause(n.ctx)
		return k
	}
}

func TestWantsOfACallerThatHangsUpLeaveLittleDebt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, newLink := idle(t, &Voter{})
		const bytes = 4 << 20
		whole := &stripe.Block{Seal: stripe.Seal{Code: stripe.Code{Data: 16, Total: 20}, End: 1024, Length: bytes}}
		n.blocks[blockID{}] = &block{whole: whole}
		for range 100 {
			k := newLink()
			go n.answerWant(k, want{Chunks: stripe.All})
			synctest.Wait()
			k.close()
		}
		if debt := n.budget.Spend(1, 1); debt > time.Second {
			t.Errorf("the next learner must wait for %v", debt)
		}
	})
}

func TestAParentMayHaveOneLongRangeInMemory(t *testing.T) {
	n, newLink := idle(t, nil)
	l, k := n.learner, newLink()
	entry := logtest.Entry(0)
	entry.Attachment = make([]byte, 1<<19)
	raw := entry.Append(nil)
	var requests []*request
	for _, from := range []uint64{2000, 1000, 3000} {
		q := &request{Range: &route.Range{From: from, To: from + 1}, link: k, serial: uint32(from)}
		k.requests[q.serial], requests = q, append(requests, q)
		var err error
		for i := range uint64(4 * rangeBytes / len(raw)) {
			err = errors.Join(err, l.takePart(k, part{q.serial, from + i, segment{Entries: raw}}))
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	for _, q := range requests {
		if kept := q.parcel != nil; kept != (q.From == 1000) {
			t.Errorf("the range from %d is kept: %v", q.From, kept)
		}
	}
}
