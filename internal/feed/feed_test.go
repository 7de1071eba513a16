package feed

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"

	"tally/internal/testing/kit/logtest"
	"tally/verify"
)

func (c *cluster) learners(count int) (nodes []*testNode) {
	for i := range count {
		nodes = append(nodes, c.learner(fmt.Sprint("learner-", i)))
	}
	return nodes
}

// busiestRelay waits for a learner that feeds others, and returns it and the rest.
func (c *cluster) busiestRelay(nodes []*testNode) (relay *testNode, rest []*testNode) {
	c.await("a learner feeds others", func() bool {
		relay = slices.MaxFunc(nodes, func(a, b *testNode) int { return a.Status().Below - b.Status().Below })
		return relay.Status().Below >= 2
	})
	return relay, slices.DeleteFunc(slices.Clone(nodes), func(n *testNode) bool { return n == relay })
}

func TestVotersFeedOneLearnerEachAndKnowOfAll(t *testing.T) {
	c := newCluster(t).withVoters()
	c.fill(100)
	nodes := c.learners(16)
	c.certify(func(l *logtest.Log) { l.Fill(50); l.Readmit(1); l.Fill(50); l.Readmit(2) })
	size := c.fill(10)
	c.awaitSize(size, nodes...)
	c.await("the voters list every learner as current, and feed one each", func() bool {
		current := 0
		for _, v := range c.voters {
			status := v.Status()
			for _, l := range status.Learners {
				if l.Size == size && l.Parent != "" && status.Children <= 1 {
					current++
				}
			}
		}
		return current == len(nodes)
	})
	for _, n := range nodes {
		if refused := n.log.refusals(); len(refused) > 0 {
			t.Errorf("%s was sent a bad block by an honest node: %v", n.cfg.Name, refused)
		}
	}
}

func TestNoncesReachAVoter(t *testing.T) {
	c := newCluster(t).withVoters()
	for i, n := range c.learners(10) {
		nonce := bytes.Repeat([]byte{byte(i + 1)}, nonceSize)
		c.await("the nonce is logged", func() bool {
			n.Barrier(nonce)
			c.mu.Lock()
			defer c.mu.Unlock()
			return bytes.Contains(c.nonces, nonce)
		})
	}
}

func TestDescendantsGetPastABadRelay(t *testing.T) {
	faults := map[string]func(out *conn, pieces [][]byte, s seal) error{
		"hangs up":  func(out *conn, _ [][]byte, _ seal) error { return out.Close() },
		"withholds": func(*conn, [][]byte, seal) error { return nil },
		"stalls inside a block": func(out *conn, _ [][]byte, _ seal) error {
			_, err := out.Write([]byte{0, 1, 0, 0, tagEntries})
			return err
		},
		"forges": func(out *conn, pieces [][]byte, s seal) error {
			chunk := Chunk{Entries: pieces}
			flipBit(&chunk)
			return out.write(chunk.Entries, s)
		},
		"strips attachments":    func(out *conn, pieces [][]byte, s seal) error { return out.write(thinned(pieces), s) },
		"claims to have pruned": func(out *conn, _ [][]byte, s seal) error { return out.write(nil, end{s.Serial, endMissing}) },
	}
	for name, fault := range faults {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t).withVoters()
			nodes := c.learners(12)
			c.awaitSize(c.fill(10), nodes...)
			rest, size := c.fillPastBadRelay(nodes, fault)
			for _, n := range rest {
				for _, index := range []uint64{19, size - 1} {
					if got := n.log.entry(index); !bytes.Equal(got.Attachment, logtest.Entry(int(index)).Attachment) {
						t.Errorf("%s holds the attachment %q", n.cfg.Name, got.Attachment)
					}
				}
			}
		})
	}
}

