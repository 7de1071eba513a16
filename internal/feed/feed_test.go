package feed

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"tally/internal/feed/feedtest"
	"tally/internal/feed/local"
	"tally/internal/testing/kit/logtest"
	"tally/verify"
)

func TestFetcherGetsPastALiar(t *testing.T) {
	t.Parallel()
	inSimulatedTime(t, func(t *testing.T, c *cluster) {
		c.withVoters()
		c.fill(30)
		c.fill(30)
		c.voters[0].log.Spoil.Store(new(feedtest.FlipBit))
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
	})
}

func TestFetcherGetsABlockThatIsDamagedInAnotherPlaceOnEachNode(t *testing.T) {
	t.Parallel()
	inSimulatedTime(t, func(t *testing.T, c *cluster) {
		c.withVoters()
		c.fill(30)
		var addresses []string
		for i, v := range c.voters {
			v.log.Lost.Store(uint64(27 + i))
			addresses = append(addresses, v.cfg.Address)
		}
		f := NewFetcher(c.learner("asker").cfg.Dial, func() []string { return addresses })
		for index := uint64(20); index < 30; {
			for _, entry := range logtest.Must(f.Fetch(t.Context(), index, 30)) {
				if entry.Leaf() != logtest.Entry(int(index)).Leaf() {
					t.Fatalf("entry %d is another", index)
				}
				index++
			}
		}
	})
}

// longLog certifies enough small entries to put a new node far behind.
func (c *cluster) longLog() uint64 {
	return c.certify(func(l *logtest.Log) {
		for i := range 130 {
			l.Fill(1000)
			if i == 70 {
				l.Readmit(0)
			}
		}
	})
}

func TestAWideGapIsFetchedFromSeveralSources(t *testing.T) {
	inSimulatedTime(t, fetchWideGap)
}

func fetchWideGap(t *testing.T, c *cluster) {
	size := c.longLog()
	var sources []*testNode
	var addresses []string
	for i := range 3 {
		log := feedtest.NewLog(c.log.Genesis)
		c.copyInto(log, c.log.Blocks)
		// The quickest source gets the most, so all must be as quick as each other, whichever goroutine runs first.
		log.Spoil.Store(new(func(s *local.Span) { time.Sleep(time.Duration(s.Certificate.Size-s.First) * time.Microsecond) }))
		sources = append(sources, c.start(Config{Name: fmt.Sprint("source-", i), Log: log}))
		addresses = append(addresses, sources[i].cfg.Address)
	}
	sources[1].log.Spoil.Store(new(feedtest.FlipBit))
	n := c.learner("new")
	var opened []*source
	for _, address := range addresses {
		opened = append(opened, c.open(n.cfg.Dial, address))
	}
	if _, err := n.fetchFrom(opened, n.log.Accept); err != nil {
		t.Fatal(err)
	}
	c.awaitSize(size, n)
	if len(n.log.Refusals()) != 1 {
		t.Errorf("refused %v, want the forger's first block only", n.log.Refusals())
	}
	for _, honest := range []*testNode{sources[0], sources[2]} {
		if served := honest.log.Served.Load(); served < int64(size)/4 {
			t.Errorf("%s served %d of %d entries", honest.cfg.Name, served, size)
		}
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
		v.log.Spoil.Store(new(feedtest.FlipBit))
		c.awaitSize(c.fill(5), lagging)
		v.log.Spoil.Store(nil)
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
