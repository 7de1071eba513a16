package relay_test

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"tally/internal/feed/relay"
)

var (
	churnSeed     = flag.Uint64("churn.seed", 1, "seed of the churn simulation")
	churnLearners = flag.Int("churn.learners", 10000, "learners in the churn simulation")
	churnTime     = flag.Duration("churn.time", 4*time.Second, "simulated time under churn")
)

// settled is a world whose learners all joined at the same moment, some seconds ago.
func settled(t *testing.T, seed uint64, learners, fanOut int) *world {
	t.Helper()
	w := newWorld(seed, fanOut)
	for range learners {
		w.addLearner(relay.Full)
	}
	w.run(3 * time.Second)
	requireWhole(t, w)
	return w
}

func requireWhole(t *testing.T, w *world) shape {
	t.Helper()
	s := w.shape()
	if s.orphans > 0 || s.looped > 0 || s.stalest > 300*time.Millisecond {
		t.Fatalf("at %v the graph is %+v, want every learner current below a voter", w.now, s)
	}
	return s
}

func (w *world) askedVoters() (n int) {
	for _, v := range w.voters {
		n += v.accepted
	}
	return n
}

func (w *world) atDepth(depth int) *node {
	for _, n := range w.learners {
		if _, d := n.top(); d == depth && len(n.fed) > 0 {
			return n
		}
	}
	panic(fmt.Sprint("no relay at depth ", depth))
}

func TestHerdBuildsAShallowGraph(t *testing.T) {
	for fanOut, wantDepth := range map[int]int{2: 11, 3: 8} {
		w := settled(t, 1, 1000, fanOut)
		s := requireWhole(t, w)
		t.Logf("fan-out %d: %+v after %d moves; voters were asked %d times", fanOut, s, w.moves, w.askedVoters())
		if s.depth > wantDepth {
			t.Errorf("fan-out %d: depth %d, want at most %d", fanOut, s.depth, wantDepth)
		}
		if asked := w.askedVoters(); asked > 1100 {
			t.Errorf("voters were asked %d times, want about once for each learner", asked)
		}
		for _, v := range w.voters {
			if got := v.Status().Children; got != 1 {
				t.Errorf("voter %s feeds %d learners, want 1", v.address, got)
			}
		}
		w.run(10 * time.Second)
		before := w.moves
		if w.run(10 * time.Second); w.moves != before {
			t.Errorf("%d moves in a graph at rest", w.moves-before)
		}
	}
}

func TestBadRelayCostsUnderASecond(t *testing.T) {
	conducts := map[string]conduct{"dies": dead, "stalls": frozen, "withholds": withholding, "trickles": trickling, "forges": forging, "makes excuses": excusing}
	for name, c := range conducts {
		t.Run(name, func(t *testing.T) {
			var stalest time.Duration
			for seed := range uint64(12) {
				w := settled(t, seed, 200, 2+int(seed%2))
				w.set(w.atDepth(1+int(seed%3)), c)
				stalest = max(stalest, w.watch(3*time.Second).stalest)
				requireWhole(t, w)
			}
			t.Logf("stalest learner: %v", stalest)
			if stalest >= time.Second {
				t.Errorf("a learner fell %v behind", stalest)
			}
		})
	}
}

func TestEveryVoterSlotIsHeldByABadRelay(t *testing.T) {
	w := settled(t, 1, 200, 3)
	for _, v := range w.voters {
		w.set(v.fed[0].far.node, withholding)
	}
	if worst := w.watch(3 * time.Second); worst.stalest >= time.Second {
		t.Errorf("a learner fell %v behind", worst.stalest)
	}
	requireWhole(t, w)
}

func TestDeadVoterIsLeftAndUsedAgain(t *testing.T) {
	w := settled(t, 1, 200, 3)
	w.set(w.voters[0], frozen)
	if worst := w.watch(3 * time.Second); worst.stalest >= time.Second {
		t.Errorf("a learner fell %v behind", worst.stalest)
	}
	w.set(w.voters[0], honest)
	w.run(10 * time.Second)
	requireWhole(t, w)
	if got := w.voters[0].Status().Weight; got < 20 {
		t.Errorf("the voter that came back has %d nodes below it", got)
	}
}

