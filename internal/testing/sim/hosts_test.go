package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tally/verify"
)

// hosts is a model of what clients wait for voters whose hosts withhold processors. Each region sends a command every 2 ms.
type hosts struct {
	*bench
	withheld [verify.Seats]float64 // the share of the time, 5 to 30 ms at once
	threads  bool                  // a voter's threads stop one by one, as on a virtual machine, and seldom all together
	sync     [verify.Seats]time.Duration
	call     [verify.Seats]time.Duration // to the notary and back
	ticket   time.Duration               // likewise, with no sync there

	stopped  [verify.Seats][stages]time.Duration // until when
	intake   [verify.Seats][]verify.Entry
	answered [verify.Seats]uint64
	commands map[verify.ID]*timed
}

// The threads of a voter, beside those of its links.
const (
	reading = iota
	syncing
	calling
	replying
	stages
)

type timed struct {
	region     int
	sent, took time.Duration
	from       [verify.Seats]bool // the voters that send its receipt
}

const hostStep, usualCall = ms / 4, 2 * ms

func newHosts(t testing.TB, threads bool, withheld ...float64) *hosts {
	t.Helper()
	h := &hosts{
		bench:  newPacedBench(t, time.Hour, 12*ms, 22*ms, 28*ms, (*world).foundNotaries),
		ticket: ms, threads: threads, withheld: [verify.Seats]float64(withheld), commands: map[verify.ID]*timed{},
	}
	for seat, m := range h.machines {
		h.sync[seat], h.call[seat], m.notary.latency = ms, usualCall, ms/4
		h.starve(seat)
		h.send(seat)
		h.serve(seat)
	}
	return h
}

func (h *hosts) starve(seat int) {
	m, together := h.machines[seat], 1.0
	if h.threads {
		together = 0.25 // whichever thread holds the core's lock
		for stage := range stages {
			h.takeTurns(seat, 0.75, func(until time.Duration) { h.stopped[seat][stage] = until })
		}
		for _, peer := range []int{(seat + 1) % verify.Seats, (seat + 2) % verify.Seats} {
			h.takeTurns(seat, 0.75, func(until time.Duration) { h.holdLink(peer, seat, until) })
			h.takeTurns(seat, 0.25, func(until time.Duration) { h.holdLink(seat, peer, until+h.net.delay[seat][peer]) })
		}
	}
	h.takeTurns(seat, together, func(until time.Duration) { m.pausedUntil = until })
}

func (h *hosts) holdLink(from, to int, until time.Duration) {
	link := &h.net.streams[from][to]
	link.busy[link.current] = max(link.busy[link.current], until)
}

// takeTurns stops something for a part of the time that its host withholds.
func (h *hosts) takeTurns(seat int, part float64, stop func(until time.Duration)) {
	length := 5*ms + h.upTo(25*ms)
	if h.rand.Float64() < part*h.withheld[seat] {
		stop(h.now + length)
	}
	h.after(length+hostStep, func() { h.takeTurns(seat, part, stop) })
}

// send chooses voters as package client does.
func (h *hosts) send(region int) {
	var random [10]byte
	h.fill(random[:])
	entry, k, to := verify.Entry{ID: verify.NewID(h.trueTime(), random), Kind: verify.KindOpaque}, &timed{region: region, sent: h.now, took: time.Hour}, region
	k.from[region] = true
	if m := h.machines[region]; m.core.Faltering() {
		to, k.from = m.core.Leader(), [...]bool{true, true, true}
	}
	h.commands[entry.ID] = k
	h.after(h.net.delay[region][to], func() { h.intake[to] = append(h.intake[to], entry) })
	h.after(ms+h.upTo(2*ms), func() { h.send(region) })
}

