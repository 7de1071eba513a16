package window

import (
	"time"

	"tally/verify"
)

const (
	// kept is the part of the open window's rate that a closed one must save.
	kept = 0.95
	// keptWhenSwamped is the part that is worth a delay of twice swamping. Rates are rough then, and noise would widen the window without end.
	keptWhenSwamped = 0.75
	// longDrain is how long a backlog is left to drain at any delay.
	longDrain = 10 * time.Second

	// While the links hold a lane back they keep their own queues short, and each lane's commands wait behind
	// the others' too. So the window only guards against a worse limit.
	narrowQueue  = 70 * time.Millisecond
	narrowMemory = 2 * time.Second
)

// closed is the state of a window that holds commands back. It is zero while the window is open.
type closed struct {
	able      rates         // what is saved when the window is not in the way
	ableAt    time.Duration // the latency at which that was measured
	extra     time.Duration // the delay that it takes, beyond the allowance, to keep that up
	surplus   float64       // by what part the last spells have exceeded that rate
	costly    bool          // extra has once been too little, so it now falls slowly
	doubledAt rates         // those of the last spell, if the open window was then too small
}

func (w *Window) isOpen() bool { return w.closed.able.lane == 0 }

// HeldByLinks notes that the lane has had to wait for its links.
func (w *Window) HeldByLinks(now time.Duration) { w.narrowTo = now + narrowMemory }

func (w *Window) held(r *round) bool { return w.narrowTo-narrowMemory >= r.start }

// allowance is the least queue that a closed window allows for. It grows with the way, so that a lane which meets
// no queue gains at least a quarter in each round.
func (w *Window) allowance() time.Duration { return max(queue, w.base/4) }

// aim is the latency that a closed window holds its lane to.
func (w *Window) aim() time.Duration { return w.base + w.allowance() + w.closed.extra }

func (w *Window) close(r *round, able rates) {
	w.closed = closed{able: able, ableAt: r.mean(), extra: stall}
	w.fullAt = r.end + r.least // The round under way came through the open window, so its room says nothing of the closed one.
	w.limit = w.calledFor(w.closed.able, r.end)
	w.judgeDemand(r)
}

func (w *Window) stayClosed(r *round) {
	s := &w.strain
	w.base = min(w.base, r.mean())
	w.openFor(r)
	if r.full() && !w.held(r) && max(r.mean(), w.last.mean()) < w.base+w.allowance()/4 {
		w.limit += w.limit / 2 // the bottleneck has gone
	}
	w.limit = max(w.limit, w.calledFor(r.work().rates(), r.end))
	if !s.note(r, 2) || !r.full() { // a new limit shows in the rate only a round later
		return
	}
	w.judgeDemand(r)
	if w.needsMore(r) {
		w.limit = max(w.limit, w.calledFor(w.closed.able, r.end))
	} else if w.atLimit(r) && (s.standing() || !w.closed.costly) {
		w.limit = w.calledFor(s.saved, r.end)
	}
}

// judgeDemand looks for an overload in each spell, from the one that closes the window. It does not wait for
// the window to find its size, since clients pile up the whole excess until their credit is cut.
func (w *Window) judgeDemand(r *round) {
	s := &w.strain
	grows := s.demand*s.saved.lane > excess*max(w.closed.able.lane, s.saved.lane)
	lasts := s.standing() && r.end-s.since > lasting
	// A backlog that an open window would hold is a burst, however slowly a starved host works it off.
	if w.atLimit(r) && r.inHand > Resting && (grows || lasts) {
		w.overloaded = true
	}
}

// needsMore judges a full spell by its rate, and sets the extra delay.
// It reports whether the window was in the way.
func (w *Window) needsMore(r *round) bool {
	c, saved := &w.closed, w.strain.saved
	short, doubledAt := w.shortfall(), c.doubledAt
	// A host that pauses saves more in one spell and less in the next. Neither says anything of the window.
	if short < 1.25 {
		short -= c.surplus
	}
	c.surplus = min(max(1-short, 0), 0.25)
	widest := w.limit >= w.opened && short > 1/kept
	inVain := saved.lane < 1.1*doubledAt.lane || saved.log < 1.03*doubledAt.log
	worthDoubling := w.limit < w.most && saved.log <= 0.75*c.able.log
	switch c.doubledAt = (rates{}); {
	case inVain, widest && !worthDoubling, w.held(r) && r.cost < w.limit*3/4: // so the window is not what sets the rate
		*c = closed{able: saved, ableAt: r.mean(), extra: c.extra / 2}
	case short < 1/keptWhenSwamped && w.aim() > w.base+2*swamping:
		c.extra -= c.extra / 8
	case widest: // the way may have got longer than even the open window allows for
		w.opened, c.doubledAt = min(2*w.opened, w.most), saved
		w.limit, c.extra = w.opened, max(c.extra, r.mean()-w.base)
		return true
	case kept*saved.log > c.able.log && saved.log < excess*w.usual:
		// The open window's rate was that of a slow spell, and to keep it would prolong the spell. Far above the usual rate,
		// a gain is more often a pausing host's luck.
		c.able, c.ableAt, c.extra = saved, r.mean(), c.extra+w.aim()
		return true
	case short < 1.02:
		gaining := saved.log > 1.02*c.able.log
		c.able.lane += (saved.lane - c.able.lane) / 8
		c.able.log += max(saved.log-c.able.log, 0) / 8
		if !c.costly {
			c.extra /= 2
		} else if (w.strain.standing() || r.end-w.strain.since > longDrain) && !gaining { // a rate that rises is left to do so
			c.extra -= c.extra / 8
		}
	case short < 1.15 && r.least > c.ableAt: // so that measurement was a lucky one
		c.able = rates{(c.able.lane + saved.lane) / 2, (c.able.log + saved.log) / 2}
		c.ableAt = r.mean() * 5 / 4
	case short > 1/kept:
		c.extra += time.Duration(float64(w.aim()) * min(2*(short-1), 1))
		c.costly = c.costly || saved.log < kept*c.able.log
		return true
	}
	return false
}

// shortfall is how many times its last spell's rate the lane should have. It has lost nothing if the other lanes
// have gained that, unless their queue leaves it under two thirds of an equal share.
func (w *Window) shortfall() float64 {
	able, saved := w.closed.able, w.strain.saved
	return max(min(able.log/saved.log, max(able.lane, able.log/verify.Seats)/saved.lane), saved.log/verify.Seats*2/3/saved.lane)
}

// calledFor is the closed window for some rates. A lane with less than its third of the log queues as many bytes as one
// that has it. Where the lanes share a bottleneck, that brings them to equal shares, as in TCP Vegas.
func (w *Window) calledFor(at rates, now time.Duration) int {
	delay := w.aim() - w.base
	if now < w.narrowTo {
		delay = max(delay, narrowQueue)
	}
	return holding(at.lane, w.base) + holding(max(at.lane, at.log/verify.Seats), delay)
}
