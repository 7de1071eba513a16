package relay_test

import (
	"testing"
	"time"

	"tally/internal/feed/relay"
)

// herd is a world like a pool of small machines, 20 s after they started. A voter serves a little over twice the
// log's rate, the slowest relay can only just feed three children, and a handshake may take 300 ms.
func herd(t *testing.T, seed uint64, learners int) *world {
	t.Helper()
	w := newWorld(seed, 3)
	w.contact = 300 * time.Millisecond
	for _, v := range w.voters {
		v.uplink = 2.2
	}
	for range learners {
		w.after(w.upTo(2*time.Second), func() { w.addLearner(relay.Full).uplink = 3.4 + 5.6*w.random.Float64() })
	}
	w.run(20 * time.Second)
	if s := requireWhole(t, w); s.depth > 7 {
		t.Fatalf("the herd settled %d deep", s.depth)
	}
	return w
}

func (w *world) meanDepth() float64 {
	sum := 0
	for _, n := range w.learners {
		_, depth := n.top()
		sum += depth
	}
	return float64(sum) / float64(len(w.learners))
}

func TestLateVotersMoveNobody(t *testing.T) {
	w := herd(t, 1, 1000)
	asked, moves := w.askedVoters(), w.moves
	w.latency = 600 * time.Millisecond
	w.run(8 * time.Second)
	asked, moves = w.askedVoters()-asked, w.moves-moves
	if t.Logf("voters were asked %d times, and %d learners moved", asked, moves); asked > 500 || moves > 0 {
		t.Error("want at most half the learners to ask, and none to move")
	}
	w.set(w.atDepth(2), withholding)
	if worst := w.watch(3 * time.Second); worst.stalest > w.latency+2*time.Second {
		t.Errorf("below a bad relay, a learner fell %v behind", worst.stalest)
	}
	w.latency = 0
	w.run(6 * time.Second)
	requireWhole(t, w)
}

// For eight seconds the voters certify in fits, and up to 800 ms late.
func TestStarvedVotersLeaveTheGraphShallow(t *testing.T) {
	for seed := range uint64(3) {
		w := herd(t, seed, 1000)
		depth, moves := w.meanDepth(), w.moves
		for until := w.now + 8*time.Second; w.now < until; {
			w.stalled, w.latency = !w.stalled, 200*time.Millisecond+w.upTo(600*time.Millisecond)
			w.run(50*time.Millisecond + w.upTo(500*time.Millisecond))
		}
		w.stalled, w.latency = false, 0
		w.run(6 * time.Second)
		requireWhole(t, w)
		t.Logf("seed %d: the mean depth went from %.2f to %.2f, in %d moves", seed, depth, w.meanDepth(), w.moves-moves)
		if w.meanDepth() > depth+1 || w.moves-moves > 150 {
			t.Error("want less than one hop more, and few moves")
		}
	}
}

func TestSlowVoterIsLeftAlone(t *testing.T) {
	w := herd(t, 1, 200)
	w.voters[0].slowed = 500 * time.Millisecond
	w.run(5 * time.Second)
	if worst := w.watch(15 * time.Second); worst.stalest > 300*time.Millisecond {
		t.Errorf("learners went back to the slow voter, and fell %v behind", worst.stalest)
	}
}

func TestHeldHerdCatchesUpPastItsSlowRelays(t *testing.T) {
	w := herd(t, 1, 1000)
	for _, n := range w.learners {
		w.set(n, cutOff)
	}
	w.run(1300 * time.Millisecond)
	for _, n := range w.learners {
		w.set(n, honest)
	}
	w.run(5 * time.Second)
	requireWhole(t, w)
}

func TestLearnersPreferParentsInTheirOwnRegion(t *testing.T) {
	w := newWorld(1, 3)
	w.apart, w.contact = 10*time.Millisecond, 5*time.Millisecond
	for i, v := range w.voters {
		v.region = i
	}
	for range 400 {
		w.after(w.upTo(10*time.Second), func() { w.addLearner(relay.Full).region = w.random.IntN(len(w.voters)) })
	}
	w.run(20 * time.Second)
	depth, across := requireWhole(t, w).depth, 0
	for _, n := range w.learners {
		if n.region != n.parent.far.node.region {
			across++
		}
	}
	if t.Logf("%d learners are fed from another region, at a depth of %d", across, depth); across > len(w.learners)/5 || depth > 7 {
		t.Error("want at most a fifth, where chance gives two thirds, and at most one hop more")
	}
}

// Each handshake takes up to four seconds, which is longer than a learner would otherwise wait.
func TestHerdOnACrowdedNetworkDisplacesNobody(t *testing.T) {
	w := newWorld(1, 3)
	w.contact = 4 * time.Second
	for range 1000 {
		w.addLearner(relay.Full)
	}
	w.run(30 * time.Second)
	if s := requireWhole(t, w); s.depth > 7 || w.moves > 1020 {
		t.Errorf("depth %d after %d moves", s.depth, w.moves)
	}
}

func TestUnreachableLearnersGiveUpTheVotersSlots(t *testing.T) {
	w := settled(t, 1, 3, 3)
	for _, n := range w.learners {
		n.hidden = true
	}
	for range 20 {
		w.addLearner(relay.Full)
	}
	w.run(15 * time.Second)
	requireWhole(t, w)
}
