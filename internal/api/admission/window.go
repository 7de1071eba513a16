package admission

import (
	"cmp"
	"time"
)

const (
	// The window rests at a size that takes a burst, or the backlog of a stall of restingStall, all at once.
	restingWindow = 4 << 20
	restingStall  = 60 * time.Millisecond
	minWindow     = 32 << 10
	maxWindow     = 12 << 20
	// spareWindow is added to what the measured rate calls for. Where the three lanes share a bottleneck,
	// it is what brings them to equal shares, as in TCP Vegas.
	spareWindow = 16 << 10

	// targetDelay is the queueing that a full lane on a quick way is held to. It keeps the farthest region under 50 ms.
	targetDelay = 12 * time.Millisecond
	// With room in the window, a lane counts as overloaded only once all its commands have been this late for so
	// long. The loss of a voter adds less, and the late commands of a stall come all at once.
	standingDelay = 30 * time.Millisecond
	standingFor   = 50 * time.Millisecond

	// While the links hold a lane back they keep their own queues short, and each lane's commands wait behind
	// the others' too. So its delay says nothing of the base, and the window only guards against a worse limit.
	narrowDelay  = 70 * time.Millisecond
	narrowMemory = 2 * time.Second

	// A full lane halves its window at each turn of the second, for two rounds, to see the latency without a queue.
	// All three do that together, since they may share the queue.
	// One that has only just filled is working off a stall, and would fall further behind.
	probeEvery  = time.Second
	probeRounds = 2
	probeAfter  = 200 * time.Millisecond
	// On a slow way probes are probeGap rounds apart. They would otherwise take up most of the time, and set the rate.
	probeGap           = 12
	longestProbePeriod = 8 * probeEvery
)

// window is how much a voter may have in its lane. It follows the delay of the commands, so it finds the limit
// whether that is a link, a disk or a processor, on this voter or another. It has no clock or lock.
//
// It is judged once a round, which ends with the answer to a command that was sent within it.
type window struct {
	limit int
	base  time.Duration // the latency without a queue

	share share

	lateSince time.Duration // zero unless every command since then was late
	easeAt    time.Duration // when a round last ended with room to spare
	narrowTo  time.Duration // until when the links count as the limit
	round     round
	recent    [3]round // before that one
	before    round    // the last before the cuts or the probe that are under way, or zero
	probe     probe
}

type round struct {
	start, end, least time.Duration
	total             float64 // of the latencies, weighted by cost
	saved             int
	full              bool
	steady            float64 // what is saved a second, over this round and a few before it
	rate              float64 // that, or this round's if it is better
}

func (r *round) add(now, latency time.Duration, cost int) {
	r.end, r.least = now, min(cmp.Or(r.least, latency), latency)
	r.saved, r.total = r.saved+cost, r.total+float64(cost)*float64(latency)
}

func (r round) mean() time.Duration { return time.Duration(r.total / float64(r.saved)) }

// sustaining is the window that keeps up the round's rate at some latency.
func (r round) sustaining(latency time.Duration) int {
	return int(r.rate * latency.Seconds())
}

type probe struct {
	rounds int   // that are left
	seen   round // the commands that were sent since it began
}

func newWindow() window { return window{limit: restingWindow} }

// observe learns from saved commands. full says whether others were waiting for room.
// The times count from a multiple of longestProbePeriod by the wall clock.
func (w *window) observe(sent, now time.Duration, cost int, full bool) {
	latency, r := max(now-sent, 1), &w.round
	w.base = cmp.Or(w.base, latency)
	if w.probe.rounds > 0 && sent >= w.probe.seen.start {
		w.probe.seen.add(now, latency, cost)
	}
	switch {
	case latency < w.base+standingDelay:
		w.lateSince = 0
	case w.lateSince == 0:
		w.lateSince = now
	}
	r.add(now, latency, cost)
	r.full = r.full || full
	if sent >= r.start {
		w.measure()
		w.judge(*r)
		w.limit, w.round = min(max(w.limit, minWindow), maxWindow), round{start: now}
	}
}

