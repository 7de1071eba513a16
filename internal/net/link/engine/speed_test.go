package engine

import (
	"testing"
	"time"
)

// These tests are in simulated time, so their figures are the same on any machine. Run them with -v to see the figures.

// voterRate is what each voter sends to each other at 40,000 commands/s of 1 KB.
const voterRate = 14e6

func wide(p path) path {
	p.trip, p.jitter = 22*ms, ms
	return p
}

// ready returns a link that has been quiet for a second.
func ready(t *testing.T, p path) (*world, *end) {
	t.Parallel()
	w := newWorld(t, 1, p, nil)
	w.run(time.Second)
	return w, w.ends[0]
}

// The delays include the path's jitter of 1 ms, and the first second.
func TestLossDelaysLittle(t *testing.T) {
	for name, c := range map[string]struct {
		path path
		rate int
		p99  time.Duration
		cost float64
	}{
		"no loss":                    {path{}, voterRate, 1100 * time.Microsecond, 1.3},
		"0.1%":                       {path{loss: 0.001}, voterRate, 1100 * time.Microsecond, 1.3},
		"1%":                         {path{loss: 0.01}, voterRate, 1500 * time.Microsecond, 1.35},
		"10%":                        {path{loss: 0.1}, voterRate, 3 * ms, 1.6},
		"0.1% in clumps":             {path{loss: 0.001, clump: 8}, voterRate, 3 * ms, 1.3},
		"1% in clumps":               {path{loss: 0.01, clump: 8}, voterRate, 8 * ms, 1.4},
		"10% in clumps":              {path{loss: 0.1, clump: 8}, voterRate, 15 * ms, 1.7},
		"1% of a trickle":            {path{loss: 0.01}, 300e3, 1500 * time.Microsecond, 2.3},
		"1% of large packets":        {path{loss: 0.01, mtu: 60000}, voterRate, 2 * ms, 1.35},
		"reordered and repeated":     {path{reorder: 0.02, repeat: 0.02}, voterRate, 2 * ms, 1.3},
		"1% on a capped link":        {path{loss: 0.01, rate: 1.6 * voterRate, queue: 20 * ms}, voterRate, 4 * ms, 1.35},
		"no room for parity":         {path{rate: 1.17 * voterRate, queue: 20 * ms}, voterRate, 20 * ms, 1.1},
		"300,000 commands/s":         {path{}, 105e6, 1100 * time.Microsecond, 1.06},
		"300,000 commands/s, 1%":     {path{loss: 0.01}, 105e6, 2 * ms, 1.2},
		"300,000 commands/s, 10%":    {path{loss: 0.1}, 105e6, 3 * ms, 1.4},
		"flows of different lengths": {path{loss: 0.001, slower: [Flows]time.Duration{1: 3 * ms, 4: 5 * ms}}, voterRate, 6 * ms, 1.3},
	} {
		t.Run(name, func(t *testing.T) {
			w, a := ready(t, wide(c.path))
			length := min(5*time.Second, time.Duration(200e6/c.rate+1)*time.Second)
			a.vote(c.rate, length)
			w.run(length + time.Second)
			t.Logf("p99 %v, slowest %v, %.2f times the bytes", a.delay(0.99), a.delay(1), a.cost())
			if a.delay(0.99) > c.p99 || a.cost() > c.cost {
				t.Errorf("want at most %v and %.2f", c.p99, c.cost)
			}
		})
	}
}

func TestAStalledFlowDelaysLessThanARoundTrip(t *testing.T) {
	w, a := ready(t, wide(path{}))
	a.vote(voterRate, Flows*time.Second)
	for flow := range Flows {
		w.run(100 * ms)
		a.out.stalled[flow], a.peer.out.stalled[flow] = true, true
		w.run(200 * ms)
		a.out.stalled[flow], a.peer.out.stalled[flow] = false, false
		w.run(700 * ms)
	}
	w.run(time.Second)
	t.Logf("slowest %v", a.delay(1))
	if s := a.Status(a.clock()); a.delay(1) > 12*ms || s.Lost == 0 || s.Slowdowns > 0 {
		t.Errorf("%+v", s)
	}
}

func TestTroubleAfterALongCleanSpellDelaysLittle(t *testing.T) {
	for name, begin := range map[string]func(*end){
		"1% in clumps":   func(a *end) { a.out.loss, a.out.clump = 0.01, 8 },
		"1%":             func(a *end) { a.out.loss = 0.01 },
		"a stalled flow": func(a *end) { a.out.stalled[3] = true },
	} {
		t.Run(name, func(t *testing.T) {
			w, a := ready(t, wide(path{}))
			a.vote(voterRate, 4*time.Second)
			w.run(3 * time.Second)
			if a.sender.cover.span() != quietSpan {
				t.Fatal("repairs still cover all that they may")
			}
			a.delays = nil
			begin(a)
			w.run(2 * time.Second)
			t.Logf("p99 %v, slowest %v", a.delay(0.99), a.delay(1))
			if s := a.Status(a.clock()); a.delay(0.99) > 8*ms || a.delay(1) > 14*ms || s.Lost == 0 {
				t.Errorf("%+v", s)
			}
		})
	}
}

func TestAnOutageCostsLittleMoreThanItsLength(t *testing.T) {
	for _, outage := range []time.Duration{20 * ms, 250 * ms} {
		t.Run(outage.String(), func(t *testing.T) {
			w, a := ready(t, wide(path{loss: 0.001}))
			a.vote(voterRate, 2*time.Second)
			w.run(500 * ms)
			a.out.cut, a.peer.out.cut = true, true
			w.run(outage)
			a.out.cut, a.peer.out.cut = false, false
			w.run(200 * ms)
			slowest := a.delay(float64(len(a.delays)-1) / float64(len(a.delays)+len(a.writes)))
			a.delays = nil
			w.run(2 * time.Second)
			t.Logf("slowest %v, and %v from 200 ms after", slowest, a.delay(1))
			if slowest > outage+80*ms || a.delay(1) > 5*ms {
				t.Error("that is too slow")
			}
		})
	}
}

