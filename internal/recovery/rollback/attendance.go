package rollback

import (
	"time"

	"tally/verify"
)

// Regions that were restored with their notaries look just like a power cut, and a timer would take a late witness for none.
// So a start that rests only on the notaries' word waits for a learner that could have shown the restore, however long that takes (R17).

// NearEnd is how far behind the voters a learner may be, and still count as a witness of their last entries.
const NearEnd = 5 * time.Second

// SawTheEnd reports whether a learner that had come to a log time by itself is a witness for disks whose log ends at another (R13).
func SawTheEnd(seenTo, end int64) bool { return seenTo >= end-NearEnd.Milliseconds() }

// Outage is the last standstill that took a permit. Log time leaps over it, and a learner that lacks only that leap has missed nothing.
type Outage struct {
	From int64 `json:"from_ms"` // log time
	To   int64 `json:"to_ms"`   // by its keeper's clock
	// Again is where the log had stopped again, if this was noted there. That permit may have ended nothing.
	Again int64 `json:"again_ms,omitempty"`
}

// Tip is the time that a witness must have come near, for disks whose log ends at another.
// If the log has stopped again right after the outage, that is where it had stopped before.
func (o Outage) Tip(end int64) int64 {
	near := func(ms int64) bool { return (time.Duration(end-ms) * time.Millisecond).Abs() <= NearEnd }
	if o.From > 0 && (near(o.To) || near(o.Again)) {
		return min(end, o.From)
	}
	return end
}

// NewOutage is for disks whose log ends at end. From is what Tip gave for that.
func NewOutage(from, end int64, to time.Time) Outage {
	o := Outage{From: from, To: to.UnixMilli()}
	if end != from {
		o.Again = end
	}
	return o
}

// Attendance is what a voter's process has heard from learners. The zero Attendance is that of one which has heard nothing yet.
type Attendance struct {
	NoLearners bool               // the log lists none
	SeenTo     int64              // the latest log time to which one had come by itself
	Newest     verify.Certificate // of those that they have shown beyond the log
	Outage     Outage
}

// Attend takes the newest Attendance. A learner's veto comes in the same call as its word, so that it is never the later one.
func (g *Guard) Attend(a Attendance) {
	g.attendance = a
	g.Heed(a.Newest)
}

// attended holds from the first permit until the outage is over. Log time leaps with the first certificate,
// and a membership that was pending may then call for a second permit before any learner has seen that leap.
func (g *Guard) attended() bool {
	a := &g.attendance
	return a.NoLearners || g.origin.attended || a.SeenTo != 0 && SawTheEnd(a.SeenTo, a.Outage.Tip(g.voter.LogTime()))
}

// noteOutageOver has the next outage wait for a learner of its own.
func (g *Guard) noteOutageOver() {
	proven := count(g.proven())
	for _, seat := range g.peers() {
		word, fresh := g.voter.Word(seat)
		proven += count(fresh && word.Key == g.listed(seat))
	}
	if proven >= 2 {
		g.origin.attended = false
	}
}

// AwaitsLearner reports that nothing but the lack of such a learner keeps this voter from an unattended start.
func (g *Guard) AwaitsLearner() bool {
	_, grounds := g.weighStart()
	return grounds == notariesWord && !g.attended()
}
