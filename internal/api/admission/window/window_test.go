package window

import (
	"fmt"
	"testing"
	"time"
)

const second = time.Second

// everywhere runs a test over ways of 1 to 300 ms and capacities up to a million a second, each with a few seeds.
// It leaves out those where the largest window, and not the bottleneck, would be the limit at a latency of way plus slack.
func everywhere(t *testing.T, slack time.Duration, test func(t *testing.T, c *cluster, way time.Duration)) {
	t.Parallel()
	for _, way := range []time.Duration{ms, 14 * ms, 50 * ms, 150 * ms, 300 * ms} {
		for _, capacity := range []int{6000, 24_000, 120_000, 1_000_000} {
			if holding(float64(capacity*cost/3), way+slack) > largest {
				continue
			}
			for seed := range uint64(2) {
				t.Run(fmt.Sprintf("%v/%d/%d", way, capacity, seed), func(t *testing.T) { test(t, newCluster(seed, capacity, way), way) })
			}
		}
	}
}

func TestAnOverloadUsesTheCapacityWithLittleQueue(t *testing.T) {
	t.Parallel()
	for _, capacity := range []int{6000, 24_000, 120_000, 600_000, 1_000_000} {
		for seed := range uint64(4) {
			t.Run(fmt.Sprint(capacity, seed), func(t *testing.T) {
				c := newCluster(seed, capacity, 14*ms)
				c.run(0.5, second)
				c.run(2, 2*second)
				if r := c.run(2, 10*second); r.used < 0.95 || r.p99 > 60*ms || min(r.saved[0], r.saved[1], r.saved[2]) < capacity*10/8 {
					t.Errorf("at twice the capacity %v", r)
				}
				c.run(0.5, 500*ms)
				if r := c.run(0.5, second); r.p99 > 27*ms || r.waited > 0 {
					t.Errorf("half a second later %v", r)
				}
			})
		}
	}
}

func TestAnOverloadUsesTheCapacityOnAnyWay(t *testing.T) {
	everywhere(t, 20*ms, func(t *testing.T, c *cluster, way time.Duration) {
		c.jitter = way / 10
		c.run(0.5, second+10*way)
		c.run(2, 4*second+60*way)
		if r := c.run(2, 16*second); r.used < 0.9 || r.p99 > 2*way+40*ms || r.refused == 0 {
			t.Errorf("at twice the capacity %v", r)
		}
		c.run(0.5, second+6*way)
		if r := c.run(0.5, second); r.slowest > way+c.jitter+13*ms || r.refused > 0 {
			t.Errorf("afterwards %v", r)
		}
	})
}

// A smaller window always saves less there, so the window must not make an overload of a load that the disk can carry.
func TestABottleneckThatWorksInBatches(t *testing.T) {
	t.Parallel()
	for _, sync := range []time.Duration{ms, 5 * ms, 30 * ms} {
		for seed := range uint64(4) {
			if r := overloadBatches(t, seed, sync); r.refused > 0 || r.waited > 0 {
				t.Errorf("with syncs of %v and seed %d, after an overload %v", sync, seed, r)
			}
		}
	}
}

// overloadBatches checks a high load and an overload, and returns what follows five seconds after that.
func overloadBatches(t *testing.T, seed uint64, sync time.Duration) result {
	c := newCluster(seed, 26_000, 14*ms)
	c.run(0.3, second)
	c.sync = sync
	if r := c.run(0.8, 10*second); r.refused > 0 || r.used < 0.78 {
		t.Errorf("with syncs of %v and seed %d, %v", sync, seed, r)
	}
	c.run(2, 3*second)
	if r := c.run(2, 10*second); r.used < 0.8 || r.refused == 0 || r.p99 > 100*ms+30*sync {
		t.Errorf("with syncs of %v and seed %d, in an overload %v", sync, seed, r)
	}
	c.run(0.7, 5*second)
	return c.run(0.7, 5*second)
}

// What clients take on before their credit is cut must be worked off later. A disk's long blocks make each spell of waiting dear.
func TestAnOverloadOfTheDisksLeavesAShortBacklog(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		hosts           int
		overload, drain time.Duration
	}{{0, 3 * second, second}, {2, 6 * second, 2 * second}} {
		for seed := range uint64(8) {
			c := newCluster(seed, 26_000, 14*ms)
			if c.sync, c.jitter = 2*ms, ms; test.hosts > 0 {
				c.withhold(test.hosts)
			}
			c.run(0.58, 3*second)
			c.run(2.3, test.overload)
			c.run(0.58, test.drain)
			if r := c.run(0.58, second); r.refused+r.waited > 0 {
				t.Errorf("with %d busy hosts and seed %d, %v later %v", test.hosts, seed, test.drain, r)
			}
		}
	}
}

func TestAFloodFromTheStartIsSharedAndItsQueueDoesNotCreep(t *testing.T) {
	t.Parallel()
	c := newCluster(1, 120_000, 14*ms)
	c.run(2, 3*second)
	if r := c.run(2, time.Minute); r.used < 0.95 || r.p99 > 60*ms || min(r.saved[0], r.saved[1], r.saved[2]) < 120_000*60/8 {
		t.Error(r)
	}
}

