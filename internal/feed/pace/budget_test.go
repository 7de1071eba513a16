package pace

import (
	"testing"
	"time"
)

func TestBudgetYieldsToConsensus(t *testing.T) {
	const calm, perTick, entrySize = 20 * time.Millisecond, 2000, 1000 // 40 MB/s
	b, size := NewBudget(1e6, 1.1), uint64(0)
	// after plays some ticks, and returns the megabytes a second that the budget then allows.
	after := func(ticks int, latency time.Duration, growth uint64, inUse bool) int {
		for range ticks {
			if inUse {
				b.Spend(100_000, entrySize)
			}
			size += growth
			b.adjust(latency, 1, size)
		}
		return int(b.limiter.Limit()/1e6 + 0.5)
	}
	after(200, calm, perTick, false)
	for _, step := range []struct {
		name    string
		latency time.Duration
		growth  uint64
		want    int
	}{
		{"latency as before: all there is", calm, perTick, mostForAnyone/1e6 - 40},
		{"latency a little higher: the log's own rate", calm * 5 / 4, perTick, 40},
		{"latency tripled: a part of that", calm * 3, perTick, 12},
		{"an idle log: all there is", calm * 3, 0, mostForAnyone / 1e6},
	} {
		if got := after(100, step.latency, step.growth, true); got != step.want {
			t.Errorf("%s: %d MB/s, want %d", step.name, got, step.want)
		}
	}
}

func TestSourcesShareTheLogsGrowth(t *testing.T) {
	for share, want := range map[float64]uint64{1: 400, 0.25: 850} {
		// A charge in the future is no pause, however slowly the test runs.
		credit := Credit{at: time.Now().Add(time.Hour)}
		if got := credit.Charge(1000, 600, share); got != want {
			t.Errorf("sending a share of %v: %d of 1000 entries were charged after the log grew by 600, want %d", share, got, want)
		}
	}
}

func TestASenderThatHasWaitedKeepsTheLogsGrowth(t *testing.T) {
	credit, charged := Credit{Kept: 5000, at: time.Now().Add(-time.Second)}, uint64(0)
	for range 8 {
		charged += credit.Charge(1000, 40_000, 1)
	}
	if charged != 2000 {
		t.Errorf("%d entries of 8,000 were charged, want all but the first block and the 5,000 that are kept", charged)
	}
}

func TestAGentleBudgetLeavesRoomOnTheUplink(t *testing.T) {
	for logRate, want := range map[uint64]int{0: mostForAnyone / 1e6, 1: 63, 20: 44, 100: 75} {
		b, size := NewGentleBudget(1e6, 64e6), uint64(1)
		for i := range 400 {
			if i > 200 {
				b.Spend(100_000, 1000)
			}
			size += logRate * 50
			b.adjust(20*time.Millisecond, 1, size)
		}
		if got := int(b.limiter.Limit()/1e6 + 0.5); got != want {
			t.Errorf("beside a log of %d MB/s it allows %d, want %d", logRate, got, want)
		}
	}
}

// A candidate has no commands, so its latency is zero. It may be seated in the middle of a herd's catching up.
func TestANewVoterDoesNotYieldToItsUsualLatency(t *testing.T) {
	b, size := NewGentleBudget(1e6, 96e6), uint64(1)
	after := func(ticks int, latency time.Duration) int {
		for range ticks {
			if latency > 0 {
				b.Spend(100_000, 1000)
			}
			size += 2000
			b.adjust(latency, 1, size)
		}
		return int(b.limiter.Limit()/1e6 + 0.5)
	}
	after(200, 0)
	after(1, 8*time.Millisecond)
	if got := after(20, 14*time.Millisecond); got != 56 {
		t.Errorf("a second after it was seated it allows %d MB/s, want 56", got)
	}
	if got := after(20, 40*time.Millisecond); got != 9 {
		t.Errorf("once its latency has tripled it allows %d MB/s, want 9", got)
	}
}

// The leader may fail just as a herd returns, and the next is further away.
func TestAnotherLeadersLatencyIsNotBlamedOnTheBacklog(t *testing.T) {
	b, size := NewGentleBudget(1e6, 96e6), uint64(1)
	for i := range 240 {
		latency, term := 14*time.Millisecond, uint64(1)
		if i > 200 {
			b.Spend(100_000, 1000)
		}
		if i > 205 {
			latency, term = 32*time.Millisecond, 2
		}
		size += 2000
		b.adjust(latency, term, size)
	}
	if got := int(b.limiter.Limit()/1e6 + 0.5); got != 56 {
		t.Errorf("it allows %d MB/s, want 56", got)
	}
}

func TestTheFloorDoesNotYieldToLatencyThatAHostCausesByItself(t *testing.T) {
	b, size := NewGentleBudget(1e6, 96e6), uint64(1)
	after := func(ticks int, latency time.Duration, inUse bool) int {
		for range ticks {
			if inUse {
				b.Spend(100_000, 1000)
			}
			size += 2000
			b.adjust(latency, 1, size)
		}
		return int(b.limiter.Limit()/1e6 + 0.5)
	}
	for range 8 {
		after(5, 150*time.Millisecond, false)
		after(40, 40*time.Millisecond, false)
	}
	if got := after(20, 110*time.Millisecond, true); got != 30 {
		t.Errorf("at a latency that it has often had it allows %d MB/s, want 30", got)
	}
	if got := after(20, 200*time.Millisecond, true); got != 9 {
		t.Errorf("beyond that it allows %d MB/s, want 9", got)
	}
}

func TestAHerdsHigherFloorYieldsAsTheLogsDoes(t *testing.T) {
	b, size := NewGentleBudget(1e6, 96e6), uint64(1)
	b.SetFloors(250e3, 2500e3)
	for _, step := range []struct {
		latency time.Duration
		inUse   bool
		want    int
	}{{20 * time.Millisecond, false, 2500}, {30 * time.Millisecond, true, 2500}, {60 * time.Millisecond, true, 750}} {
		for range 100 {
			if step.inUse {
				b.Spend(100_000, 300)
			}
			size += 100
			b.adjust(step.latency, 1, size)
		}
		if got := int(b.limiter.Limit()/1e3 + 0.5); got != step.want {
			t.Errorf("at a latency of %v it allows %d kB/s, want %d", step.latency, got, step.want)
		}
	}
}