// fillPastBadRelay gives the busiest relay a fault, and adds entries until it has struck and the rest hold them all.
// The graph may still be settling, so a relay whose children all leave before it strikes passes the fault on to another.
func (c *cluster) fillPastBadRelay(nodes []*testNode, fault func(*conn, [][]byte, seal) error) (rest []*testNode, size uint64) {
	c.Helper()
	var bad *testNode
	var struck *atomic.Bool
	choose := func() {
		own := new(atomic.Bool)
		struck = own
		bad, rest = c.busiestRelay(nodes)
		bad.tamper.Store(new(func(out *conn, pieces [][]byte, s seal) error {
			own.Store(true)
			return fault(out, pieces, s)
		}))
	}
	choose()
	c.await("the relay has misbehaved", func() bool {
		if bad.Status().Children == 0 && !struck.Load() {
			c.Logf("%s lost its children before it could misbehave", bad.cfg.Name)
			bad.tamper.Store(nil)
			choose()
		}
		size = c.fill(10)
		c.awaitSize(size, rest...)
		return struck.Load()
	})
	return rest, size
}

func large(l *logtest.Log, count, attachment int) {
	entries := make([]verify.Entry, count)
	for i := range entries {
		entries[i] = logtest.Entry(len(l.Entries) + i)
		entries[i].Attachment = bytes.Repeat([]byte{byte(i)}, attachment)
	}
	l.Append(entries...)
}

func TestStuckLearnerHoldsBackNobody(t *testing.T) {
	c := newLoneCluster(t).withVoters()
	nodes := c.learners(9)
	c.awaitSize(c.fill(10), nodes...)
	stuck, rest := c.busiestRelay(nodes)
	stuck.log.mu.Lock()
	var size uint64
	for range 6 { // more than its inbox and its socket hold, in entries of the largest size
		size = c.certify(func(l *logtest.Log) { large(l, 5, verify.MaxPayload-20) })
	}
	c.awaitSize(size, rest...)
	stuck.log.mu.Unlock()
	c.awaitSize(size, stuck)
}

func TestThinLearnerVerifiesAllAndFetchesAttachments(t *testing.T) {
	c := newCluster(t).withVoters()
	c.fill(20)
	nodes := c.learners(2)
	for i := range 16 { // more than the voters have slots for
		nodes = append(nodes, c.start(Config{Name: fmt.Sprint("thin-", i), Thin: true}))
	}
	c.awaitSize(20, nodes...)
	c.awaitSize(c.fill(20), nodes...)
	for _, n := range nodes[2:] {
		for _, index := range []uint64{3, 33} {
			held := n.log.entry(index)
			if held.Withheld == nil {
				t.Fatalf("%s was sent the attachment of entry %d", n.cfg.Name, index)
			}
			got, err := NewFetcher(n.cfg.Dial, n.Sources).Fetch(t.Context(), index, index+1)
			if err != nil || len(got) != 1 || got[0].Withheld != nil || got[0].Leaf() != held.Leaf() {
				t.Fatalf("%s fetched %+v, %v", n.cfg.Name, got, err)
			}
		}
	}
}

func TestFetcherGetsPastALiar(t *testing.T) {
	c := newCluster(t).withVoters()
	c.fill(30)
	c.fill(30)
	c.voters[0].log.spoil.Store(new(flipBit))
	addresses := []string{"nobody.example:1", c.voters[0].cfg.Address, c.voters[1].cfg.Address}
	f := NewFetcher(c.learner("asker").cfg.Dial, func() []string { return addresses })
	for range len(addresses) {
		got, err := f.Fetch(t.Context(), 25, 60)
		if err != nil || len(got) != 35 || got[0].Leaf() != logtest.Entry(25).Leaf() {
			t.Fatalf("got %d entries, %v", len(got), err)
		}
		if got[34].Leaf() == logtest.Entry(59).Leaf() {
			return
		}
	}
	t.Error("asking again never reached the honest source")
}

// longLog certifies enough small entries to put a new node far behind.
func (c *cluster) longLog() uint64 {
	return c.certify(func(l *logtest.Log) {
		for i := range 130 {
			if l.Fill(1000); i == 70 {
				l.Readmit(0)
			}
		}
	})
}