func TestOneFloodedLaneLeavesTheOthersQuick(t *testing.T) {
	t.Parallel()
	c := newCluster(1, 120_000, 14*ms)
	c.run(0.3, second)
	c.lanes[0].part, c.lanes[1].part, c.lanes[2].part = 0.9, 0.05, 0.05
	c.run(2, 2*second)
	if r := c.run(2, 10*second); r.used < 0.95 || r.p99 > 50*ms || min(r.saved[1], r.saved[2]) < 119_000 {
		t.Error(r)
	}
}

func TestAStallOrALongerWayIsNotTakenForOverload(t *testing.T) {
	t.Parallel()
	c := newCluster(1, 300_000, 14*ms)
	c.run(0.13, second)
	c.stall(100 * ms)
	c.extra = 18 * ms
	if r := c.run(0.13, 5*second); r.waited > 0 {
		t.Errorf("after the loss of a leader %v", r)
	}
	c.extra = 100 * ms
	if r := c.run(0.13, 2*second); r.refused > 0 {
		t.Errorf("as the links got longer %v", r)
	}
	if r := c.run(0.13, 5*second); r.used < 0.129 || r.waited > 0 {
		t.Errorf("on much longer links %v", r)
	}
}

func TestAFullLaneGoesOnWhenItsWayGetsLongerOrShorter(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		c := newCluster(seed, 60_000, 14*ms)
		c.run(0.5, second)
		c.run(2, 2*second)
		c.extra = 40 * ms
		c.run(2, second)
		if r := c.run(2, 10*second); r.used < 0.9 {
			t.Errorf("seed %d, on the longer way: %v", seed, r)
		}
		c.extra = 0
		c.run(2, 3*second)
		if r := c.run(2, 5*second); r.used < 0.95 || r.p99 > 60*ms {
			t.Errorf("seed %d, on the short one again: %v", seed, r)
		}
	}
}

func TestAnOverloadEndsThoughTheWayHasGotMuchLongerMeanwhile(t *testing.T) {
	t.Parallel()
	c := newCluster(1, 120_000, 14*ms)
	c.run(0.5, second)
	c.run(2, 3*second)
	c.extra = 250 * ms
	c.run(0.6, 10*second)
	if r := c.run(0.6, 5*second); r.refused+r.waited > 0 {
		t.Error(r)
	}
}

func TestAFullLaneFollowsItsBottleneckDown(t *testing.T) {
	t.Parallel()
	c := newCluster(1, 120_000, 14*ms)
	c.run(0.5, second)
	c.run(2, 3*second)
	c.capacity /= 2
	if r := c.run(4, 10*second); r.used < 0.95 {
		t.Error(r)
	}
	if r := c.run(4, 5*second); r.used < 0.95 || r.p99 > 60*ms {
		t.Error(r)
	}
}

// The withheld time leaves four fifths of the capacity, and the load is three quarters of that.
func TestBusyHostsAreNotTakenForOverload(t *testing.T) {
	everywhere(t, 50*ms, func(t *testing.T, c *cluster, way time.Duration) {
		c.jitter = way / 7
		c.run(0.6, second+20*way)
		c.withhold(12)
		if r := c.run(0.6, 20*second); r.refused > 0 || r.used < 0.59 {
			t.Error(r)
		}
	})
}

func TestBusyHostsKeepSavingInAnOverloadAndRecover(t *testing.T) {
	everywhere(t, 150*ms, func(t *testing.T, c *cluster, way time.Duration) {
		c.withhold(12)
		c.run(0.4, second+10*way)
		c.run(1.6, 4*second+30*way)
		if r := c.run(1.6, 16*second); r.used < 0.8*0.85 {
			t.Error(r)
		}
		c.run(0.4, 4*second+10*way)
		if r := c.run(0.4, 2*second); r.refused+r.waited > 0 {
			t.Errorf("afterwards %v", r)
		}
	})
}

func TestSlowSyncsForASecondLeaveNoTrace(t *testing.T) {
	everywhere(t, 100*ms, func(t *testing.T, c *cluster, way time.Duration) {
		c.jitter = way / 7
		c.run(0.5, second+20*way)
		c.extra = 200 * ms
		refused := c.run(0.5, second).refused
		c.extra = 0
		refused += c.run(0.5, 2*second).refused
		if r := c.run(0.5, 10*second); refused+r.refused+r.waited > 0 {
			t.Errorf("%d commands were refused at first, and then %v", refused, r)
		}
	})
}

