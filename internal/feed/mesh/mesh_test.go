package mesh

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"

	"tally/internal/feed"
	"tally/internal/feed/roster"
	"tally/internal/testing/kit/logtest"
	"tally/verify"
)

func TestLearnersAreFedByStripesAndVotersKnowOfAll(t *testing.T) {
	c := newCluster(t).running()
	c.fill(100)
	nodes := c.listed(24, false)
	c.certify(func(l *logtest.Log) { l.Fill(50); l.Readmit(1); l.Fill(50); l.Readmit(2) })
	c.awaitSize(c.fillLarge(200, 1000), nodes...)
	c.await("a block reaches every learner with no range fetched from any", func() bool {
		served := func() (n int64) {
			for _, node := range nodes {
				n += node.Served.Load()
			}
			return n
		}
		before := served()
		c.awaitSize(c.fillLarge(200, 1000), nodes...)
		return served() == before
	})
	size := c.fill(1)
	for _, v := range c.voters {
		for _, n := range nodes {
			c.await("each voter lists each learner as current", func() bool { row := v.row(n.cfg.Name); return row.Size == size && row.Silent == 0 })
		}
	}
	for _, n := range nodes {
		if refused, liars := n.Refusals(), n.Status().Liars; len(refused)+len(liars) > 0 {
			t.Errorf("among honest nodes, %s refused %v and blames %v", n.cfg.Name, refused, liars)
		}
	}
}

func TestTheLargestEntriesPassAStuckLearner(t *testing.T) {
	c := newCluster(t).running()
	nodes := c.listed(5, false)
	nodes[0].Stuck.Lock()
	for range 3 {
		c.awaitSize(c.fillLarge(5, verify.MaxPayload-20), nodes[1:]...)
	}
	nodes[0].Stuck.Unlock()
	c.awaitSize(c.fill(1), append(nodes, c.learner("late"))...)
}

func TestThinLearnersHaveAForestOfTheirOwn(t *testing.T) {
	c := newCluster(t).running()
	c.fill(20)
	full, thin := c.listed(2, false), c.listed(4, true)
	size := c.fillLarge(500, 1000)
	c.awaitSize(size, slices.Concat(full, thin)...)
	for _, n := range slices.Concat(full, thin) {
		for _, index := range []uint64{3, size - 1} {
			if withheld := n.Entry(index).Withheld != nil; withheld != n.cfg.Thin {
				t.Errorf("%s: the attachment of entry %d is withheld: %v", n.cfg.Name, index, withheld)
			}
		}
	}
	if peers := thin[0].Peers(); len(peers) != len(full) {
		t.Errorf("a thin learner would ask %v for attachments, and not the full learners", peers)
	}
}

func TestBeingFedNeedsNoRoster(t *testing.T) {
	c := newCluster(t)
	c.unswitched = true
	c.running()
	nodes := []*testNode{c.learner("first"), c.learner("second")}
	for range 3 {
		c.awaitSize(c.fill(10), nodes...)
	}
	logTime := c.voters[0].Head().Certificate.Time
	c.await("an idle log's tails come too", func() bool { return nodes[0].Head().Certificate.Time > logTime })
	c.await("a voter names the learner", func() bool { return c.voters[0].row("first").Address != "" })
	if c.roster.Load().Version != 0 {
		t.Error("a roster was logged before the switch")
	}
}

func TestALearnerThatCanOnlyDialOutIsALeaf(t *testing.T) {
	c := newCluster(t).running()
	nodes := c.listed(3, false)
	hidden := c.learner("hidden")
	c.ports.Delete(hidden.cfg.Address)
	c.await("it is a leaf", func() bool { row := c.voters[0].row("hidden"); return row.Listed && row.Standing == roster.Unreachable })
	c.await("it takes stripes", func() bool { s := hidden.Status(); return s.Listed && s.Lifeline == "" })
	c.awaitSize(c.fillLarge(200, 1000), append(nodes, hidden)...)
}

func TestTwoMachinesUnderOneNameAreBothFed(t *testing.T) {
	c := newCluster(t).running()
	nodes := c.listed(3, false)
	twin := c.start(Config{Name: nodes[0].cfg.Name, Address: "twin.example:1"})
	c.awaitSize(c.fillLarge(200, 1000), append(nodes, twin)...)
	nodes[0].stop()
	c.ports.Delete(nodes[0].cfg.Address)
	c.await("the one that is left has the row", func() bool { return twin.Status().Listed })
}

func TestAnotherVoterTakesOverFromTheSealer(t *testing.T) {
	c := newCluster(t).running()
	nodes := c.listed(3, false)
	for range 2 {
		gone := c.sealer()
		gone.stop()
		c.certify(func(*logtest.Log) {
			c.voters = slices.DeleteFunc(c.voters, func(v *testNode) bool { return v == gone })
		})
		c.await("the learners get blocks under another seal", func() bool {
			c.awaitSize(c.fill(10), nodes...)
			return len(c.sealer().Status().Children) == len(nodes)
		})
	}
}