func TestOutageOfAllLearnersKeepsTheGraph(t *testing.T) {
	w := settled(t, 1, 400, 3)
	w.run(10 * time.Second)
	before := w.moves
	for _, c := range []conduct{frozen, honest, cutOff, honest} {
		for _, n := range w.learners {
			w.set(n, c)
		}
		w.run(2 * time.Second)
	}
	requireWhole(t, w)
	if moved := w.moves - before; moved > 20 {
		t.Errorf("%d learners moved", moved)
	}
}

func TestLongOutageLeavesFewAsksPending(t *testing.T) {
	w := settled(t, 1, 400, 3)
	for _, n := range w.learners {
		w.set(n, cutOff)
	}
	w.run(25 * time.Second)
	pending := 0
	for _, n := range w.learners {
		for _, e := range n.ends {
			if e.dialled && e != n.parent {
				pending++
			}
		}
	}
	if t.Logf("%d asks are pending", pending); pending > len(w.learners) {
		t.Errorf("%d learners have %d asks pending", len(w.learners), pending)
	}
	for _, n := range w.learners {
		w.set(n, honest)
	}
	w.run(2 * time.Second)
	requireWhole(t, w)
}

func TestStalledVotersAreNotMobbed(t *testing.T) {
	w := settled(t, 1, 1000, 3)
	asked, moves := w.askedVoters(), w.moves
	w.stalled = true
	w.run(2 * time.Second)
	w.stalled = false
	w.run(time.Second)
	requireWhole(t, w)
	t.Logf("voters were asked %d times, and %d learners moved", w.askedVoters()-asked, w.moves-moves)
	if got := w.askedVoters() - asked; got > 100 {
		t.Errorf("voters were asked %d times during a stall of two seconds", got)
	}
}

func TestLearnerOnASlowLinkStaysLongEnoughToGetABlock(t *testing.T) {
	w := settled(t, 1, 60, 3)
	w.addLearner(relay.Full).firstBlock = 3 * time.Second
	w.run(20 * time.Second)
	requireWhole(t, w)
}

func TestNarrowUplinksShedChildren(t *testing.T) {
	w := newWorld(1, 3)
	for i := range 40 {
		if n := w.addLearner(relay.Full); i%2 == 0 {
			n.uplink = 1.5
		}
	}
	w.run(20 * time.Second)
	requireWhole(t, w)
	for _, n := range w.learners {
		if n.uplink > 0 && len(n.fed) > 1 {
			t.Errorf("%s feeds %d children through an uplink for 1.5", n.address, len(n.fed))
		}
	}
}

func TestThinLearnersNeverFeedFullOnes(t *testing.T) {
	for _, full := range []int{0, 30} {
		w := newWorld(1, 3)
		for range 200 {
			w.addLearner(relay.Thin)
		}
		w.run(2 * time.Second)
		for range full {
			w.addLearner(relay.Full)
		}
		w.run(3 * time.Second)
		requireWhole(t, w)
		for _, n := range w.learners {
			if parent := n.parent.far.node; parent.class > n.class {
				t.Errorf("thin %s feeds full %s", parent.address, n.address)
			}
		}
	}
}

// Each second 2% of the learners fail in one of six ways, and as many new ones join.
func TestTenThousandLearnersUnderChurn(t *testing.T) {
	w := settled(t, *churnSeed, *churnLearners, 3)
	churning := true
	w.every(time.Second/time.Duration(*churnLearners/50), func() bool {
		n := w.learners[w.random.IntN(len(w.learners))]
		w.set(n, dead+conduct(w.random.IntN(6)))
		w.after(w.upTo(3*time.Second), func() { w.set(n, []conduct{honest, dead}[w.random.IntN(2)]) })
		w.addLearner(relay.Class(w.random.IntN(10) / 9))
		return churning
	})
	worst := w.watch(*churnTime)
	churning = false
	w.run(5 * time.Second)
	s := requireWhole(t, w)
	t.Logf("seed %d: at worst %d in a loop and depth %d; at the end %+v; %d moves", *churnSeed, worst.looped, worst.depth, s, w.moves)
	if worst.looped > 0 {
		t.Errorf("%d learners hung from a loop; replay with -churn.seed=%d", worst.looped, *churnSeed)
	}
	if s.depth > 16 {
		t.Errorf("depth %d after the churn", s.depth)
	}
}