func TestABacklogDrainsAtFullSpeed(t *testing.T) {
	everywhere(t, 50*ms, func(t *testing.T, c *cluster, way time.Duration) {
		const load = 0.4
		for _, stall := range []time.Duration{80 * ms, 500 * ms, 3 * second} {
			c.run(load, second+20*way)
			c.stall(stall)
			// With no window at all the backlog would be gone after stall/(1-load). One that was full starts a trip later.
			draining := c.run(load, time.Duration(1.05*float64(stall)/(1-load))+4*(way+10*ms))
			if r := c.run(load, second); draining.refused+r.refused > 0 || r.slowest > way*5/4+25*ms {
				t.Errorf("after a stall of %v %v; and then %v", stall, draining, r)
			}
		}
	})
}

func TestBurstsAreNotRefused(t *testing.T) {
	everywhere(t, 50*ms, func(t *testing.T, c *cluster, way time.Duration) {
		c.run(0.4, second+20*way)
		for range 10 {
			if burst, rest := c.run(3, 100*ms), c.run(0.4, 900*ms); burst.refused+rest.refused > 0 {
				t.Fatalf("in a burst %v; and after it %v", burst, rest)
			}
		}
	})
}

func TestAColdWindowOpensWithinAFewRounds(t *testing.T) {
	everywhere(t, 20*ms, func(t *testing.T, c *cluster, way time.Duration) {
		c.run(0.7, 10*(way+10*ms))
		if r := c.run(0.7, second); r.used < 0.69 {
			t.Error(r)
		}
	})
}

func TestAWindowOpensAgainWhenItsBottleneckGoes(t *testing.T) {
	everywhere(t, 20*ms, func(t *testing.T, c *cluster, way time.Duration) {
		c.capacity /= 10
		c.run(0.5, second+10*way)
		c.run(5, 10*second)
		c.capacity *= 10
		c.run(0.5, second+16*way)
		if r := c.run(0.5, second); r.used < 0.49 {
			t.Error(r)
		}
	})
}

func TestTheWindowStaysOutOfTheWayOfAHighRate(t *testing.T) {
	t.Parallel()
	for _, at := range []struct{ rate, capacity int }{{450_000, 900_000}, {450_000, 2_000_000}, {1_000_000, 2_000_000}} {
		c, load := newCluster(1, at.capacity, 14*ms), float64(at.rate)/float64(at.capacity)
		c.run(load, 2*second)
		c.stall(25 * ms)
		if r := c.run(load, 3*second); r.used < load-0.001 || r.waited > 0 {
			t.Errorf("at %.0f commands a second %v", load*c.capacity, r)
		}
	}
}

func TestCommandsLargerThanTheWindowUseTheCapacity(t *testing.T) {
	t.Parallel()
	c := newCluster(1, 200, 14*ms)
	c.cost = 1 << 20
	c.run(0.5, second)
	c.run(2, 3*second)
	if r := c.run(2, 20*second); r.used < 0.9 || r.p99 > 100*ms {
		t.Error(r)
	}
}

func TestAHostThatMostlyStandsStillIsNotTakenForOverload(t *testing.T) {
	t.Parallel()
	c := newCluster(1, 300_000, 14*ms)
	c.run(0.13, second)
	var h host
	for at := c.now; at < c.now+time.Minute; {
		from := at + time.Duration(c.random.ExpFloat64()*float64(8*ms))
		at = from + time.Duration(c.random.IntN(30))*ms
		h.pauses = append(h.pauses, [2]time.Duration{from, at})
	}
	c.hosts = []host{h, h}
	if r := c.run(0.13, 20*second); r.used < 0.129 || r.refused > 0 {
		t.Error(r)
	}
}

// Links hold a lane back before its commands meet any queue.
func TestAnOverloadOfTheLinksLeavesAShortBacklog(t *testing.T) {
	t.Parallel()
	for _, hosts := range []int{0, 12} {
		c := newCluster(1, 300_000, 14*ms)
		if c.links = 10; hosts > 0 {
			c.withhold(hosts)
		}
		c.run(0.05, 3*second)
		if r := c.run(0.2, 6*second); r.used < 0.09 {
			t.Errorf("with %d busy hosts, %v", hosts, r)
		}
		c.run(0.05, second)
		if r := c.run(0.05, second); r.refused > 0 || r.used > 0.06 {
			t.Errorf("with %d busy hosts, a second later %v", hosts, r)
		}
	}
}

// The window closes on a rate that is far too low, and on a longer way no round is quick enough to show that the bottleneck has gone.
func TestAWindowThatClosedInASlowSpellSoonCarriesTheUsualLoad(t *testing.T) {
	t.Parallel()
	for _, hosts := range []int{0, 8} {
		for _, extra := range []time.Duration{18 * ms, 60 * ms} {
			for seed := range uint64(4) {
				c := newCluster(seed, 200_000, 25*ms)
				if c.jitter = 5 * ms; hosts > 0 {
					c.withhold(hosts)
				}
				c.run(0.2, 2*second)
				c.capacity = 10_000
				c.run(4, 1500*ms)
				c.capacity, c.extra = 200_000, extra
				c.run(0.2, 1500*ms)
				if r := c.run(0.2, second); r.refused+r.waited > 0 {
					t.Errorf("with %d busy hosts, %v more and seed %d, %v", hosts, extra, seed, r)
				}
			}
		}
	}
}