func TestFarBehindLearnerFetchesFromSeveralLearners(t *testing.T) {
	c := newLoneCluster(t)
	size := c.longLog()
	var sources []*testNode
	var addresses []string
	for i := range 3 {
		log := newMemLog(c.log.Genesis)
		c.copyInto(log, c.log.Blocks)
		sources = append(sources, c.start(Config{Name: fmt.Sprint("source-", i), Log: log}))
		addresses = append(addresses, sources[i].cfg.Address)
	}
	sources[1].log.spoil.Store(new(flipBit))
	n := c.learner("new")
	var opened []*source
	for _, address := range addresses {
		opened = append(opened, logtest.Must(open(t.Context(), n.cfg.Dial, address)))
	}
	if err := n.fetchFrom(opened, n.accept); err != nil {
		t.Fatal(err)
	}
	c.awaitSize(size, n)
	if len(n.log.refusals()) != 1 {
		t.Errorf("refused %v, want the forger's first block only", n.log.refusals())
	}
	for _, honest := range []*testNode{sources[0], sources[2]} {
		if served := honest.log.served.Load(); served < int64(size)/4 {
			t.Errorf("%s served %d of %d entries", honest.cfg.Name, served, size)
		}
	}
}

func TestFarBehindLearnerSparesTheVoters(t *testing.T) {
	c := newLoneCluster(t).withVoters()
	first := c.learner("first")
	size := c.longLog()
	c.awaitSize(size, first)
	served := func() (n int64) {
		for _, v := range c.voters {
			n += v.log.served.Load()
		}
		return n
	}
	before := served()
	second := c.start(Config{Name: "second", Seeds: []string{first.cfg.Address}})
	c.awaitSize(size, second)
	if got := served() - before; got > int64(size)/2 {
		t.Errorf("the voters served %d entries that a learner had", got)
	}
}

func TestVoterFollowsTheOthers(t *testing.T) {
	c := newLoneCluster(t)
	seats := c.log.Membership.Seats
	c.voter(seats[0])
	c.voter(seats[1])
	c.ticking().longLog()
	lagging := c.emptyVoter(seats[2])
	ctx, stop := context.WithCancel(t.Context())
	ended := make(chan error)
	go func() { ended <- lagging.Follow(ctx, lagging.log.Accept) }()
	c.awaitSize(c.fill(1), lagging)
	for _, v := range c.voters { // whichever it follows
		v.log.spoil.Store(new(flipBit))
		c.awaitSize(c.fill(5), lagging)
		v.log.spoil.Store(nil)
	}
	stop()
	if err := <-ended; !errors.Is(err, context.Canceled) {
		t.Errorf("Follow ended with %v", err)
	}

	broken := errors.New("the disk is gone")
	c.fill(1)
	if err := lagging.Follow(t.Context(), func(verify.Block) error { return broken }); !errors.Is(err, broken) {
		t.Errorf("Follow ended with %v, want the node's own failure", err)
	}
}

func TestVoterFollowsThroughAVerySlowHandshake(t *testing.T) {
	t.Parallel()
	c := newLoneCluster(t)
	seats := c.log.Membership.Seats
	c.voter(seats[0])
	size := c.fill(10)
	lagging := c.emptyVoter(seats[2])
	c.far.Store(seats[0].Address, offerTime+offerGrace)
	ctx, stop := context.WithCancel(t.Context())
	ended := make(chan error)
	go func() { ended <- lagging.Follow(ctx, lagging.log.Accept) }()
	c.awaitSize(size, lagging)
	stop()
	if err := <-ended; !errors.Is(err, context.Canceled) {
		t.Errorf("Follow ended with %v", err)
	}
}

func TestVoterLooksPastANeighbourThatLagsToo(t *testing.T) {
	c := newCluster(t)
	seats := c.log.Membership.Seats
	c.far.Store(seats[0].Address, 8*offerGrace)
	c.voter(seats[0])
	size := c.ticking().fill(10)
	c.emptyVoter(seats[1])
	lagging := c.emptyVoter(seats[2])
	go func() { _ = lagging.Follow(t.Context(), lagging.log.Accept) }()
	c.awaitSize(size, lagging)
}

