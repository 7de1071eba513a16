package mesh

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"tally/internal/credentials/pki"
	"tally/internal/feed"
	"tally/internal/feed/feedtest"
	"tally/internal/feed/local"
	"tally/internal/feed/roster"
	"tally/internal/feed/route"
	"tally/internal/testing/kit/logtest"
)

// In these tests one learner misuses messages that are true to the protocol, and the others must not suffer.

// impostor returns a learner that does nothing by itself, so that the test speaks for it.
func (c *cluster) impostor(name string, thin bool) *testNode {
	n := &testNode{Log: feedtest.NewLog(c.log.Genesis), cluster: c}
	n.Node = New(Config{Name: name, Thin: thin, Log: n, Dial: c.dialer(c.network.Transport(name, pki.Learner))})
	return n
}

func (n *testNode) callOn(other *testNode) *link {
	return logtest.Must(n.dial(n.cluster.Context(), other.cfg.Address))
}

// drain returns once the far end has read all that was sent, or has hung up.
func (k *link) drain() {
	k.send(fetch{From: 1 << 60})
	_ = k.listen(func(_ *link, m message) error {
		if _, refused := m.(refusal); refused {
			return errors.New("it has read them all")
		}
		return nil
	})
}

// fetchOnce returns a range's first part, or its refusal.
func (k *link) fetchOnce(from, to uint64) (answer message) {
	k.send(fetch{Serial: 1, From: from, To: to})
	_ = k.listen(func(_ *link, m message) error {
		switch m.(type) {
		case part, refusal:
			answer = m
			return errors.New("it has answered")
		}
		return nil
	})
	return answer
}

func TestAnAddressThatIsNoTextGetsNoRow(t *testing.T) {
	c := newCluster(t).running()
	faulty := c.impostor("faulty", false)
	for _, address := range []string{"\xb127.0.0.1:7400", "\x1b[2J:7400"} {
		k := faulty.callOn(c.voters[0])
		k.send(enrol{Address: address})
		k.drain()
		c.voters[0].mu.Lock()
		if m, asked := c.voters[0].sealer.askers["faulty"]; asked && m.Address == address {
			t.Errorf("the voter took the address %q", address)
		}
		c.voters[0].mu.Unlock()
	}
}

func TestOnlyTheLayoutsHeadsSayHowFarTheHerdIs(t *testing.T) {
	c := newCluster(t).running()
	nodes := c.listed(4, false)
	size := c.fill(100)
	c.awaitSize(size, nodes...)
	faulty, voter := c.impostor("faulty", false), c.sealer()
	var links []*link
	for i := range 24 {
		k := faulty.callOn(voter)
		k.send(subscribe{Stripes: 1 << (i / 3)})
		go func() { _ = k.listen(func(*link, message) error { return nil }) }()
		links = append(links, k)
	}
	c.await("the voter hears them all, and goes by the true heads", func() bool {
		for _, k := range links {
			k.send(holding{Size: 1})
		}
		voter.mu.Lock()
		defer voter.mu.Unlock()
		now, heard := voter.now(), 0
		for _, k := range voter.callers {
			if k.name() == "faulty" && k.heardAt != 0 && now-k.heardAt < headSilence {
				heard++
			}
		}
		voter.sealer.countHeads(now, size)
		herd := voter.sealer.herds[0]
		return heard == len(links) && herd.Heads <= len(nodes) && herd.Applied == size
	})
}

func TestAVoterServesALearnerThatIsAheadOfTheHerd(t *testing.T) {
	c := newCluster(t).running()
	current := c.listed(1, false)[0]
	size := c.fill(100)
	c.awaitSize(size, current)
	voter := c.sealer()
	k := &link{conn: voter.callerNamed(current.cfg.Name).conn}
	voter.mu.Lock()
	defer voter.mu.Unlock()
	// Newcomers are most of the heads, so the stream has gone back to them.
	s, now := voter.sealer, voter.now()
	s.herds[0] = route.Herd{}
	s.herds[0].Update(now+time.Hour, []route.Head{{Size: 10}}, size)
	s.turn.Announce(route.Notice{Size: size, Cursors: [2]uint64{20}})
	if !s.leavesToStripes(k, fetch{From: 15, To: 20}) || s.leavesToStripes(k, fetch{From: size - 1, To: size}) {
		t.Error("it must leave to the stripes just what they are about to bring")
	}
}

func (n *testNode) callerNamed(name string) (k *link) {
	n.cluster.await(name+" has called", func() bool {
		n.mu.Lock()
		defer n.mu.Unlock()
		if i := slices.IndexFunc(n.callers, func(k *link) bool { return k.name() == name }); i >= 0 {
			k = n.callers[i]
		}
		return k != nil
	})
	return k
}

