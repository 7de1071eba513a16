package consensus

import (
	"testing"
	"time"

	"tally/internal/testing/kit/logtest"
)

func TestAStatusThatWasHeldUpDoesNotSetTheTimeBack(t *testing.T) {
	const second, now = 1000, logtest.Start
	for name, tc := range map[string]struct {
		own, peer, want int64
		waited          time.Duration
	}{
		"a while on its way":       {now, now - second, now - second, time.Second},
		"two horizons on its way":  {now, now - 120*second, 0, 2 * time.Minute},
		"the peer's clock is slow": {now, now - 120*second, now - 120*second, 0},
		"only the echo was slow":   {now, now, now, 2 * time.Minute},
	} {
		log := logtest.New("clocks")
		c, _ := unproven(log)
		at := Clock{Mono: time.Hour, Wall: tc.own}
		c.Receive(at, log.Membership.Seats[1].Identity, &Status{Run: 8, Wall: tc.peer, EchoRun: c.journal.run, Echo: at.Mono})
		c.Receive(at, log.Membership.Seats[1].Identity, &Status{Run: 7, Wall: tc.peer, EchoRun: c.journal.run, Echo: at.Mono - tc.waited - time.Second, Held: time.Second})
		if got := c.currentTime(); got != tc.want {
			t.Errorf("%s: the current time is %d, not %d", name, got, tc.want)
		}
	}
}

// clockBench is a core whose peers say what time it is.
type clockBench struct {
	*Core
	log  *logtest.Log
	mono time.Duration
	run  uint64 // the peers'
}

func newClockBench() *clockBench {
	log := logtest.New("clocks")
	c, _ := unproven(log)
	return &clockBench{c, log, time.Hour, 7}
}

func (b *clockBench) trueTime() int64 { return logtest.Start + b.mono.Milliseconds() }

// after lets time pass, and returns how far the current time is then from the true one. It is given the errors of this
// voter's clock, and of as many peers' as are heard.
func (b *clockBench) after(passed, own time.Duration, peers ...time.Duration) time.Duration {
	b.mono += passed
	now := Clock{Mono: b.mono, Wall: b.trueTime() + own.Milliseconds()}
	for i, off := range peers {
		b.Receive(now, b.log.Membership.Seats[1+i].Identity, &Status{
			Run: b.run, Sent: b.mono, Wall: b.trueTime() + off.Milliseconds(), EchoRun: b.journal.run, Echo: b.mono,
		})
	}
	b.Flush(now)
	return time.Duration(b.currentTime()-b.trueTime()) * time.Millisecond
}

func TestOneWrongClockOfTwoLeavesTheTimeRight(t *testing.T) {
	for _, off := range []time.Duration{-2 * time.Minute, 24 * time.Hour} {
		b := newClockBench()
		b.after(0, off, 0, 0)
		if got := b.after(time.Hour, off, 0); got != 0 {
			t.Errorf("with one clock %v off and one unheard, the time is %v off", off, got)
		}
	}
}

func TestAStepOfTheClockIsBelievedOnlyOnceItLastsOrIsConfirmed(t *testing.T) {
	for _, step := range []time.Duration{-time.Hour, 365 * 24 * time.Hour} {
		b := newClockBench()
		reported := func() time.Duration { return time.Duration(b.now.Wall-b.trueTime()) * time.Millisecond }
		b.after(0, 0, 0, 0)
		if b.after(time.Second, step, 0, 0); reported() != 0 {
			t.Errorf("a step of %v was believed at once", step)
		}
		if b.after(4*time.Minute, step, 0, 0); reported() != 0 {
			t.Errorf("a step of %v was believed within four minutes", step)
		}
		if b.after(2*time.Minute, step, 0, 0); reported() != step {
			t.Errorf("a step of %v was never believed", step)
		}
		if b.after(time.Second, 0, 0, 0); reported() != 0 {
			t.Errorf("its correction, which both peers confirm, left the clock %v off", reported())
		}
	}
}

func TestAPeerThatHasTakenTheSameLeapDoesNotConfirmIt(t *testing.T) {
	const leap = 365 * 24 * time.Hour
	for name, tc := range map[string]struct {
		run   uint64
		third []time.Duration
	}{
		"it has restarted":                  {8, []time.Duration{0}},
		"it has restarted, and one is down": {8, nil},
		"its own doubt is over":             {7, []time.Duration{0}},
	} {
		b := newClockBench()
		b.after(0, 0, 0, 0)
		b.run = tc.run
		for range 3 {
			if got := b.after(time.Second, leap, append([]time.Duration{leap}, tc.third...)...); got != 0 {
				t.Errorf("%s: the time is %v off", name, got)
			}
		}
	}
}

func TestOnePeerConfirmsATrueStep(t *testing.T) {
	b := newClockBench()
	b.after(0, -time.Hour, 0)
	if got := b.after(time.Second, 0, 0); got != 0 {
		t.Errorf("after a slow clock was mended, the time is %v off", got)
	}
	// The host is paused for an hour, which its monotonic clock misses.
	now := Clock{Mono: b.mono, Wall: b.trueTime() + time.Hour.Milliseconds()}
	b.Receive(now, b.log.Membership.Seats[1].Identity, &Status{Run: b.run, Sent: b.mono + time.Hour, Wall: now.Wall, EchoRun: b.journal.run, Echo: b.mono})
	if b.Flush(now); b.currentTime() != now.Wall {
		t.Errorf("after a pause the time is %d, not %d", b.currentTime(), now.Wall)
	}
}

func TestASuspensionIsNoStep(t *testing.T) {
	b := newClockBench()
	b.after(0, 0)
	woken := Clock{Mono: b.mono, Suspended: time.Hour, Wall: b.trueTime() + time.Hour.Milliseconds()}
	if b.Flush(woken); b.now.Wall != woken.Wall || b.Report().Clock.Step != 0 {
		t.Errorf("after an hour's sleep it goes by %d, and its clock has %d", b.now.Wall, woken.Wall)
	}
}

func TestALateStatusIsNotTakenForASlowClock(t *testing.T) {
	const late = 8 * time.Second
	for name, tc := range map[string]struct {
		waited time.Duration
		echoes bool
		apart  bool
	}{
		"it was late":       {late, true, false},
		"it may have been":  {0, false, false},
		"the clock is slow": {0, true, true},
	} {
		b := newClockBench()
		b.after(0, 0, 0, 0)
		b.mono += 2 * late
		s := &Status{Run: b.run, Sent: b.mono - tc.waited, Wall: b.trueTime() - late.Milliseconds()}
		if tc.echoes {
			s.EchoRun, s.Echo = b.journal.run, b.mono-tc.waited
		}
		b.Receive(Clock{Mono: b.mono, Wall: b.trueTime()}, b.log.Membership.Seats[1].Identity, s)
		if seat := b.Report().Seats[1]; !seat.Heard || (seat.ClockAhead.Abs() > seat.ClockDoubt) != tc.apart {
			t.Errorf("%s: got %+v", name, seat)
		}
	}
}