// measure gives the round that has ended its rate. A single round may hold a stall, or just one answer, so it counts
// only if it is better than the last few together.
func (w *window) measure() {
	r := &w.round
	length := func(r round) float64 { return min(r.end-r.start, 2*r.mean()).Seconds() }
	saved, seconds := r.saved, length(*r)
	for _, earlier := range w.recent {
		if earlier.saved > 0 {
			saved, seconds = saved+earlier.saved, seconds+length(earlier)
		}
	}
	r.steady = float64(saved) / seconds
	r.rate = max(float64(r.saved)/max(length(*r), r.least.Seconds()), r.steady)
	copy(w.recent[1:], w.recent[:])
	w.recent[0] = *r
}

func (w *window) judge(r round) {
	// The base is a mean, and cuts go by a round's least latency. So a noisy host, whose quickest commands say little
	// about the rest, is not taken for a queue.
	if mean := r.mean(); mean < w.base {
		w.base -= (w.base - mean) / 2
	} else if !r.full && w.lateSince == 0 {
		w.base += min(mean-w.base, targetDelay) / 32
	}
	aim := w.aim()
	standing := w.lateSince != 0 && r.end-w.lateSince > standingFor
	switch {
	case w.probe.rounds > 0:
		w.probe.rounds--
		if w.probe.rounds == 0 {
			w.base, w.lateSince = w.probe.seen.mean(), 0
			w.limit, w.before = w.before.sustaining(w.aim())+spareWindow, round{}
		}
	case !r.full && !standing:
		w.rest(r)
	case r.end < w.narrowTo:
		w.limit, w.before = max(int(r.steady*(w.base+narrowDelay).Seconds())+spareWindow, w.limit*7/8), round{}
	case r.end/w.probePeriod() != r.start/w.probePeriod() && r.end-w.easeAt > probeAfter:
		w.limit, w.before, w.probe = r.sustaining(min(aim, r.least))/2, cmp.Or(w.before, r), probe{probeRounds, round{start: r.end}}
	case r.least <= aim:
		w.limit, w.before = max(w.limit, r.sustaining(aim)+spareWindow), round{}
	default:
		w.shrink(r, aim)
	}
}

// probePeriod is a power of two of seconds, so that lanes which differ in it still meet.
func (w *window) probePeriod() time.Duration {
	period := probeEvery
	for period < min(probeGap*w.base, longestProbePeriod) {
		period *= 2
	}
	return period
}

// aim is the latency that a full lane is held to. Each lane knows its base only roughly, so by delay alone one of
// them would starve the others. One that gets less than its third of the log therefore puts up with more.
// So does one on a slow way: there noise would cause a cut in most rounds, and a round could win back only a few percent.
func (w *window) aim() time.Duration {
	return w.base + max(time.Duration(float64(targetDelay)*min(max(w.share.fairness(), 0.75), 3)), w.base/3)
}

// rest lets the window of a lane that has room drift to its resting size, and keeps it well above the lane's use.
func (w *window) rest(r round) {
	needed := r.sustaining(w.base + restingStall)
	w.limit += (max(restingWindow, needed) - w.limit) / 32
	if needed > restingWindow {
		w.limit = max(w.limit, (w.limit+needed)/2)
	}
	w.before, w.easeAt = round{}, r.end
}

// heldByLinks notes that the lane has had to wait for its links.
func (w *window) heldByLinks(now time.Duration) { w.narrowTo = now + narrowMemory }

// shrink aims at the round's rate with less delay. Once cuts have halved the window, what delay is left is
// not this lane's doing, and starving the lane would not end it. If that is much, the way has got longer.
func (w *window) shrink(r round, aim time.Duration) {
	w.limit, w.before = min(w.limit, r.sustaining(aim)+spareWindow), cmp.Or(w.before, r)
	half := max(w.before.sustaining(w.before.least)/2, minWindow)
	switch {
	case w.limit > half:
	case r.least > w.base+standingDelay:
		w.probe = probe{probeRounds, round{start: r.end}}
	default:
		w.limit = half
	}
}

// pace is how much of what waits may enter the lane in some time. Commands that enter together are answered
// together, and would go round as one lump that queues behind itself while the bottleneck stands idle.
func (w *window) pace(elapsed time.Duration) int {
	return scale(w.limit, elapsed, max(w.base, elapsed))
}

func scale(n int, by, over time.Duration) int {
	return int(float64(n) * float64(by) / float64(max(over, 1)))
}
