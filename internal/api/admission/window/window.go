// Package window decides how much a voter may have in its lane, and whether it is overloaded. It has no clock or lock.
//
// It sees only the lane's own answers, so it finds the limit whether that is a link, a disk or a processor, on this voter
// or another. Delay proves no overload: a pause, a slow sync and a longer way cause it too, and then a smaller window
// only saves less. So two rules hold throughout:
//
//   - The window is open until commands keep coming faster than they are saved (strain.go), or all are very late.
//   - Once closed, it shortens the lane's queue only as far as the log keeps the rate that it had while open (closed.go).
package window

import (
	"cmp"
	"time"
)

const (
	// Resting is the least that an open window holds. It takes a burst all at once.
	Resting = 4 << 20
	least   = 32 << 10
	// small is a backlog that is never worth holding back, however late.
	small = 256 << 10

	// An open window holds twice what the lane needs, and the backlog of a stall of this length.
	stall = 60 * time.Millisecond
	// clientTrip is the time in which a far client answers a receipt with its next command.
	clientTrip = 60 * time.Millisecond
	// queue is the least delay that a closed window allows for. It keeps the farthest region under 50 ms.
	queue = 10 * time.Millisecond
	// A command is late if it took this much more than one and a half times the base. The loss of a voter adds less.
	late = 30 * time.Millisecond
	// swamping is more delay than a change of route adds.
	swamping = 300 * time.Millisecond
	// Answers that come within this time are of one block.
	together = 500 * time.Microsecond
)

// Window is one lane's. Its times are above zero.
type Window struct {
	limit, most int
	opened      int           // the limit while it is open
	base        time.Duration // the mean latency without a queue
	usual       float64       // the log's rate in about the last second that had no strain
	overloaded  bool

	round, last round
	endedAt     time.Duration // when the round met its end, or zero
	strain      strain
	closed      closed

	fullAt   time.Duration // when a round last was
	narrowTo time.Duration // until when the links count as the limit
}

// New returns a window that never exceeds most.
func New(most int) Window { return Window{limit: Resting, opened: Resting, most: most} }

// Limit is the cost that the lane may hold.
func (w *Window) Limit() int { return w.limit }

// Overloaded reports that commands keep coming faster than they are saved, while those in the lane meet a queue.
func (w *Window) Overloaded() bool { return w.overloaded }

// Credit is the cost that all of the lane's clients together should have unanswered. In an overload one window is
// in the lane, and the rest covers the trip to far clients, so that the lane never runs dry. A slow lane makes that trip no longer.
func (w *Window) Credit() int {
	if w.overloaded {
		return w.limit + min(w.limit, holding(w.closed.able.lane, clientTrip))
	}
	return 3 * w.opened
}

// Pace is how much of what waits may enter the lane in some time. Commands that enter together are answered
// together, and would go round as one lump that queues behind itself while the bottleneck stands idle.
func (w *Window) Pace(elapsed time.Duration) int {
	over := w.base
	if w.isOpen() {
		over += stall / 4 // It holds a stall besides, and this is still over twice the lane's rate.
	}
	return int(float64(w.limit) * float64(elapsed) / float64(max(over, elapsed, 1)))
}

// Idle opens the window if the lane has had room for a while. Call it while the lane is empty, since no answer comes then.
func (w *Window) Idle(now time.Duration) {
	if !w.isOpen() && now-w.fullAt > max(spell, 2*w.base) {
		w.closed, w.strain, w.overloaded, w.limit = closed{}, strain{}, false, w.opened
	}
}

// Observe learns from an answer.
func (w *Window) Observe(a Answer) {
	if w.endedAt != 0 && a.Now-w.endedAt > together {
		w.judge()
	}
	w.round.add(a)
	// A queue that grows makes each round longer than the last, so a long one ends early.
	if w.endedAt == 0 && (a.Sent >= w.round.start || a.Now-w.round.first >= max(spell, 2*w.aim())) {
		w.endedAt = a.Now
	}
}

func (w *Window) judge() {
	r := w.round
	w.round, w.endedAt, w.base = r.next(), 0, cmp.Or(w.base, r.mean())
	if r.full() {
		w.fullAt = r.end
	}
	if w.isOpen() {
		w.stayOpen(&r)
	} else {
		w.stayClosed(&r)
	}
	w.Idle(r.end)
	w.last, w.limit = r, min(max(w.limit, least), w.opened)
}

func (w *Window) stayOpen(r *round) {
	s, latency := &w.strain, r.least
	if s.since == 0 {
		latency = r.last // it begins within a round
	} else if s.since == w.last.end && longerWay(&w.last, r) && !w.swamped(r) {
		w.base = max(w.base, r.least)
	}
	switch {
	case latency <= w.base*3/2+late && !w.atLimit(r):
		*s = strain{}
		w.usual = (w.usual + r.work().log) / (time.Second + r.end - r.start).Seconds()
	case !s.note(r, 1):
	case w.swamped(r) && r.cost+r.inHand > small:
		// Its answers come in lumps, so only the time that a whole window takes shows its rate.
		if s.whole.took >= r.mean() {
			w.close(r, s.whole.rates())
			return
		}
	case r.inHand > small && (s.growing > 1 || s.standing() && r.full()):
		w.close(r, s.saved)
		return
	case s.standing() && s.demand < 1.05: // the lane keeps up, so this is what it takes now
		w.base += (r.mean() - w.base) / 4
	}
	if mean := r.mean(); mean < w.base {
		w.base -= (w.base - mean) / 2
	} else if s.since == 0 {
		w.base += min(mean-w.base, w.base) / 32
	}
	w.opened -= w.opened / 32
	w.openFor(r)
	w.limit = w.opened
}

// openFor keeps the open window out of the way of a round's rate. So a full round that meets no queue doubles it.
func (w *Window) openFor(r *round) {
	w.opened = min(max(holding(r.work().rates().lane, 2*w.base+stall), w.opened, Resting), w.most)
}

// longerWay reports that twice as much in the lane has made its commands neither slower, as a queue would, nor any of them quicker, as
// they are after a pause, or in a disk's next block.
func longerWay(before, r *round) bool {
	return r.ahead > 2*before.ahead && max(r.last-before.last, before.last-r.least) < before.last/10
}

// swamped reports a round whose quickest command took longer than a change of route explains. The window then closes on trial,
// even if its backlog is draining, since light callers wait behind all that the lane holds.
func (w *Window) swamped(r *round) bool { return r.least > w.base+swamping }

// atLimit reports a full round that the links held back, or whose commands all met a queue. A pause delays only some.
func (w *Window) atLimit(r *round) bool {
	return r.full() && (w.held(r) || r.least > w.base+w.allowance()/4)
}

// holding is the window that keeps up a rate at some latency.
func holding(rate float64, latency time.Duration) int { return int(rate * latency.Seconds()) }
