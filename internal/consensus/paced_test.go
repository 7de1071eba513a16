package consensus

import (
	"testing"
	"time"
)

const unheard = time.Duration(1)

// paced is after for the paced time. The first peer hands one on, which is so far off, unless that is unheard.
func (b *clockBench) paced(passed, handed, own time.Duration, peers ...time.Duration) (off time.Duration, has bool) {
	b.mono += passed
	now := Clock{Mono: b.mono, Wall: b.trueTime() + own.Milliseconds()}
	for i, off := range peers {
		s := &Status{Run: b.run, Sent: b.mono, Wall: b.trueTime() + off.Milliseconds(), EchoRun: b.journal.run, Echo: b.mono}
		if i == 0 && handed != unheard {
			s.Paced = b.trueTime() + handed.Milliseconds()
		}
		b.Receive(now, b.log.Membership.Seats[1+i].Identity, s)
	}
	b.Flush(now)
	at := b.Pace().At(now)
	return (time.Duration(at-b.trueTime()) * time.Millisecond).Round(time.Second), at != 0
}

func TestThePacedTimeMovesOnlyWithAllThreeClocks(t *testing.T) {
	const hour, none = time.Hour, unheard
	type step struct {
		passed, handed, own time.Duration
		peers               []time.Duration
		want                time.Duration
	}
	heard := func(peers ...time.Duration) []time.Duration { return peers }
	for name, steps := range map[string][]step{
		"two leap beside it":                    {{0, none, 0, heard(0, 0), 0}, {time.Minute, none, 0, heard(hour, hour), 0}},
		"it starts ahead, as one peer does":     {{0, 0, hour, heard(0, hour), 0}},
		"it waits for the voter that ran on":    {{0, none, hour, nil, none}, {time.Second, none, hour, heard(hour), none}, {time.Second / 2, 0, hour, heard(0, hour), 0}},
		"it does not wait for ever":             {{0, none, 0, nil, none}, {time.Second, none, 0, heard(0), none}, {coldStart, none, 0, heard(0), 0}},
		"all three are ahead":                   {{0, 0, hour, heard(hour, 2*hour), hour}},
		"all three are behind":                  {{0, hour, 0, heard(0, -hour), 0}},
		"two of two are ahead":                  {{0, 0, hour, heard(hour), 0}},
		"it was paused with its clocks":         {{0, none, 0, heard(0, 0), 0}, {time.Second, hour, 0, heard(hour, hour), hour}},
		"a slow clock of two founds no time":    {{0, none, 0, nil, none}, {2 * coldStart, none, 0, heard(-hour), -hour}, {time.Second, none, 0, heard(-hour, 0), 0}},
		"a peer's replaces one that is no more": {{0, none, hour, nil, none}, {2 * coldStart, none, hour, heard(2 * hour), hour}, {time.Second, 0, hour, heard(0), 0}},
	} {
		b := newClockBench()
		for i, s := range steps {
			if off, has := b.paced(s.passed, s.handed, s.own, s.peers...); has != (s.want != none) || has && off != s.want {
				t.Errorf("%s: at step %d it has a paced time: %v, which is %v off", name, i, has, off)
			}
		}
	}
}

// Each voter reads whole milliseconds, and they begin at different moments.
func TestVotersDoNotPushEachOthersPacedTimeAhead(t *testing.T) {
	benches := [...]*clockBench{newClockBench(), newClockBench()}
	for _, b := range benches {
		b.paced(0, 0, 0, 0)
		b.UseSixthRules()
	}
	const tick, exchanges = 500 * time.Microsecond, 2000
	benches[1].mono += tick
	start := benches[0].pacedToTell()
	for i := range exchanges {
		from, to := benches[(i+1)%2], benches[i%2]
		for _, b := range benches {
			b.mono += tick
			b.Flush(Clock{Mono: b.mono, Wall: b.trueTime()})
		}
		to.Receive(to.now, to.log.Membership.Seats[1].Identity, &Status{Run: to.run, Sent: to.mono, Wall: to.trueTime(), Paced: from.pacedToTell()})
		to.Flush(to.now)
	}
	if passed := time.Duration(benches[0].pacedToTell()-start) * time.Millisecond; (passed - exchanges*tick).Abs() > 2*time.Millisecond {
		t.Errorf("in %v it has moved by %v", exchanges*tick, passed)
	}
}

// A voter of the fifth rules cannot read a status that has one.
func TestThePacedTimeIsToldOnlyUnderTheSixthRules(t *testing.T) {
	b := newClockBench()
	b.Flush(Clock{Mono: b.mono, Wall: b.trueTime()})
	b.Synced(b.now)
	told := func() (paced int64) {
		b.paced(time.Second, unheard, 0, 0, 0)
		b.mono += time.Second / 10
		for _, e := range b.Flush(Clock{Mono: b.mono, Wall: b.trueTime()}).Messages {
			if s, ok := Bare(e.Message).(*Status); ok {
				return s.Paced
			}
		}
		t.Fatal("it sends no status")
		return 0
	}
	if paced := told(); paced != 0 {
		t.Errorf("under earlier rules it tells %d", paced)
	}
	if b.UseSixthRules(); told() != b.trueTime() {
		t.Error("under the sixth rules it does not tell the time")
	}
}
