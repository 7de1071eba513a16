package route

import (
	"testing"
	"time"
)

func TestALearnerThatIsFedInFitsStopsTurningToTheVoters(t *testing.T) {
	const fit = 3 * time.Second
	s, index := newStraggler(0, 100e6, 10*ms), uint64(0)
	s.SetVoters([]string{"a", "b", "c"})
	// feed brings a block in each period, and counts the periods in which the learner called a voter.
	feed := func(period time.Duration, count int) (calls int) {
		for range count {
			s.bring(index)
			index++
			s.runUntil(endless, period)
			if s.Status().Lifeline != "" {
				calls++
			}
		}
		return calls
	}
	if feed(fit, 6) == 0 {
		t.Fatal("it never turned to a voter, so this shows nothing")
	}
	if calls := feed(fit, 20); calls > 0 {
		t.Errorf("it still did so in %d fits of 20", calls)
	}
	feed(200*ms, 600)
	if feed(fit, 1) == 0 {
		t.Error("after two calm minutes it does not turn to a voter")
	}
}

func TestAFlowThatIsSlowToComeBackStillRunsAtTheLogsRate(t *testing.T) {
	const trip, each, entries = 400 * ms, 20 * ms, 800 // a log of 40 MB/s
	var f Flow
	var ends []uint64 // what had been sent at each moment
	var size uint64
	for now := time.Second; now < 31*time.Second; now += each {
		size += entries
		herd := Herd{Heads: 20, ReportedAt: now}
		if back := len(ends) - int(trip/each); back >= 0 {
			herd.Applied = ends[back]
		}
		f.quickest = 50 * ms // as it was on an idle log
		for f.Open(now, herd, Holding{Size: size}) && f.Cursor < size {
			f.Backlog(now, time.Second)
			end := f.Cursor + entries
			f.Sent(now, Holding{Size: end, Time: int64(end / 40)}, entries*entryBytes)
		}
		ends = append(ends, f.Cursor)
	}
	atMost(t, "the sealer's lag", time.Duration(size-f.Cursor)/entries*each, time.Second)
}
