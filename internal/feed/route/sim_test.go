package route

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"tally/internal/feed/roster"
	"tally/internal/testing/kit"
)

var (
	churnLearners = flag.Int("churn.learners", 1000, "learners in TestChurn")
	churnSeed     = flag.Uint64("churn.seed", 1, "seed of TestChurn")
	churnTime     = flag.Duration("churn.time", 15*time.Second, "simulated time of TestChurn")
)

const (
	fullRate   = 40e6
	narrowLink = 1.5 * fullRate
)

func settled(t *testing.T, learners int, rate, link float64) *world {
	t.Parallel()
	w := newWorld(1, learners, rate, link)
	w.run(2 * time.Second)
	return w
}

func atMost[T time.Duration | float64](t *testing.T, what string, got, limit T) {
	t.Helper()
	t.Logf("%s: %v", what, got)
	if got > limit {
		t.Errorf("%s is %v, over %v", what, got, limit)
	}
}

// busiest runs, and gives what the busiest learner and the busiest voter sent meanwhile, in times the log.
func (w *world) busiest(run func()) (learner, voter float64) {
	began := w.now
	for _, n := range w.nodes {
		n.sent = 0
	}
	run()
	most := func(nodes []*node) float64 {
		return float64(slices.MaxFunc(nodes, func(a, b *node) int { return a.sent - b.sent }).sent) / w.rate / (w.now - began).Seconds()
	}
	return most(w.learners), most(w.voters)
}

func TestSteadyLoadOnNarrowLinks(t *testing.T) {
	for _, learners := range []int{1, 2, 7, 19, 21, 43, 59, 150} {
		t.Run(fmt.Sprint(learners, " learners"), func(t *testing.T) {
			w := settled(t, learners, fullRate, narrowLink)
			var stale time.Duration
			learner, voter := w.busiest(func() { stale = w.measure(time.Second) })
			atMost(t, "staleness", stale, 100*ms)
			atMost(t, "a learner's uplink", learner, 1.4)
			atMost(t, "a voter's uplink", voter, 1.3)
		})
	}
}

func TestSilentRelaysAreOutrun(t *testing.T) {
	for _, link := range []float64{0, narrowLink} {
		t.Run(fmt.Sprint("links of ", link/fullRate), func(t *testing.T) {
			w := settled(t, 120, fullRate, link)
			for _, n := range w.some(6) {
				n.silence()
			}
			atMost(t, "staleness", w.measure(2*time.Second), 130*ms)
		})
	}
}

func TestAThirdVanishes(t *testing.T) {
	w := settled(t, 150, fullRate, 0)
	gone := w.some(50)
	for _, n := range gone {
		n.silence()
	}
	atMost(t, "staleness in the first second", w.measure(time.Second), 400*ms)
	atMost(t, "staleness in the next two", w.measure(2*time.Second), 120*ms)
	w.run(5 * time.Second)
	if w.layout.Len() != 100 {
		t.Errorf("the layout has %d learners, and 100 are left", w.layout.Len())
	}
	for _, n := range gone {
		n.resume()
	}
	atMost(t, "the others' staleness while they return", w.measure(2*time.Second), 150*ms)
	atMost(t, "catching up", w.awaitCurrent(time.Minute), 4*time.Second)
}

func TestAHerdCatchesUpAtTheCostOfOneLearner(t *testing.T) {
	for link, limit := range map[float64]time.Duration{0: 2 * time.Second, narrowLink: 5 * time.Second} {
		t.Run(fmt.Sprint("links of ", link/fullRate), func(t *testing.T) {
			w := settled(t, 100, fullRate, link)
			for _, n := range w.learners {
				n.silence()
			}
			w.run(1250 * ms)
			for _, n := range w.learners {
				n.resume()
			}
			var took time.Duration
			_, voter := w.busiest(func() { took = w.awaitCurrent(time.Minute) })
			atMost(t, "catching up", took, limit)
			atMost(t, "a voter's uplink", voter, 2.6) // MostRate, and a backlog's parity
			atMost(t, "what a voter sent, in times what one learner got", voter*took.Seconds()/(took+1250*ms).Seconds(), 1.4)
		})
	}
}