// serve does what a voter does around its core.
func (h *hosts) serve(seat int) {
	m, left := h.machines[seat], func(stage int) time.Duration { return max(h.stopped[seat][stage]-h.now, 0) }
	m.leastSync, m.notary.least, m.notary.sync = h.sync[seat]+left(syncing), (h.call[seat]+left(calling))/2, usualCall-h.ticket
	if from, _ := m.core.BatchDue(); m.running() && left(reading) == 0 && len(h.intake[seat]) > 0 && h.now >= from && m.core.Accepting() == nil {
		h.submit(m, h.intake[seat]...)
		h.intake[seat] = nil
	}
	for ; m.running() && left(replying) == 0 && h.answered[seat] < last(m.blocks).Size; h.answered[seat]++ {
		if k := h.commands[h.truth.log[h.answered[seat]].ID(0)]; k != nil && k.from[seat] {
			k.took = min(k.took, h.now+h.net.delay[seat][k.region]-k.sent)
		}
	}
	h.after(hostStep, func() { h.serve(seat) })
}

// waits is what the clients saw over some time.
type waits struct {
	p50, p99 time.Duration
	regions  [verify.Seats]time.Duration // p99
	terms    int
}

func (h *hosts) watch(d time.Duration) (w waits) {
	h.t.Helper()
	from, term := h.now, h.report(c).Term
	h.measure(d + 300*ms)
	var took [verify.Seats][]time.Duration
	for _, k := range h.commands {
		if k.sent >= from && k.sent < from+d {
			took[k.region] = append(took[k.region], k.took)
		}
	}
	percentile := func(of []time.Duration, p int) time.Duration {
		slices.Sort(of)
		return of[len(of)*p/100]
	}
	for region := range took {
		w.regions[region] = percentile(took[region], 99)
	}
	all := slices.Concat(took[:]...)
	w.p50, w.p99, w.terms = percentile(all, 50), percentile(all, 99), int(h.report(c).Term-term)
	h.t.Logf("%+v", w)
	return w
}

// BenchmarkBusyHosts reports simulated milliseconds, which are the same on any machine.
func BenchmarkBusyHosts(bm *testing.B) {
	moving := func(h *hosts) {
		for i := range 3 {
			h.after(time.Duration(i+1)*8*time.Second, func() { h.withheld = [...]float64{h.withheld[c], h.withheld[a], h.withheld[b]} })
		}
	}
	whileLeading := func(h *hosts) {
		h.every(50*ms, func() bool {
			h.withheld[a] = .35 * float64(count(h.report(a).Leader == a))
			return true
		})
	}
	for _, s := range []struct {
		name     string
		threads  bool
		withheld []float64
		set      func(*hosts)
	}{
		{"calm", false, []float64{0, 0, 0}, nil},
		{"slow-disk", false, []float64{0, 0, 0}, func(h *hosts) { h.sync[a] = 30 * ms }},
		{"slow-notary", false, []float64{0, 0, 0}, func(h *hosts) { h.call[a] = 30 * ms }},
		{"process-35-0-0", false, []float64{.35, 0, 0}, nil},
		{"process-35-5-5", false, []float64{.35, .05, .05}, nil},
		{"process-20-20-20", false, []float64{.2, .2, .2}, nil},
		{"threads-35-0-0", true, []float64{.35, 0, 0}, nil},
		{"threads-35-5-5", true, []float64{.35, .05, .05}, nil},
		{"threads-20-5-5", true, []float64{.2, .05, .05}, nil},
		{"threads-12-0-0", true, []float64{.12, 0, 0}, nil},
		{"threads-0-0-12", true, []float64{0, 0, .12}, nil},
		{"threads-0-0-35", true, []float64{0, 0, .35}, nil},
		{"threads-5-35-5", true, []float64{.05, .35, .05}, nil},
		{"threads-5-5-35", true, []float64{.05, .05, .35}, nil},
		{"threads-30-20-5", true, []float64{.3, .2, .05}, nil},
		{"threads-5-5-5", true, []float64{.05, .05, .05}, nil},
		{"threads-20-20-20", true, []float64{.2, .2, .2}, nil},
		{"threads-moving", true, []float64{.35, .05, .05}, moving},
		{"threads-while-leading", true, []float64{0, 0, 0}, whileLeading},
	} {
		bm.Run(s.name, func(bm *testing.B) {
			var w waits
			for bm.Loop() {
				h := newHosts(bm, s.threads, s.withheld...)
				if s.set != nil {
					s.set(h)
				}
				h.measure(3 * time.Second)
				w = h.watch(24 * time.Second)
			}
			for unit, d := range map[string]time.Duration{"p50": w.p50, "p99": w.p99, "p99-a": w.regions[a], "p99-b": w.regions[b], "p99-c": w.regions[c]} {
				bm.ReportMetric(d.Seconds()*1000, unit)
			}
			bm.ReportMetric(float64(w.terms), "terms")
		})
	}
}

