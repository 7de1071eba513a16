package feed

import (
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"tally/internal/base/wait"
	"tally/internal/testing/kit/logtest"
)

// belowARelay gives a learner whose parent is a learner, with the log flowing densely until stop is called.
func (c *cluster) belowARelay() (child, parent *testNode, stop func() (size uint64)) {
	nodes := c.learners(4)
	c.awaitSize(c.fill(10), nodes...)
	c.await("a learner feeds another", func() bool {
		i := slices.IndexFunc(nodes, func(n *testNode) bool { return n.Status().Children > 0 })
		j := slices.IndexFunc(nodes, func(n *testNode) bool { return i >= 0 && n.Status().Parent == nodes[i].cfg.Name })
		if j >= 0 {
			child, parent = nodes[j], nodes[i]
		}
		return j >= 0
	})
	stopped, size := new(atomic.Bool), make(chan uint64, 1)
	go func() {
		for last := time.Now(); wait.Sleep(c.Context(), time.Millisecond) && !stopped.Load(); {
			passed := time.Since(last).Truncate(time.Millisecond)
			last = last.Add(passed)
			c.certify(func(l *logtest.Log) { l.Tail.Time += passed.Milliseconds() - 1; large(l, 1, 20<<10) })
		}
		size <- c.fill(1)
	}()
	return child, parent, func() uint64 { stopped.Store(true); return <-size }
}

// stallOnce holds up the parent's next block that the child lacks, until the child has got past it or some time has passed,
// and reports whether the child did so without leaving.
func stallOnce(child, parent *testNode) bool {
	passed, struck := make(chan bool, 1), new(atomic.Bool)
	parent.tamper.Store(new(func(out *conn, pieces [][]byte, s seal) error {
		if out.Peer.Name == child.cfg.Name && child.log.Head().Size < s.Certificate.Size && !struck.Swap(true) {
			for began := time.Now(); child.log.Head().Size <= s.Certificate.Size && time.Since(began) < 250*time.Millisecond; {
				time.Sleep(time.Millisecond)
			}
			passed <- child.log.Head().Size > s.Certificate.Size && child.Status().Parent == parent.cfg.Name
		}
		return out.write(pieces, s)
	}))
	select {
	case ok := <-passed:
		return ok
	case <-time.After(time.Second):
		return false
	}
}

func TestAShortStallIsBridgedFromAboveTheParent(t *testing.T) {
	c := newLoneCluster(t).withVoters()
	child, parent, stop := c.belowARelay()
	c.await("the child gets past a block that its parent holds up", func() bool {
		time.Sleep(300 * time.Millisecond) // the stream must be dense in between
		return stallOnce(child, parent)
	})
	c.awaitSize(stop(), child, parent)
	if refused := child.log.refusals(); len(refused) > 0 {
		t.Errorf("the child was sent bad blocks: %v", refused)
	}
}

func TestABridgeFetchesWhatIsNewAndThenGivesUp(t *testing.T) {
	c := newLoneCluster(t)
	seats := c.log.Membership.Seats
	c.voter(seats[0])
	size := c.fill(100)
	n := c.emptyVoter(seats[1])
	source, err := open(t.Context(), n.cfg.Dial, seats[0].Address)
	if err != nil {
		t.Fatal(err)
	}
	source.patience = 0
	s, l := standby{node: n.Node}, newLane(source) // Its parent has never been heard.
	c.await("the bridge has fetched the log, and ended", func() bool {
		ended := make(chan error, 1)
		go func() { ended <- s.bridge(l) }()
		select {
		case err := <-ended:
			return errors.Is(err, errSlow) && n.log.Head().Size == size
		case <-time.After(time.Minute):
			t.Fatal("the bridge goes on for ever, and would hide a dead parent")
			return false
		}
	})
	if !s.overtook.Load() {
		t.Error("the parent would not be told to skip what the bridge fetched")
	}
}

func TestAConnectionWithoutPatienceOutlastsItsLastDeadline(t *testing.T) {
	c := newCluster(t)
	seat := c.log.Membership.Seats[0]
	s, err := open(t.Context(), c.voter(seat).cfg.Dial, seat.Address)
	if err != nil {
		t.Fatal(err)
	}
	if err := errors.Join(s.SetReadDeadline(time.Now()), s.ask(request{To: 1 << 40})); err != nil {
		t.Fatal(err)
	}
	s.patience = 0
	if m, err := s.read(); err != nil {
		t.Errorf("got %v, %v", m, err)
	}
}

func TestAStandbyDoesNotKeepADeadParent(t *testing.T) {
	c := newLoneCluster(t).withVoters()
	child, parent, stop := c.belowARelay()
	time.Sleep(standbyRest + 200*time.Millisecond)
	parent.tamper.Store(new(func(*conn, [][]byte, seal) error { return nil }))
	c.await("the child has left", func() bool { return child.Status().Parent != parent.cfg.Name })
	c.awaitSize(stop(), child)
}

func TestOnlyAGapThatDoesNotHalveTrails(t *testing.T) {
	const tick = 100 * time.Millisecond
	for name, test := range map[string]struct {
		first, change int // MiB, and MiB each tick
		want          bool
	}{
		"closing fast":   {50, -4, false},
		"closing slowly": {50, -1, true},
		"growing":        {0, 2, true},
		"small":          {7, 0, false},
	} {
		var trail trail
		trails, now := false, time.Now()
		for i := range 20 {
			trails = trail.trails(uint64(max(0, test.first+i*test.change))<<20, now.Add(time.Duration(i)*tick)) || trails
		}
		if trails != test.want {
			t.Errorf("%s: trails is %v", name, trails)
		}
	}
}