func TestLearnersThatCatchUpYieldToTheStripes(t *testing.T) {
	w := settled(t, 60, fullRate, narrowLink)
	behind := w.some(3)
	for _, n := range behind {
		n.silence()
	}
	w.run(1250 * ms)
	for _, n := range behind {
		n.resume()
	}
	atMost(t, "the others' staleness", w.measure(2*time.Second), 130*ms)
	atMost(t, "the rest of catching up", w.awaitCurrent(time.Minute), 4*time.Second)
}

func TestUnequalLinks(t *testing.T) {
	w := settled(t, 60, fullRate, 4*fullRate)
	narrow, hidden := w.some(2), w.some(12)
	for _, n := range narrow {
		n.link, n.excused = 1.15*fullRate, true
	}
	for _, n := range hidden {
		n.hidden = true
		n.reset()
	}
	w.run(10 * time.Second)
	for _, m := range w.roster.Members {
		if n := w.nodes[m.Name]; (m.Standing == roster.Relay) == (n.hidden || n.excused) && !n.excused {
			t.Errorf("%s, hidden %v, has the standing %v", m.Name, n.hidden, m.Standing)
		}
	}
	atMost(t, "staleness", w.measure(2*time.Second), 100*ms)
	for _, n := range narrow {
		atMost(t, "a narrow learner's lag", time.Duration(w.head().Time-n.held.Time)*ms, time.Second)
	}
}

func TestChurn(t *testing.T) { churn(t, *churnLearners, 5e6, 12.5e6, 10e6) }

// On twenty stripes this many take twenty minutes. A light log has the same layout, roster and detours, and a twentieth of the chunks.
func TestChurnOfTenThousand(t *testing.T) { churn(t, 10_000, 300e3, 3e6, 3e6) }

// Each second some learners fall silent, some restart, some return and some join. Rates are in bytes a second.
// It returns the busiest voter's.
func churn(t *testing.T, learners int, rate, learnerLimit, voterLimit float64) float64 {
	testkit.Slow(t)
	t.Parallel()
	w := newWorld(*churnSeed, learners, rate, 0)
	w.run(2 * time.Second)
	churning, each := true, max(1, learners/200)
	w.every(time.Second, func() {
		for i, n := range w.some(2 * each) {
			if !churning {
				return
			}
			n.silence()
			if i%2 == 0 {
				n.reset()
				w.join().excused = true
			}
			w.after(time.Duration(w.random.IntN(10_000))*ms, n.resume)
		}
	})
	learner, voter := w.busiest(func() { atMost(t, "staleness", w.measure(*churnTime), 130*ms) })
	atMost(t, "a learner's uplink", learner*rate, learnerLimit)
	atMost(t, "a voter's uplink", voter*rate, voterLimit)
	churning = false
	w.run(13 * time.Second)
	atMost(t, "catching up at the end", w.awaitCurrent(time.Minute), 0)
	if w.layout.Len() != len(w.learners) {
		t.Errorf("the layout has %d of %d learners; run with -churn.seed=%d", w.layout.Len(), len(w.learners), *churnSeed)
	}
	return voter * rate
}

func TestALightLogKeepsFewLinksUntilItGetsBusy(t *testing.T) {
	w := settled(t, 200, 700e3, 0)
	links := func() (n float64) {
		for _, learner := range w.learners {
			n += float64(len(learner.calls)) / float64(len(w.learners))
		}
		return n
	}
	for _, n := range w.some(10) {
		n.silence()
	}
	learner, _ := w.busiest(func() { atMost(t, "staleness", w.measure(3*time.Second), 120*ms) })
	atMost(t, "links for each learner", links(), 7)
	atMost(t, "a learner's uplink", learner, 5)
	w.rate = fullRate / 2
	atMost(t, "staleness as the log gets busy", w.measure(2*time.Second), 700*ms)
	atMost(t, "staleness after that", w.measure(time.Second), 100*ms)
}
