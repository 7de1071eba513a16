package relay

import (
	"slices"
	"time"
)

const (
	// patience is how much later than usual the log may arrive. An idle cluster certifies
	// more often than that, and it leaves time to find another parent within a second.
	patience = 350 * time.Millisecond
	// unease is when a node warns its children, so that they know before their own patience ends.
	unease = 250 * time.Millisecond
	// A node that has made up gainStep within gainWindow is catching up, however late it is.
	gainStep   = 40 * time.Millisecond
	gainWindow = 300 * time.Millisecond
	// stuckTime without a gain is too long for a node that is late, even if it gets no later.
	stuckTime = 700 * time.Millisecond
	// strain is the lateness at which a child tells its parent that it is not getting enough.
	strain = 150 * time.Millisecond
	// usefulLead is for how long a node must have held more than another to count as ahead of it.
	usefulLead = 150 * time.Millisecond
	// driftDivisor forgives the 500 parts per million by which NTP lets two clocks part.
	driftDivisor = 2000
)

// Position is how far a node has verified the log.
type Position struct {
	Size uint64
	Time int64 // log time, in Unix milliseconds
}

func (p Position) after(q Position) bool { return p.Size > q.Size || p.Time > q.Time }

// lead is how far p is ahead of q in log time.
func (p Position) lead(q Position) time.Duration {
	const limit = int64(1000 * time.Hour / time.Millisecond) // so that a peer's claim cannot overflow
	return time.Duration(max(-limit, min(limit, p.Time-q.Time))) * time.Millisecond
}

// watch measures how late the log arrives, compared with the best that this node has seen.
// It compares only intervals, so the local clock need not agree with the voters'.
type watch struct {
	at        Position
	arrivedAt time.Duration
	lateness  time.Duration // when at arrived
	forgiven  time.Duration // lateness that was found to be the voters', and is not made up yet
	worst     time.Duration // the highest lateness since the last gain
	best      time.Duration // the lowest, since the last outage or move
	gainedAt  time.Duration
	busyAt    time.Duration
	resumedAt time.Duration // when the last outage ended

	recent []sighting // oldest first; only the first is older than usefulLead
	// While the log is late, this is when the node will want a voter's word for it. Otherwise it is zero.
	doubtAt time.Duration
	excused bool // other relays are as late
}

type sighting struct {
	Position
	at time.Duration
}

func (w *watch) start(now time.Duration, at Position) {
	*w = watch{at: at, arrivedAt: now, gainedAt: now, busyAt: now - gainWindow, resumedAt: now - gainWindow}
	w.recent = []sighting{{at, now - usefulLead}}
}

func (w *watch) progress(now time.Duration, at Position) {
	waited, advance := now-w.arrivedAt, at.lead(w.at)
	// Log time stands still after a voter's clock is set back. That is no relay's fault.
	if advance > 0 {
		w.lateness += waited - waited/driftDivisor - advance
		w.lateness, w.forgiven = max(0, w.lateness), max(0, w.forgiven+min(0, w.lateness))
	}
	w.at, w.arrivedAt = at, now
	w.worst, w.best = max(w.worst, w.lateness), min(w.best, w.lateness)
	if waited > patience {
		w.resumedAt = now
	}
	if waited > 2*patience {
		w.best = w.lateness
	}
	// The first block after an outage gives the parent a chance to show that it is gaining.
	if w.lateness < w.worst-gainStep || waited > 2*patience {
		w.worst, w.gainedAt = w.lateness, now
	}
	if w.lateness < strain {
		w.doubtAt, w.excused = 0, false
	}
	w.recent = append(w.recent, sighting{at, now})
	for w.recent[1].at <= now-usefulLead {
		w.recent = w.recent[1:]
	}
}

// ahead says that this node has held more than p for usefulLead. The difference in log time would not
// do: it leaps when slow voters certify again, and every node then seems far ahead of the next.
func (w *watch) ahead(now time.Duration, p Position) bool {
	return slices.ContainsFunc(w.recent, func(s sighting) bool {
		return s.at <= now-usefulLead && s.after(p)
	})
}

func (w *watch) behind(now time.Duration) time.Duration { return w.lateness + now - w.arrivedAt }

// slip is how much later the log is than at its best since the last outage or move.
func (w *watch) slip(now time.Duration) time.Duration { return w.behind(now) - w.best }

// forgive takes the present lateness as the new normal.
func (w *watch) forgive(now time.Duration) {
	w.forgiven += w.lateness
	w.lateness, w.worst, w.best, w.gainedAt = 0, 0, 0, now
	w.doubtAt, w.excused = 0, false
}

// excuse takes the present lateness as normal until doubtAt.
func (w *watch) excuse(now time.Duration) {
	if now < w.doubtAt {
		w.best, w.excused = w.lateness, true
	}
}

func (w *watch) arriving(now time.Duration) bool { return now-w.arrivedAt <= patience }

func (w *watch) gaining(now time.Duration) bool { return now-w.gainedAt < gainWindow }

func (w *watch) busy(now time.Duration) bool { return now-w.busyAt < gainWindow }

// failing says that the log has slipped by limit, or is that late and has not gained for stuck.
func (w *watch) failing(now, limit, stuck time.Duration) bool {
	excused := w.excused && now < w.doubtAt
	return w.slip(now) > limit && !w.gaining(now) || w.behind(now) > limit && now-w.gainedAt > stuck && !excused
}

// starved says that blocks arrive, but late, and that this node could take more.
func (w *watch) starved(now time.Duration) bool {
	return w.lateness+w.forgiven > strain && w.arriving(now) && !w.busy(now)
}
