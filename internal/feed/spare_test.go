package feed

import (
	"context"
	"slices"
	"testing"
	"time"

	"tally/internal/base/wait"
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
	learners = c.ticking().learners(2)
	size := c.longLog()
	c.awaitSize(size, learners...)
	c.await("the voters know of both learners", func() bool {
		return len(c.voters[0].Status().Learners)+len(c.voters[1].Status().Learners) == len(learners)
	})
	return learners, func() {
		lagging := c.emptyVoter(seats[2])
		go func() { _ = lagging.Follow(c.Context(), lagging.log.Accept) }()
		c.awaitSize(size, lagging)
	}
}

// holdOldEntries keeps the nodes from serving the start of the log until ctx ends.
func holdOldEntries(ctx context.Context, nodes []*testNode, asked func()) {
	for _, n := range nodes {
		n.log.spoil.Store(new(func(c *Chunk) {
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
				n.log.spoil.Store(new(func(c *Chunk) { tried(); flipBit(c) }))
			}
		}
		catchUp()
	}
}

func TestSparesAreFullLearnersThatFeedNoFullOne(t *testing.T) {
	c := newCluster(t)
	v := c.voter(c.log.Membership.Seats[0])
	v.mu.Lock()
	l := v.newLink(1000, "")
	v.mu.Unlock()
	l.name = "relay"
	v.takeCensus(l, census{{}, {Name: "leaf", Parent: "relay"}, {Name: "thin", Parent: "leaf", Thin: true}})
	if got := v.spares(); !slices.EqualFunc(got, []string{"leaf"}, func(l Learner, name string) bool { return l.Name == name }) {
		t.Errorf("got %+v, want the leaf alone", got)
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
	for _, v := range c.voters {
		v.mu.Lock()
		l := v.newLink(1000, "")
		l.name, l.advertised, l.child = "liar", address, true
		v.mu.Unlock()
		go func() {
			for ok := true; ok; ok = wait.Sleep(c.Context(), 200*time.Millisecond) {
				v.takeCensus(l, census{{Address: address}})
			}
		}()
	}

	lagging := c.emptyVoter(seats[2])
	go func() { _ = lagging.Follow(c.Context(), lagging.log.Accept) }()
	c.awaitSize(size, lagging)
	if _, voters := lagging.knownSources(); slices.Contains(voters, address) {
		t.Errorf("the voter takes the liar for one of the voters %v", voters)
	}
}
