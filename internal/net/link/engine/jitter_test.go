package engine

import (
	"fmt"
	"testing"
	"time"
)

// jittery returns a link on a wide path that has carried a voter's load for 25 s, since it began to lose packets.
func jittery(t *testing.T, seed uint64, p path, rate int) (*world, *end) {
	t.Parallel()
	w := newWorld(t, seed, path{trip: p.trip, jitter: p.jitter}, nil)
	a := w.ends[0]
	w.run(3 * time.Second)
	a.out.loss, a.peer.out.loss = p.loss, p.loss
	a.vote(rate, 25*time.Second)
	w.run(25 * time.Second)
	return w, a
}

func TestLossWithJitterIsNotTakenForCongestion(t *testing.T) {
	for name, c := range map[string]struct {
		path path
		rate int
	}{
		"1% over 200 ms":    {path{trip: 200 * ms, jitter: 20 * ms, loss: 0.01}, 1500e3},
		"0.1% over 200 ms":  {path{trip: 200 * ms, jitter: 20 * ms, loss: 0.001}, 2000e3},
		"1% over 500 ms":    {path{trip: 500 * ms, jitter: 30 * ms, loss: 0.01}, 300e3},
		"0.02% over 300 ms": {path{trip: 300 * ms, jitter: 20 * ms, loss: 0.0002}, 6500e3},
	} {
		for seed := range uint64(3) {
			t.Run(fmt.Sprint(name, ", seed ", seed), func(t *testing.T) {
				w, a := jittery(t, seed, c.path, c.rate)
				a.delays = nil
				a.vote(c.rate, 5*time.Second)
				w.run(6 * time.Second)
				if got := a.delay(0.9); got > 2*c.path.jitter {
					t.Errorf("p90 is %v: %+v", got, a.Status(a.clock()))
				}
			})
		}
	}
}

func TestAQueueIsSeenAgainOnceAJitteryPathNarrows(t *testing.T) {
	w, a := jittery(t, 1, path{trip: 200 * ms, jitter: 20 * ms, loss: 0.01}, 1500e3)
	if a.sender.trips.jitter.allowed == 0 {
		t.Fatal("the link has found no jitter")
	}
	a.out.path = path{trip: 200 * ms, jitter: ms, rate: 1e6, queue: 20 * ms}
	a.flood(100e3, 20*time.Second)
	w.run(10 * time.Second)
	read, dropped := a.peer.read, a.out.overflowed
	w.run(10 * time.Second)
	used := float64(a.peer.read-read) / 10 / a.out.rate
	t.Logf("%.1f%% used, %d dropped", 100*used, a.out.overflowed-dropped)
	if allowed := a.sender.trips.jitter.allowed; allowed > 0 || used < 0.9 {
		t.Errorf("%v still passes for jitter, and %.0f%% is used", allowed, 100*used)
	}
}

// For half a second something else takes most of the path, as a herd of learners does.
func TestAJitteryPathIsSoonUsedAgainAfterItWasCrowded(t *testing.T) {
	for _, jitter := range []time.Duration{4 * ms, 8 * ms, 20 * ms} {
		t.Run(jitter.String(), func(t *testing.T) {
			w, a := ready(t, path{trip: 22 * ms, jitter: jitter, mtu: 60000})
			a.vote(voterRate, 7*time.Second)
			w.run(time.Second)
			a.out.rate, a.out.queue = 3e6, 50*ms
			w.run(500 * ms)
			a.out.rate = 0
			w.run(4 * time.Second)
			a.delays = nil
			w.run(2 * time.Second)
			if a.counts.Slowdowns == 0 || a.delay(1) > jitter+10*ms {
				t.Errorf("after %d slowdowns and four seconds, a write still took %v", a.counts.Slowdowns, a.delay(1))
			}
		})
	}
}