func TestPrunedRangeHandsOverToASnapshot(t *testing.T) {
	c := newCluster(t)
	c.fill(100)
	snapshot := slices.Clone(c.log.Blocks)
	c.withVoters()
	for _, v := range c.voters {
		v.log.mu.Lock()
		v.log.oldest = 50
		v.log.mu.Unlock()
	}
	log := newMemLog(c.log.Genesis)
	var available atomic.Bool
	n := c.start(Config{Name: "late", Log: log, Snapshot: func(_ context.Context, sources []string) error {
		if !available.Load() || len(sources) == 0 {
			return errors.New("none yet")
		}
		c.copyInto(log, snapshot)
		return nil
	}})
	alarmed := func() bool { return len(n.cfg.Alarms.List()) > 0 && n.cfg.Alarms.List()[0].Code == goneAlarm }
	c.await("the learner says that it cannot catch up", alarmed)
	available.Store(true)
	c.awaitSize(c.fill(10), n)
	c.await("the alarm is cleared", func() bool { return !alarmed() })
}

// replace gives a seat to a new machine. The old one keeps running, with the log up to the change.
func (c *cluster) replace(seat int) (old *testNode) {
	var next verify.Membership
	c.certify(func(l *logtest.Log) {
		next = l.Next(seat)
		s := &next.Seats[seat]
		s.Identity, s.Address = "new-"+s.Identity, "new-"+s.Address
		l.Append(next.Entry())
		l.Membership, l.Keys[seat] = next, logtest.Key(seat, s.Generation)
		old, c.voters = c.voters[0], c.voters[1:]
		c.copyInto(old.log, l.Blocks)
	})
	c.voter(next.Seats[seat])
	return old
}

func TestLearnersFollowVotersToNewAddresses(t *testing.T) {
	c := newCluster(t).withVoters()
	nodes := c.learners(4)
	var retired []*testNode
	for seat := range verify.Seats {
		c.fill(10)
		retired = append(retired, c.replace(seat))
	}
	c.awaitSize(c.fill(10), nodes...)

	fromGenesis := c.learner("knows-only-retired-voters")
	c.awaitSize(c.fill(10), fromGenesis)
	for _, v := range retired {
		c.await("a retired voter feeds nobody", func() bool { return v.Status().Children == 0 })
	}

	for _, v := range retired {
		v.stop()
		c.ports.Delete(v.cfg.Address)
	}
	seeded := c.start(Config{Name: "knows-one-learner", Seeds: []string{nodes[0].cfg.Address}})
	c.awaitSize(c.fill(10), append(nodes, fromGenesis, seeded)...)
}

func TestLearnerGetsTheLogFromStoppedVoters(t *testing.T) {
	c := newCluster(t)
	size := c.fill(10)
	v := c.voter(c.log.Membership.Seats[0])
	c.await("the voter has noticed that the log stands still", func() bool {
		v.mu.Lock()
		defer v.mu.Unlock()
		return v.graph.Status().Behind > retryPause
	})
	c.awaitSize(size, c.learners(3)...)
}

func TestRelayPassesOnWhatItHasVerifiedAndNotYetStored(t *testing.T) {
	c := newCluster(t)
	blocks := []verify.Block{c.log.Fill(10), c.log.Fill(10), c.log.Fill(10)}
	n := c.learner("relay")
	defer n.tip.subscribe()()
	f := forwarder{node: n.Node}
	passedOn := func(c Chunk) uint64 {
		a := &arrival{seal: seal{First: c.First, Certificate: c.Certificate, Order: c.Order}}
		if err := a.add(slices.Concat(c.Entries...)); err != nil {
			t.Fatal(err)
		}
		f.forward(a)
		last, _ := n.tip.last()
		return last.Size
	}
	if got := passedOn(chunkOf(blocks[0])); got != 0 {
		t.Errorf("a node whose log takes no blocks passed on %d entries", got)
	}
	f.allowed.Store(true)
	if got := passedOn(chunkOf(blocks[1])); got != 0 {
		t.Errorf("%d entries were passed on across a gap", got)
	}
	if passedOn(chunkOf(blocks[0])); passedOn(chunkOf(blocks[1])) != 20 || n.log.Head().Size != 0 {
		t.Error("two true blocks were not passed on ahead of the log")
	}
	spoilt := chunkOf(blocks[2])
	if flipBit(&spoilt); passedOn(spoilt) != 20 || passedOn(chunkOf(blocks[2])) != 20 {
		t.Error("a false block, or one after it, was passed on")
	}
}
