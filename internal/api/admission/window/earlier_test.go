package window

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"
)

// These are the tests of the window that this one replaced, with their bounds, on this package's model.

func TestOverloadUsesTheCapacityWithLittleQueue(t *testing.T) {
	for _, capacity := range []int{6000, 24_000, 120_000, 600_000} {
		t.Run(fmt.Sprint(capacity), func(t *testing.T) {
			c := newCluster(1, capacity, 14*ms)
			c.run(0.5, time.Second)
			c.run(2, 2*time.Second)
			r := c.run(2, 10*time.Second)
			if r.used < 0.95 || r.p99 > 60*ms {
				t.Errorf("at twice the capacity %v", r)
			}
			for i, saved := range r.saved {
				if saved < capacity*10/8 {
					t.Errorf("lane %d saved only %d a second", i, saved/10)
				}
			}
			c.run(0.5, 500*ms)
			if r := c.run(0.5, time.Second); r.p99 > 27*ms || r.waited > 0 {
				t.Errorf("half a second later %v", r)
			}
		})
	}
}

func TestAFullLaneGoesOnWhenItsWayGetsLonger(t *testing.T) {
	c := newCluster(1, 60_000, 14*ms)
	c.run(0.5, time.Second)
	c.run(2, 2*time.Second)
	c.extra = 40 * ms
	c.run(2, time.Second)
	if r := c.run(2, 10*time.Second); r.used < 0.9 {
		t.Error(r)
	}
}

func TestANoisyHostIsNotTakenForOverload(t *testing.T) {
	for name, disturb := range map[string]func(*cluster){
		"three that each lose a fifth of their time": func(c *cluster) { c.withhold(3) },
		"one that stands still for up to 30 ms every few steps": func(c *cluster) {
			var h host
			for noise, at := rand.New(rand.NewPCG(1, 2)), c.now; at < c.now+time.Minute; at += ms {
				if noise.IntN(8) == 0 {
					from := at
					at += time.Duration(noise.IntN(30)) * ms
					h.pauses = append(h.pauses, [2]time.Duration{from, at})
				}
			}
			c.hosts = []host{h, h} // It holds up the commands, and then their answers.
		},
	} {
		c := newCluster(1, 300_000, 14*ms)
		c.run(0.13, time.Second)
		disturb(c)
		if r := c.run(0.13, 20*time.Second); r.used < 0.129 {
			t.Errorf("%s: %v", name, r)
		}
	}
}

// A starved host or a long way is slow however little it is given, so a smaller window only lowers the rate.
func TestABacklogOnASlowWayDrainsAtItsCapacity(t *testing.T) {
	for _, way := range []struct{ least, uneven time.Duration }{{40 * ms, 10 * ms}, {100 * ms, 500 * ms}, {300 * ms, 40 * ms}} {
		c, chance := newCluster(1, 3000, 14*ms), rand.New(rand.NewPCG(0, 2))
		c.run(1, time.Second)
		c.stall(2 * time.Second)
		var used float64
		var last result
		for step := range 450 {
			c.extra = way.least + time.Duration(chance.Int64N(int64(way.uneven)))
			r := c.run(20, 200*ms)
			if step >= 150 {
				used += r.used / 300
			}
			if r.used > 0 {
				last = r
			}
		}
		if used < 0.7 || last.longest > 3*(way.least+way.uneven) {
			t.Errorf("on %v with up to %v more, %.0f%% of the capacity was used, and the last commands took %v", way.least, way.uneven, 100*used, last.longest)
		}
	}
}