func TestAStarvedVoterCostsNoMoreThanADeadOne(t *testing.T) {
	t.Parallel()
	for name, withheld := range map[string][]float64{"the leader": {.35, 0, 0}, "the near follower": {0, .35, 0}, "the far follower": {0, 0, .35}} {
		for _, ticket := range []time.Duration{0, ms} {
			t.Run(fmt.Sprint(name, ", with tickets of ", ticket), func(t *testing.T) {
				t.Parallel()
				h := newHosts(t, true, withheld...)
				h.ticket = ticket
				h.measure(4 * time.Second)
				// The way round the triangle takes 31 ms, a cut 1, a sync and a call of the notary 4, and one in front of them 1.
				if w := h.watch(4 * time.Second); slices.Max(w.regions[:]) > 37*ms+ticket || w.terms > 0 {
					t.Errorf("the regions' p99 are %v, with %d changes of term", w.regions, w.terms)
				}
			})
		}
	}
}

func TestAStarvedVotersOwnCommandsHoldUpNoOthers(t *testing.T) {
	t.Parallel()
	h := newHosts(t, true, 0, 0, .35)
	h.pace = 2 * ms
	h.feed(h.machines[c]) // as callers do that take no detour
	h.measure(4 * time.Second)
	if w := h.watch(3 * time.Second); max(w.regions[a], w.regions[b]) > 19*ms {
		t.Errorf("the regions' p99 are %v", w.regions)
	}
}

func TestAVoterThatHasJustStartedDoesNotPassForTheSteadiest(t *testing.T) {
	t.Parallel()
	h := newHosts(t, true, .35, .35, .35)
	h.measure(5 * time.Second)
	h.machines[b].crash()
	h.machines[b].start()
	for range 50 {
		if h.runUntil(h.now+100*ms, nil); h.report(a).Falters || h.report(c).Falters {
			t.Fatalf("at %v a voter falters, with delays of %v, %v and %v", h.now, h.report(a).Delay, h.report(b).Delay, h.report(c).Delay)
		}
	}
}

func TestTheWorkOfCatchingUpIsNoFaltering(t *testing.T) {
	t.Parallel()
	h := newHosts(t, false, 0, 0, 0)
	h.machines[a].pausedUntil = h.now + time.Hour
	h.measure(1500 * ms)
	h.machines[a].crash()
	h.machines[a].start()
	h.noFeed, h.withheld[a] = true, .5
	h.every(5*ms, func() bool { // It gets the log more slowly than that grows, and syncs after each block.
		m, blocks := h.machines[a], h.machines[b].blocks
		if next := slices.IndexFunc(blocks, func(e ending) bool { return m.running() && e.After(last(m.blocks).Tail) }); next >= 0 {
			m.adopt(blocks[next])
		}
		return h.noFeed
	})
	h.measure(2 * time.Second)
	h.noFeed, h.withheld[a] = false, 0
	if h.measure(2 * time.Second); h.report(c).Leader != a {
		t.Errorf("seat %d leads, and the delay is %v", h.report(c).Leader, h.report(a).Delay)
	}
}

// A lane waits for the links to the peers that are receiving, and a starved peer's link looks narrow.
func TestALaneIsNotPacedByAPeerThatFaltersWhileTheOtherWillDo(t *testing.T) {
	t.Parallel()
	h := newHosts(t, false, 0, 0, 0.35)
	h.measure(6 * time.Second)
	for range 20 {
		if h.measure(25 * ms); h.machines[a].core.Receiving() != [...]bool{b: true, c: false} {
			t.Fatalf("the lane waits for %v", h.machines[a].core.Receiving())
		}
	}
	h.machines[b].pausedUntil = h.now + time.Hour
	if h.measure(time.Second); !h.machines[a].core.Receiving()[c] {
		t.Error("the lane waits for no link, though only that peer is left")
	}
}
