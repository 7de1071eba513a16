package route

import (
	"flag"
	"slices"
	"testing"
	"time"

	"tally/internal/testing/kit"
)

var weakLearners = flag.Int("weak.learners", 160, "learners in the tests on weak hosts")

const kestrelRate = 42e6

// busyOnHosts has each learner's host withhold some share, and makes the log busy once the links are up.
func busyOnHosts(t *testing.T, learners int, c costs, withheld func(*world) float64) *world {
	t.Parallel()
	w := newWorld(1, learners, 300e3, 0)
	w.onHosts(c, func() float64 { return withheld(w) })
	w.run(time.Second)
	w.rate = kestrelRate
	return w
}

func asMeasured(w *world) float64 { return drawWithheld(w.random) }

func (w *world) holdAll(d time.Duration) {
	for _, n := range w.learners {
		n.silence()
	}
	w.run(d)
	for _, n := range w.learners {
		n.resume()
	}
}

// releasedStarved is a hundred learners of a light log that were cut off for 9 s. They share a host, so that everything takes
// each some times as long. Their handshakes cost nothing.
func releasedStarved(t *testing.T, times float64) *world {
	t.Parallel()
	w := newWorld(1, sparseFrom, 20e3, 0)
	w.run(time.Second)
	w.onHosts(costs{in: 3, out: 3, read: 1, parse: 2, apply: 6, message: 50 * time.Microsecond, block: 600 * time.Microsecond}.times(times), func() float64 { return 0.1 })
	w.rate = 220e3
	w.run(15 * time.Second)
	w.holdAll(9 * time.Second)
	return w
}

func TestAStarvedHerdGetsFewerBlocksAndCatchesUp(t *testing.T) {
	w := releasedStarved(t, 100)
	w.run(12 * time.Second)
	atMost(t, "the lag of 99 in 100", w.lagAt(0.99), 1500*ms)
}

// lagAt is the lag that a share of the learners is within.
func (w *world) lagAt(share float64) time.Duration {
	var lags []int64
	for _, n := range w.learners {
		lags = append(lags, w.head().Time-n.held.Time)
	}
	slices.Sort(lags)
	return time.Duration(lags[int(share*float64(len(lags)-1))]) * ms
}

// watchSlowest runs, and gives the longest that any log stood still, and the most that any learner took in for each byte that it applied.
func (w *world) watchSlowest(d time.Duration) (still time.Duration, intake float64) {
	first, last, movedAt := map[*node]uint64{}, map[*node]uint64{}, map[*node]time.Duration{}
	for _, n := range w.learners {
		first[n], n.received = n.held.Size, 0
	}
	for end := w.now + d; w.now < end; w.run(20 * ms) {
		for _, n := range w.learners {
			if n.held.Size != last[n] {
				last[n], movedAt[n] = n.held.Size, w.now
			}
			still = max(still, w.now-movedAt[n])
		}
	}
	for _, n := range w.learners {
		intake = max(intake, float64(n.received)/float64((n.held.Size-first[n]+1)*entryBytes))
	}
	return still, intake
}

func TestALearnerThatCannotKeepUpSlowsDownAndSlowsNoOther(t *testing.T) {
	w := busyOnHosts(t, 8, measuredCosts, func(*world) float64 { return 0.02 })
	weak := w.learners[3]
	weak.host.withhold(w.now, 0.6)
	weak.excused = true
	var still time.Duration
	var intake float64
	others := w.measureDuring(func() { still, intake = w.watchSlowest(10 * time.Second) })
	atMost(t, "its longest standstill", still, time.Second)
	atMost(t, "what it took in, in times what it applied", intake, 1.4)
	atMost(t, "the others' staleness", others, 250*ms)
	atMost(t, "the learners that it still feeds", float64(weak.policy.served.Len()), 0)

	weak.host.withhold(w.now, 0.02)
	atMost(t, "catching up on a calm host", w.awaitCurrent(time.Minute), 10*time.Second)
	if w.run(time.Second); weak.policy.Status().Muted {
		t.Error("it has not taken the stripes again")
	}
}

func TestARelayThatIsSlowOnlyToApplyIsRelievedToo(t *testing.T) {
	w := busyOnHosts(t, 8, costs{apply: 15}, func(*world) float64 { return 0 })
	weak := w.learners[3]
	weak.host.withhold(w.now, 0.5)
	w.every(100*ms, func() { weak.policy.filledAt = w.now }) // as on a host whose pauses make some block late each time
	w.run(8 * time.Second)
	atMost(t, "the stripes that it still feeds", float64(weak.policy.served.Len()), 0)
}

// At these costs the forest needs 94% of all the time that its hosts give it, and one learner in thirty cannot keep up even as a leaf.
func TestWeakHostsDoNotSetAForestsPace(t *testing.T) {
	testkit.Slow(t)
	w := busyOnHosts(t, *weakLearners, measuredCosts, asMeasured)
	still, intake := w.watchSlowest(16 * time.Second)
	atMost(t, "the median lag", w.lagAt(0.5), 400*ms)
	atMost(t, "the lag of nine in ten", w.lagAt(0.9), time.Second)
	atMost(t, "the longest standstill", still, 1500*ms)
	atMost(t, "the most intake, in times what was applied", intake, 1.4)
}

func TestAHerdOnWeakHostsCatchesUp(t *testing.T) {
	testkit.Slow(t)
	w := busyOnHosts(t, *weakLearners, measuredCosts.times(0.6), asMeasured)
	w.run(3 * time.Second)
	atMost(t, "staleness", w.measure(3*time.Second), 400*ms)
	w.holdAll(1250 * ms)
	w.run(5 * time.Second)
	atMost(t, "the lag of nine in ten, 5 s after the release", w.lagAt(0.9), 250*ms)
	t.Log("and of 99 in 100:", w.lagAt(0.99))
}