func TestADeadLearnerIsNamedAndLeftOut(t *testing.T) {
	c := newCluster(t).running()
	nodes := c.listed(4, false)
	nodes[0].stop()
	c.ports.Delete(nodes[0].cfg.Address)
	c.awaitSize(c.fillLarge(200, 1000), nodes[1:]...)
	c.await("it is away", func() bool {
		row := c.voters[0].row(nodes[0].cfg.Name)
		return row.Standing == roster.Away && row.Silent > 0
	})
	place := c.voters[0].row(nodes[0].cfg.Name).Place
	back := c.learner(nodes[0].cfg.Name)
	c.await("it is back in its place", func() bool {
		row := c.voters[0].row(back.cfg.Name)
		return row.Standing == roster.Relay && row.Place == place
	})
	c.awaitSize(c.fill(1), back)
}

func TestASilentLinkRaisesTheAlarm(t *testing.T) {
	c := newCluster(t).running()
	n := c.listed(1, false)[0]
	for _, v := range c.voters {
		v.tamper.Store(new(func(message) []byte { return nil }))
	}
	alarmed := func() bool { alarms := n.cfg.Alarms.List(); return len(alarms) == 1 && alarms[0].Code == noSourceAlarm }
	c.await("the learner says that it is not fed", alarmed)
	for _, v := range c.voters {
		v.tamper.Store(nil)
	}
	c.await("the alarm is cleared", func() bool { return !alarmed() })
}

func TestPrunedEntriesAreSkipped(t *testing.T) {
	c := newCluster(t)
	c.fill(100)
	snapshot := slices.Clone(c.log.Blocks)
	for _, v := range c.running().voters {
		v.Pruned.Store(50)
	}
	late := make(chan *testNode, 1)
	n := c.start(Config{Name: "late", Skip: func(_ context.Context, sources []feed.Holder) {
		if sources[0].Oldest == 50 && len(late) > 0 {
			c.check((<-late).Copy(snapshot))
		}
	}})
	late <- n
	c.awaitSize(c.fill(10), n)
}

func TestLearnersGetTheLogFromStoppedVoters(t *testing.T) {
	c := newCluster(t)
	size := c.fill(10)
	c.voter(c.log.Membership.Seats[0])
	c.awaitSize(size, c.learner("first"), c.learner("second"), c.learner("third"))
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
		c.check(old.Copy(l.Blocks))
	})
	c.voter(next.Seats[seat])
	return old
}

func TestLearnersFollowVotersToNewAddresses(t *testing.T) {
	c := newCluster(t).running()
	nodes := c.listed(4, false)
	var retired []*testNode
	for seat := range verify.Seats {
		c.fill(10)
		retired = append(retired, c.replace(seat))
	}
	fromGenesis := c.learner("knows-only-retired-voters")
	c.awaitSize(c.fill(10), append(nodes, fromGenesis)...)
	for _, v := range retired {
		c.await("a retired voter feeds nobody", func() bool { return len(v.Status().Children) == 0 })
		v.stop()
		c.ports.Delete(v.cfg.Address)
	}
	seeded := c.start(Config{Name: "knows-one-learner", Seeds: []string{nodes[0].cfg.Address}})
	c.awaitSize(c.fill(10), append(nodes, fromGenesis, seeded)...)
}

func TestASecondHistoryIsProved(t *testing.T) {
	for name, more := range map[string]int{"shorter": 5, "as long": 10, "longer": 50} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			c.fill(10)
			first := c.log.Fork()
			first.Fill(10)
			c.log.Append(logtest.Entry(999))
			c.fill(more - 1)
			n := c.learner("witness")
			c.check(n.Copy(first.Blocks))
			c.running().await("the learner has the evidence", func() bool { return n.conflict.Load() != nil })
			if root := n.Head().Certificate.Root; root != first.Tail.Root {
				t.Errorf("the learner has left its history, for the root %v", root)
			}
		})
	}
}

func TestTheVotersShareABusyLogsStripes(t *testing.T) {
	c := newCluster(t).running()
	n := c.listed(1, false)[0]
	var sent [verify.Seats]atomic.Bool
	for i, v := range c.voters {
		v.tamper.Store(new(func(m message) []byte {
			if c, ok := m.(chunk); ok && c.Pushed && int(c.Seat) != i {
				sent[i].Store(true)
			}
			return appendFrame(nil, m)
		}))
	}
	c.await("a voter has sent chunks under another's seal", func() bool {
		n.Stuck.Lock() // A backlog is shared, however slowly the test runs.
		for range 20 {
			c.fillLarge(100, 1000)
			c.certify(func(l *logtest.Log) { l.Tail.Time += 200 })
		}
		n.Stuck.Unlock()
		c.awaitSize(c.fill(1), n)
		return sent[0].Load() || sent[1].Load() || sent[2].Load()
	})
	if refused := n.Refusals(); len(refused) > 0 {
		t.Errorf("the learner refused %v", refused)
	}
}
