package admission

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

const (
	ms        = time.Millisecond
	modelCost = 1250
)

// model is three lanes of the reference triangle behind one bottleneck, in steps of a millisecond.
type model struct {
	capacity float64 // commands a second
	extra    time.Duration
	noise    *rand.Rand // if set, the host stands still for up to 30 ms every few steps
	frozen   time.Duration
	now      time.Duration
	freeAt   time.Duration // when the bottleneck has worked off its queue
	lanes    [3]modelLane
}

type modelLane struct {
	window
	base            time.Duration
	waiting, inLane int
	flights         []modelFlight
	saved           int
	latencies       []time.Duration
}

type modelFlight struct {
	sent, done time.Duration
	count      int
}

func newModel(capacity float64) *model {
	m := &model{capacity: capacity}
	for i, base := range []time.Duration{14 * ms, 14 * ms, 24 * ms} {
		m.lanes[i] = modelLane{window: newWindow(), base: base}
	}
	return m
}

// run offers each lane so many commands a millisecond. It returns the share of the capacity that was used,
// the p99 in the lanes, and how many steps ended with commands waiting.
func (m *model) run(each int, d time.Duration) (used float64, p99 time.Duration, waits int) {
	var latencies []time.Duration
	for i := range m.lanes {
		m.lanes[i].saved, m.lanes[i].latencies = 0, nil
	}
	for end := m.now + d; m.now < end; m.now += ms {
		if m.noise != nil && m.now > m.frozen && m.noise.IntN(8) == 0 {
			m.frozen = m.now + time.Duration(m.noise.IntN(30))*ms
		}
		for i := range m.lanes {
			waits += m.step(&m.lanes[i], each)
		}
	}
	for _, l := range m.lanes {
		used, latencies = used+float64(l.saved)/m.capacity/d.Seconds(), append(latencies, l.latencies...)
	}
	slices.Sort(latencies)
	return used, latencies[len(latencies)*99/100], waits
}

func (m *model) step(l *modelLane, offered int) (waits int) {
	slices.SortStableFunc(l.flights, func(a, b modelFlight) int { return cmp.Compare(a.done, b.done) })
	for ; m.now > m.frozen && len(l.flights) > 0 && l.flights[0].done <= m.now; l.flights = l.flights[1:] {
		f := l.flights[0]
		l.observe(f.sent, m.now, f.count*modelCost, l.waiting > 0)
		l.inLane, l.saved, l.latencies = l.inLane-f.count, l.saved+f.count, append(l.latencies, m.now-f.sent)
	}
	l.waiting = min(l.waiting+offered, 100*offered) // the rest is refused
	if count := min(l.waiting, (l.limit+modelCost-1)/modelCost-l.inLane, l.pace(ms)/modelCost+1); count > 0 {
		m.freeAt = max(m.freeAt, m.now) + time.Duration(float64(count)/m.capacity*float64(time.Second))
		l.flights = append(l.flights, modelFlight{m.now, max(m.freeAt, m.frozen) + l.base + m.extra, count})
		l.waiting, l.inLane = l.waiting-count, l.inLane+count
	}
	return min(l.waiting, 1)
}

func TestOverloadUsesTheCapacityWithLittleQueue(t *testing.T) {
	for _, capacity := range []int{6000, 24_000, 120_000, 600_000} {
		t.Run(fmt.Sprint(capacity), func(t *testing.T) {
			m, each := newModel(float64(capacity)), capacity/3000
			m.run(each/2, time.Second)
			m.run(2*each, 2*time.Second)
			if used, p99, _ := m.run(2*each, 10*time.Second); used < 0.95 || p99 > 60*ms {
				t.Errorf("at twice the capacity %.0f%% of it was used, with a p99 of %v", 100*used, p99)
			}
			for i, l := range m.lanes {
				if l.saved < capacity*10/8 {
					t.Errorf("lane %d saved only %d a second", i, l.saved/10)
				}
			}
			m.run(each/2, 500*ms)
			if _, p99, waits := m.run(each/2, time.Second); p99 > 27*ms || waits > 0 {
				t.Errorf("half a second later the p99 is %v, and commands waited %d times", p99, waits)
			}
		})
	}
}

func TestAStallOrALongerWayIsNotTakenForOverload(t *testing.T) {
	m := newModel(300_000)
	m.run(13, time.Second)
	m.freeAt, m.extra = m.now+100*ms, 18*ms
	if _, _, waits := m.run(13, 5*time.Second); waits > 0 {
		t.Errorf("after the loss of a leader, commands waited %d times", waits)
	}
	m.extra = 100 * ms
	m.run(13, 2*time.Second)
	if used, _, waits := m.run(13, 5*time.Second); used < 0.129 || waits > 0 {
		t.Errorf("on much longer links %.0f commands a second were saved, and waited %d times", used*m.capacity, waits)
	}
}

func TestAFullLaneGoesOnWhenItsWayGetsLonger(t *testing.T) {
	m := newModel(60_000)
	m.run(10, time.Second)
	m.run(40, 2*time.Second)
	m.extra = 40 * ms
	m.run(40, time.Second)
	if used, _, _ := m.run(40, 10*time.Second); used < 0.9 {
		t.Errorf("%.0f%% of the capacity was used", 100*used)
	}
}

func TestANoisyHostIsNotTakenForOverload(t *testing.T) {
	m := newModel(300_000)
	m.run(13, time.Second)
	m.noise = rand.New(rand.NewPCG(1, 2))
	if used, _, _ := m.run(13, 20*time.Second); used < 0.129 {
		t.Errorf("of 39,000 commands a second, %.0f were saved", used*m.capacity)
	}
}

func TestTheWindowStaysOutOfTheWayOfAHighRate(t *testing.T) {
	m := newModel(900_000)
	m.run(150, 2*time.Second)
	m.freeAt = m.now + 25*ms
	if used, _, waits := m.run(150, 3*time.Second); used < 0.499 || waits > 0 {
		t.Errorf("of 450,000 commands a second %.0f were saved, and waited %d times", used*m.capacity, waits)
	}
}

// A starved host or a long way is slow however little it is given, so a smaller window only lowers the rate.
func TestABacklogOnASlowWayDrainsAtItsCapacity(t *testing.T) {
	for _, way := range []struct{ least, uneven time.Duration }{{40 * ms, 10 * ms}, {100 * ms, 500 * ms}, {300 * ms, 40 * ms}} {
		m, chance, saved := newModel(3000), rand.New(rand.NewPCG(0, 2)), 0
		m.run(1, time.Second)
		for m.freeAt = m.now + 2*time.Second; m.now < 90*time.Second; m.now += ms {
			if m.now%(200*ms) == 0 {
				m.extra = way.least + time.Duration(chance.Int64N(int64(way.uneven)))
			}
			for i := range m.lanes {
				m.lanes[i].saved = 0
				if m.step(&m.lanes[i], 20); m.now > 30*time.Second {
					saved += m.lanes[i].saved
				}
			}
		}
		late := m.lanes[0].latencies[len(m.lanes[0].latencies)-1]
		if used := float64(saved) / 60 / m.capacity; used < 0.7 || late > 3*(way.least+way.uneven) {
			t.Errorf("on %v with up to %v more, %.0f%% of the capacity was used, and the last command took %v", way.least, way.uneven, 100*used, late)
		}
	}
}
