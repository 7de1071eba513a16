package feed

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"tally/internal/base/wait"
	"tally/internal/credentials/pki"
	"tally/internal/credentials/pki/pkitest"
	"tally/internal/feed/feedtest"
	"tally/internal/feed/local"
	"tally/internal/net/transport"
	"tally/internal/testing/kit/logtest"
	"tally/verify"
)

// laggingVoter has two voters and two learners with a long log. It returns the learners, and a function
// that starts the third voter empty and waits until that has caught up.
func (c *cluster) laggingVoter() (learners []*testNode, catchUp func()) {
	seats := c.log.Membership.Seats
	c.voter(seats[0])
	c.voter(seats[1])
	size := c.ticking().longLog()
	for _, name := range []string{"first", "second"} {
		n := c.learner(name)
		c.mu.Lock()
		c.copyInto(n.log, c.log.Blocks)
		c.mu.Unlock()
		learners = append(learners, n)
	}
	c.recommended.Store(&[]string{learners[0].cfg.Address, learners[1].cfg.Address})
	return learners, func() {
		lagging := c.emptyVoter(seats[2])
		go func() { _ = lagging.Follow(c.Context(), lagging.log.Accept) }()
		c.awaitSize(size, lagging)
	}
}

// holdOldEntries keeps the nodes from serving the start of the log until ctx ends.
func holdOldEntries(ctx context.Context, nodes []*testNode, asked func()) {
	for _, n := range nodes {
		n.log.Spoil.Store(new(func(c *local.Span) {
			if c.First < farBehind/2 {
				asked()
				<-ctx.Done()
			}
		}))
	}
}

func TestVoterFetchesAWideGapFromLearners(t *testing.T) {
	c := newLoneCluster(t)
	_, catchUp := c.laggingVoter()
	holdOldEntries(t.Context(), c.voters, func() {})
	catchUp()
}

// wideGap has two voters and a learner with a log of a minute, and the third voter with none of it.
func (c *cluster) wideGap() (lagging, learner *testNode, size uint64) {
	seats := c.log.Membership.Seats
	c.voter(seats[0])
	c.voter(seats[1])
	size = c.certify(func(l *logtest.Log) {
		for range 60 {
			l.Tail.Time += 1000
			l.Fill(500)
		}
	})
	learner = c.learner("first")
	c.copyInto(learner.log, c.log.Blocks)
	c.recommended.Store(&[]string{learner.cfg.Address})
	return c.emptyVoter(seats[2]), learner, size
}

func (c *cluster) wantVotersSpared() {
	c.Helper()
	for _, v := range c.voters {
		if served := v.log.Served.Load(); served > 0 {
			c.Errorf("voter %s served %d entries", v.cfg.Name, served)
		}
	}
}

func TestVotersServeNoneOfAWideGapThatALearnerHolds(t *testing.T) {
	inSimulatedTime(t, func(t *testing.T, c *cluster) {
		lagging, learner, size := c.wideGap()
		c.far.Store(learner.cfg.Address, 4*offerGrace)
		go func() { _ = lagging.Follow(t.Context(), lagging.log.Accept) }()
		c.awaitSize(size, lagging)
		c.wantVotersSpared()
		if served := learner.log.Served.Load(); served != int64(size) {
			t.Errorf("the learner served %d entries for a gap of %d", served, size)
		}
	})
}

func TestAVoterDoesNotBlameLearnersForItsOwnPause(t *testing.T) {
	inSimulatedTime(t, func(t *testing.T, c *cluster) {
		lagging, learner, size := c.wideGap()
		paused, resume := context.WithCancel(t.Context())
		learner.log.Spoil.Store(new(func(s *local.Span) { // as if the rest did not fit the voter's inbox
			if s.First > 0 {
				<-paused.Done()
			}
		}))
		var asked atomic.Bool
		holdOldEntries(paused, c.voters, func() { asked.Store(paused.Err() != nil) })
		go func() {
			_ = lagging.Follow(t.Context(), func(b verify.Block) error {
				wait.Sleep(paused, paceTime*5/4)
				defer resume()
				return lagging.log.Accept(b)
			})
		}()
		if c.awaitSize(size, lagging); asked.Load() {
			t.Error("it turned to the voters")
		}
	})
}

func TestALearnerThatComesLateTakesOverFromTheVoters(t *testing.T) {
	inSimulatedTime(t, func(t *testing.T, c *cluster) {
		lagging, learner, size := c.wideGap()
		port, _ := c.ports.LoadAndDelete(learner.cfg.Address)
		var requests atomic.Int32
		holdOldEntries(t.Context(), c.voters, func() {
			requests.Add(1)
			time.AfterFunc(wideGrace, func() { c.ports.Store(learner.cfg.Address, port) })
		})
		go func() { _ = lagging.Follow(t.Context(), lagging.log.Accept) }()
		if c.awaitSize(size, lagging); int(requests.Load()) > len(c.voters) {
			t.Errorf("it found the learner only after the voters had failed, and %d requests to them", requests.Load())
		}
	})
}

