package feed

import (
	"context"
	"slices"
	"testing"
	"time"

	"tally/internal/base/wait"
	"tally/internal/feed/feedtest"
	"tally/internal/feed/local"
	"tally/internal/net/pki"
	"tally/internal/net/pki/pkitest"
	"tally/internal/net/transport"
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