func TestABurstAfterAQuietSpellGoesAtOnce(t *testing.T) {
	w, a := ready(t, wide(path{loss: 0.01}))
	w.run(time.Minute)
	a.write(2 << 20)
	a.vote(voterRate, 100*ms)
	w.run(time.Second)
	t.Logf("slowest %v", a.delay(1))
	if a.delay(1) > 20*ms {
		t.Error("that is too slow")
	}
}

func TestALongerRouteIsNotTakenForCongestion(t *testing.T) {
	w, a := ready(t, wide(path{loss: 0.01}))
	a.vote(voterRate, 5*time.Second)
	w.run(time.Second)
	a.out.trip, a.peer.out.trip = 60*ms, 60*ms
	w.run(5 * time.Second)
	t.Logf("p50 %v, slowest %v, %d slowdowns", a.delay(0.5), a.delay(1), a.counts.Slowdowns)
	if a.delay(0.5) > 5*ms || a.delay(1) > 200*ms {
		t.Error("that is too slow")
	}
}

// Headers take 4% of a link. The first second counts, when the sender starts at twenty times the link's rate.
func TestACappedLinkIsFilled(t *testing.T) {
	const rate = voterRate / 2
	for name, c := range map[string]struct {
		path path
		used float64
	}{
		"a queue of 200 ms": {path{queue: 200 * ms}, 0.94},
		"a queue of 20 ms":  {path{queue: 20 * ms}, 0.94},
		"a queue of 5 ms":   {path{queue: 5 * ms}, 0.92},
		"a queue of 2 ms":   {path{queue: 2 * ms}, 0.7},
		"a policer":         {path{queue: 10 * ms, policed: true}, 0.85},
		"1% loss":           {path{queue: 20 * ms, loss: 0.01}, 0.93},
		"1% in clumps":      {path{queue: 20 * ms, loss: 0.01, clump: 8}, 0.9},
		"10% loss":          {path{queue: 20 * ms, loss: 0.1}, 0.9},
	} {
		t.Run(name, func(t *testing.T) {
			c.path.rate = rate
			w, a := ready(t, wide(c.path))
			a.flood(rate/20, 10*time.Second)
			w.run(10 * time.Second)
			used := float64(a.peer.read) / 10 / rate
			t.Logf("%.1f%% used", 100*used)
			if used < c.used {
				t.Errorf("want %.0f%%", 100*c.used)
			}
		})
	}
}

func TestAWiderLinkIsSoonFilled(t *testing.T) {
	w, a := ready(t, wide(path{rate: 2e6, queue: 20 * ms}))
	a.flood(1<<20, 7*time.Second)
	w.run(3 * time.Second)
	a.out.rate = 40e6
	w.run(2 * time.Second)
	before := a.peer.read
	w.run(time.Second)
	if used := float64(a.peer.read-before) / a.out.rate; used < 0.9 {
		t.Errorf("%.0f%% is used", 100*used)
	}
}

func TestAFullLinkIsSharedWithTCP(t *testing.T) {
	const rate = voterRate / 2
	for name, c := range map[string]struct {
		path  path
		first bool // the rival fills the link before the link's first write
		share float64
	}{
		"a queue of 100 ms":   {path{queue: 100 * ms}, true, 0.25},
		"a queue of 20 ms":    {path{queue: 20 * ms}, false, 0.25},
		"20 ms, TCP is first": {path{queue: 20 * ms}, true, 0.25},
		"a queue of 5 ms":     {path{queue: 5 * ms}, false, 0.25},
		"a queue of 2 ms":     {path{queue: 2 * ms}, false, 0.05},
		"a policer":           {path{queue: 10 * ms, policed: true}, false, 0.05},
	} {
		t.Run(name, func(t *testing.T) {
			c.path.rate = rate
			w, a := ready(t, wide(c.path))
			var r *rival
			if c.first {
				r = newRival(a.out)
				w.run(2 * time.Second)
			}
			a.flood(rate/20, 21*time.Second)
			w.run(time.Second)
			if !c.first {
				r = newRival(a.out)
			}
			ours, theirs := a.peer.read, r.delivered
			w.run(20 * time.Second)
			link, tcp := float64(a.peer.read-ours)/20/rate, float64(r.delivered-theirs)/20/rate
			t.Logf("the link gets %.0f%%, and TCP %.0f%%", 100*link, 100*tcp)
			if min(link, tcp) < c.share {
				t.Errorf("want %.0f%% for each", 100*c.share)
			}
		})
	}
}

// Bursts that fit in the window never fill it, though they wait for its pace and go without parity.
func TestBurstsOutgrowALimitThatHasGone(t *testing.T) {
	w, a := ready(t, wide(path{rate: 4e6, queue: 20 * ms, loss: 0.01}))
	a.flood(1<<20, time.Second)
	w.run(1500 * ms)
	a.out.rate = 400e6
	var before Counts
	for i := range 200 {
		if i == 150 {
			before = a.counts
		}
		a.write(200 << 10)
		w.run(40 * ms)
	}
	if repairs, sent := a.counts.Repairs-before.Repairs, a.counts.Sent-before.Sent; repairs < sent/10 {
		t.Errorf("%d of the last %d packets were parity", repairs, sent)
	}
}