func TestBadLearnersCannotKeepAVoterOut(t *testing.T) {
	for _, forges := range []bool{false, true} {
		c := newLoneCluster(t)
		learners, catchUp := c.laggingVoter()
		untried, tried := context.WithCancel(t.Context())
		holdOldEntries(untried, c.voters, func() {})
		holdOldEntries(t.Context(), learners, tried)
		for _, n := range learners {
			if forges {
				n.log.Spoil.Store(new(func(c *local.Span) { tried(); feedtest.FlipBit(c) }))
			}
		}
		catchUp()
	}
}

func TestALearnerThatCallsItselfAVoterCannotKeepAVoterOut(t *testing.T) {
	c := newLoneCluster(t)
	seats := c.log.Membership.Seats
	c.voter(seats[0])
	c.voter(seats[1])
	size := c.ticking().longLog()

	const address = "liar.example:1"
	untried, tried := context.WithCancel(t.Context())
	holdOldEntries(untried, c.voters, func() {})
	liar := c.network.Transport("liar", pki.Learner)
	liar.Handle(transport.Feed, func(tc *transport.Conn) {
		conn := newConn(c.Context(), tc)
		if _, err := conn.read(); err != nil {
			return
		}
		wait.Sleep(c.Context(), 50*time.Millisecond) // so that its word is heard last
		err := conn.write(nil, offer{Size: 10 * size, Time: 1 << 60, Voter: true, Voters: []string{address}})
		for tried(); err == nil && wait.Sleep(c.Context(), time.Second); {
			err = conn.write(nil, end{})
		}
	})
	c.ports.Store(address, pkitest.Serve(c, liar, nil))
	c.recommended.Store(&[]string{address})

	lagging := c.emptyVoter(seats[2])
	go func() { _ = lagging.Follow(c.Context(), lagging.log.Accept) }()
	c.awaitSize(size, lagging)
	if _, voters := lagging.knownSources(); slices.Contains(voters, address) {
		t.Errorf("the voter takes the liar for one of the voters %v", voters)
	}
}

func TestAVoterStaysWithItsLearnerAfterTheGapAndThenTurnsToTheVoters(t *testing.T) {
	c := newCluster(t)
	lagging, learner, _ := c.wideGap()
	c.await("a fetch is followed by what the learner has gained", func() bool { // A slow host may take it for silent.
		c.fill(1)
		c.copyInto(learner.log, c.log.Blocks)
		s, err := open(t.Context(), lagging.cfg.Dial, learner.cfg.Address)
		if err != nil {
			return false
		}
		defer s.hangUp()
		fetched, err := lagging.fetchFrom([]*source{s}, lagging.log.Accept)
		size := c.fill(1)
		c.copyInto(learner.log, c.log.Blocks)
		return err == nil && fetched.tail(lagging.log.Accept) == nil && lagging.log.Head().Size == size
	})
	c.fill(2 * worthLogging)
	c.copyInto(learner.log, c.log.Blocks)
	go func() { _ = lagging.Follow(t.Context(), lagging.log.Accept) }()
	c.awaitSize(c.fill(1), lagging)
}

func TestNeitherAStragglerNorABoasterSetsTheNextLap(t *testing.T) {
	t.Parallel()
	f := fetch{at: 100_000}
	for _, latest := range []uint64{100_100, 109_000, 110_000, 1 << 40} {
		l := new(lane)
		l.latest.Store(latest)
		f.lanes = append(f.lanes, l)
	}
	if to := f.goal(); to != 110_000 {
		t.Errorf("the sources go on to %d", to)
	}
}

// A starved voter takes 10 entries while the log gains 7. Each search for sources would cost it more than a lap has won.
func TestAVoterThatGainsSlowlyKeepsItsSourcesUntilItIsNear(t *testing.T) {
	inSimulatedTime(t, func(t *testing.T, c *cluster) {
		seats := c.log.Membership.Seats
		peer := c.voter(seats[0])
		var size uint64
		for range 100 {
			size = c.fill(600)
		}
		lagging := c.emptyVoter(seats[2])
		_, err := lagging.fetchFrom([]*source{c.open(lagging.cfg.Dial, peer.cfg.Address)}, func(b verify.Block) error {
			for range b.Len() * 7 / 10 / 420 {
				size = c.fill(420)
			}
			time.Sleep(time.Duration(b.Len()) * time.Second / 58_000)
			return lagging.log.Accept(b)
		})
		if left := size - lagging.log.Head().Size; err != nil || left > farBehind/3 {
			t.Errorf("it leaves its source %d entries behind: %v", left, err)
		}
	})
}
