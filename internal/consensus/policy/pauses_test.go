package policy

import (
	"testing"
	"time"
)

// judgeFor returns how often a voter began to falter, and for how long it did not.
func judgeFor(d, steadiest time.Duration, delay func(now time.Duration, spared bool) time.Duration) (lapses int, trusted time.Duration) {
	var mean Delay
	var s Steadiness
	timing := DefaultTiming()
	for now := time.Duration(0); now < d; now += timing.Status {
		before := s.Falters(now)
		mean.Note(timing, delay(now, before), timing.Status)
		switch s.Judge(timing, mean.Mean, steadiest, now); {
		case !s.Falters(now):
			trusted += timing.Status
		case !before:
			lapses++
		}
	}
	return lapses, trusted
}

// starved is a pause of 30 ms in every 90.
func starved(now time.Duration, _ bool) time.Duration { return 30*ms - now%(90*ms) }

func TestAVoterFaltersOnlyBesideASteadierOne(t *testing.T) {
	if lapses, trusted := judgeFor(time.Minute, 0, starved); lapses != 1 || trusted > 1500*ms {
		t.Errorf("beside a calm one it faltered %d times, after %v", lapses, trusted)
	}
	if lapses, _ := judgeFor(time.Minute, 3*ms, starved); lapses != 0 {
		t.Errorf("beside a starved one it faltered %d times", lapses)
	}
}

func TestOneLongStallIsNoFaltering(t *testing.T) {
	var mean Delay
	var s Steadiness
	mean.Note(DefaultTiming(), time.Minute, time.Minute)
	if s.Judge(DefaultTiming(), mean.Mean, 0, time.Minute); s.Falters(time.Minute) {
		t.Errorf("its delay is %v", mean.Mean)
	}
}

func TestAVoterThatCopesOnlyWhileItIsSparedIsTriedLessAndLess(t *testing.T) {
	lapses, trusted := judgeFor(3*time.Minute, 0, func(now time.Duration, spared bool) time.Duration {
		if spared {
			return 0
		}
		return starved(now, spared)
	})
	if lapses < 3 || lapses > 6 || trusted > 6*time.Second {
		t.Errorf("in three minutes it was tried %d times, for %v", lapses, trusted)
	}
}