func TestANamesShareOfNoncesIsTheSameWhateverItsHellosSay(t *testing.T) {
	c := newCluster(t).running()
	nodes, voter := c.listed(23, false), c.voters[0]
	weight := func(n *testNode) int {
		seat, _ := roster.NewLayout(*c.roster.Load(), false).Seat(n.cfg.Name)
		return seat.Weight
	}
	relay := slices.MaxFunc(nodes, func(a, b *testNode) int { return weight(a) - weight(b) })
	relay.callOn(voter)
	conn := voter.callerNamed(relay.cfg.Name).conn
	voter.mu.Lock()
	defer voter.mu.Unlock()
	began, taken := time.Now(), 0
	for i := range 100_000 {
		if voter.withinRate(&link{conn: conn, hello: hello{Thin: i%2 == 0}}) {
			taken++
		}
	}
	if share := 2 * len(nodes) * (nonceBurst + int(time.Since(began).Seconds()*nonceRate) + 1); weight(relay) < 2 || taken > share {
		t.Errorf("a relay for %d learners got %d nonces through, and its share is at most %d", weight(relay), taken, share)
	}
}

func TestOneNameCannotTakeEveryPlaceForRanges(t *testing.T) {
	c := newCluster(t)
	size := c.fill(100)
	voter := c.voter(c.log.Membership.Seats[0])
	var held atomic.Int64
	voter.Spoil.Store(new(func(s *local.Span) {
		if s.First == 7 { // only the faulty learner's
			held.Add(1)
			<-t.Context().Done()
		}
	}))
	faulty := c.impostor("faulty", false)
	for range 4 {
		k := faulty.callOn(voter)
		for serial := range uint32(voterRanges) {
			k.send(fetch{Serial: 1 + serial, From: 7, To: size})
		}
		k.drain()
	}
	c.await("some of its ranges hang", func() bool { return held.Load() > 0 })
	if _, served := c.impostor("honest", false).callOn(voter).fetchOnce(0, size).(part); !served {
		t.Error("another learner is refused")
	}
}

func TestALearnerTurnsToAVoterWhenItsParentsRangesHang(t *testing.T) {
	c := newCluster(t).running()
	nodes := c.listed(2, false)
	for range 1000 {
		c.fillLarge(100, 1000)
	}
	size := c.fill(1)
	c.awaitSize(size, nodes...)
	nodes[1].stop()
	var hung atomic.Int64
	nodes[0].Spoil.Store(new(func(*local.Span) { hung.Add(1); <-t.Context().Done() }))
	back := c.learner(nodes[1].cfg.Name)
	back.Stuck.Lock()
	c.await("the parent has all the requests that it may have", func() bool { return hung.Load() >= route.PerPeer })
	time.Sleep(4 * time.Second) // Those run out, and its rest ends.
	back.Stuck.Unlock()
	c.awaitSize(size, back)
}

func TestARelaysClaimKeepsNoLearnerFromItsSnapshot(t *testing.T) {
	c := newCluster(t).running()
	relay := c.listed(1, false)[0]
	c.awaitSize(c.fill(100), relay)
	c.mu.Lock()
	snapshot := slices.Clone(c.log.Blocks)
	c.mu.Unlock()
	for _, v := range c.voters {
		v.Pruned.Store(50)
	}
	relay.tamper.Store(new(func(m message) []byte {
		if p, isPart := m.(part); isPart {
			m = refusal{p.Serial}
		}
		return appendFrame(nil, m)
	}))
	var late atomic.Pointer[testNode]
	claims := func(sources []feed.Holder) bool {
		return slices.ContainsFunc(sources, func(h feed.Holder) bool { return h.Oldest == 0 })
	}
	n := c.start(Config{Name: "late", Skip: func(_ context.Context, sources []feed.Holder) {
		if n := late.Load(); n != nil && !claims(sources) {
			n.mu.Lock()
			heard, _ := n.learner.holders()
			n.mu.Unlock()
			if claims(heard) {
				c.check(n.Copy(snapshot))
			}
		}
	}})
	late.Store(n)
	c.awaitSize(c.fill(10), n)
}

func TestNoncesKeepToAnotherWayOnceOneWasDropped(t *testing.T) {
	c := newCluster(t).running()
	nodes := c.listed(23, false)
	below := nodes[slices.IndexFunc(nodes, func(n *testNode) bool { return c.voters[0].row(n.cfg.Name).Parent != roster.Voters })]
	parent := nodes[slices.IndexFunc(nodes, func(n *testNode) bool { return n.cfg.Name == c.voters[0].row(below.cfg.Name).Parent })]
	k := parent.callerNamed(below.cfg.Name)
	parent.mu.Lock()
	parent.withinRate(k)
	limit, _ := parent.nonces.limits.Get(below.cfg.Name)
	for range 100_000 { // So it drops every nonce of that name for minutes.
		limit.Reserve()
	}
	parent.mu.Unlock()
	round := 0
	c.await("a nonce that was sent only once is logged", func() bool {
		round++
		again, once := fmt.Appendf(nil, "again %010d", round), fmt.Appendf(nil, "once  %010d", round)
		for _, own := range [][]byte{again, again, once} {
			below.Barrier(own)
			time.Sleep(20 * time.Millisecond)
		}
		return bytes.Contains(c.logged(), []byte("once  "))
	})
}
