package ledger

// From version 7 on, holds and waits end by the running time: the log's time, less its leaps.
//
// The log's time can lag, as after a restart beside a slow clock or after a pause, and then leap to catch up. It can also
// leap ahead with wrong clocks. No leap can be told from an outage, so none is charged to a hold. While anything can end,
// the ledger asks for the time every lookEvery, and a step of over maxStep is a leap. journal/running-time.md has the reasons.
const (
	lookEvery = 2000 // in milliseconds
	maxStep   = 5000

	// The table has one row, from the switch on.
	clockWidth    = 16
	clockLookedAt = 0 // the time of the last look
	clockLeaptAt  = 8 // the sum of the leaps
)

func (b *book) readClock(field int) int64 {
	if b.clock.Len() == 0 {
		return 0
	}
	return row(b.clock.Read(0)).i64(field)
}

// beginClock is part of the switch. Nothing has leapt yet, so the deadlines of open holds and waits stand as they are.
func (b *book) beginClock() {
	_, r := b.clock.Append()
	row(r).setI64(clockLookedAt, b.step.Time)
}

func (b *book) runningTime() int64 { return b.step.Time - b.readClock(clockLeaptAt) }

// dateOf gives the log's time at a deadline, unless that leaps before.
func (b *book) dateOf(d deadline) int64 { return d.time + b.readClock(clockLeaptAt) }

// nextEnd is the earliest deadline of a hold or a wait.
func (b *book) nextEnd() (_ deadline, any bool) {
	hold, holds := b.expiries.Min()
	if wait, waits := b.waitEnds.Min(); waits && (!holds || wait.time < hold.time) {
		return wait, true
	}
	return hold, holds
}

// endAfter gives the running time at which a new hold or wait ends.
func (b *book) endAfter(timeout int64) int64 {
	if _, watching := b.nextEnd(); !watching && b.version >= 7 {
		row(b.clock.Write(0)).setI64(clockLookedAt, b.step.Time)
	}
	return b.runningTime() + timeout
}

// clockDue is the log's time at which something ends, or the next look is due.
func (b *book) clockDue() (time int64, any bool) {
	next, any := b.nextEnd()
	if b.version < 7 {
		return next.time, any
	}
	return min(b.dateOf(next), b.readClock(clockLookedAt)+lookEvery), any
}

// look comes first in a tick. Every leap brings one, since a look is then due.
func (b *book) look() {
	step := b.step.Time - b.readClock(clockLookedAt)
	if _, watching := b.nextEnd(); !watching || b.version < 7 || step < lookEvery {
		return
	}
	r := row(b.clock.Write(0))
	r.setI64(clockLookedAt, b.step.Time)
	if step > maxStep {
		r.setI64(clockLeaptAt, r.i64(clockLeaptAt)+step)
	}
}
