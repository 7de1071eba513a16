package mesh

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"tally/internal/feed/roster"
	"tally/internal/feed/route"
)

// soleRelay gives the cluster a fixed roster: one relay, and below it in every stripe a leaf and an absent one, which can only dial out.
func (c *cluster) soleRelay() (relay, leaf *testNode) {
	c.unswitched = true
	c.roster.Store(&roster.Roster{Version: 1, Members: []roster.Member{
		{Name: "absent", Address: "absent.example:7400", Place: 2, Standing: roster.Unreachable},
		{Name: "leaf", Address: "leaf.example:7400", Place: 1, Standing: roster.Unreachable},
		{Name: "relay", Address: "relay.example:7400"},
	}})
	c.running()
	relay, leaf = c.learner("relay"), c.learner("leaf")
	c.awaitSize(c.fill(100), relay, leaf)
	c.await("only the relay feeds the leaf", func() bool {
		s := leaf.Status()
		return s.Lifeline == "" && s.Detours == 0 && s.Parent == relay.cfg.Address
	})
	return relay, leaf
}

func TestTheOnlyHeadsWordKeepsNoRangeFromAnotherLearner(t *testing.T) {
	c := newCluster(t)
	relay, leaf := c.soleRelay()
	voter := c.voters[0]
	leaf.callOn(voter)
	head, below := &link{conn: voter.callerNamed(relay.cfg.Name).conn}, &link{conn: voter.callerNamed(leaf.cfg.Name).conn}
	voter.mu.Lock()
	defer voter.mu.Unlock()
	s, wanted := voter.sealer, fetch{From: 15, To: 20}
	s.turn.Announce(route.Notice{Size: 100, Cursors: [2]uint64{100}})
	for heads, want := range map[int]bool{1: false, 20: true} {
		s.herds[0] = route.Herd{}
		s.herds[0].Update(voter.now()+time.Hour, slices.Repeat([]route.Head{{Size: 10}}, heads), 100)
		if got := s.leavesToStripes(below, wanted); got != want || !s.leavesToStripes(head, wanted) {
			t.Errorf("on the word of %d heads, the leaf is left to the stripes: %v", heads, got)
		}
	}
}

func TestNoncesReachAVoterPastTheOnlyRelay(t *testing.T) {
	c := newCluster(t)
	relay, leaf := c.soleRelay()
	k := relay.callerNamed(leaf.cfg.Name)
	relay.mu.Lock()
	relay.withinRate(k)
	limit, _ := relay.nonces.limits.Get(leaf.cfg.Name)
	for range 100_000 { // So it drops every nonce of that name for minutes.
		limit.Reserve()
	}
	relay.mu.Unlock()
	own := bytes.Repeat([]byte{1}, 16)
	c.await("the nonce is logged", func() bool {
		leaf.Barrier(own)
		return bytes.Contains(c.logged(), own)
	})
}

func TestALearnerThatDialsOutIsHeardPastARelayThatDropsItsReports(t *testing.T) {
	c := newCluster(t)
	relay, leaf := c.soleRelay()
	for _, voter := range c.voters { // From now on they take nothing that the relay says of the leaf, as if it had dropped that.
		voter.mu.Lock()
		voter.layouts[0] = roster.NewLayout(roster.Roster{Members: c.roster.Load().Members[2:]}, false)
		voter.mu.Unlock()
	}
	size := c.fill(10)
	c.awaitSize(size, relay)
	for _, voter := range c.voters {
		c.await("the voter has the leaf's report", func() bool { return voter.row(leaf.cfg.Name).Size == size })
	}
}

// claimFor has one learner report a size in another's name, and returns whether the voter took it while its log moved, or stood.
func claimFor(voter *testNode, caller, name string, stands bool) bool {
	const size = 1_000_000
	voter.cluster.impostor(caller, false).callOn(voter)
	k := &link{conn: voter.callerNamed(caller).conn}
	voter.mu.Lock()
	defer voter.mu.Unlock()
	now := voter.logMovedAt
	if stands {
		now += time.Minute
	}
	delete(voter.reports, name)
	defer delete(voter.reports, name)
	voter.takeCensus(now, k, census{{Name: name, Size: size}})
	return voter.reports[name].Size == size
}

// twoHeads returns a voter whose roster has the learners of [cluster.soleRelay], and a second relay that never ran.
func (c *cluster) twoHeads() *testNode {
	c.soleRelay()
	members := slices.Concat(c.roster.Load().Members, []roster.Member{{Name: "second", Address: "second.example:7400", Place: 3}})
	voter := c.voters[0]
	voter.step(func(now time.Duration) { voter.noteRoster(now, roster.Roster{Version: 2, Members: members}) })
	return voter
}

func TestAReportIsHeardThroughAnyListedLearner(t *testing.T) {
	voter := newCluster(t).twoHeads()
	for _, tc := range []struct {
		caller, name  string
		stands, taken bool
	}{
		{"stranger", "absent", false, false},
		{"stranger", "absent", true, true},
		{"stranger", "stranger", false, true},
		{"leaf", "absent", false, true},
		{"leaf", "absent", true, true},
		{"relay", "absent", false, true},
		{"relay", "second", false, true}, // a head that is cut off from the voters
		{"relay", "second", true, true},
		{"relay", "stranger", false, false},
		{"relay", "stranger", true, false},
	} {
		if got := claimFor(voter, tc.caller, tc.name, tc.stands); got != tc.taken {
			t.Errorf("%+v: taken is %v", tc, got)
		}
	}
}
