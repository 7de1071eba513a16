package feed

import (
	"testing"
	"time"
)

func TestBudgetYieldsToConsensus(t *testing.T) {
	const calm, perTick, entrySize = 20 * time.Millisecond, 2000, 1000 // 40 MB/s
	b, size := newBudget(1e6, 400e6, 1.1), uint64(0)
	// after plays some ticks, and returns the megabytes a second that the budget then allows.
	after := func(ticks int, latency time.Duration, growth uint64, inUse bool) int {
		for range ticks {
			if inUse {
				b.spend(100_000, entrySize)
			}
			size += growth
			b.adjust(latency, size)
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
		{"latency as before: the ceiling", calm, perTick, 400},
		{"latency a little higher: the log's own rate", calm * 5 / 4, perTick, 40},
		{"latency tripled: a part of that", calm * 3, perTick, 12},
		{"an idle log: all there is", calm * 3, 0, mostForAnyone / 1e6},
	} {
		if got := after(100, step.latency, step.growth, true); got != step.want {
			t.Errorf("%s: %d MB/s, want %d", step.name, got, step.want)
		}
	}
}

// grownLog is a Log that only has a size.
type grownLog struct {
	Log
	size uint64
}

func (l grownLog) Head() Head { return Head{Size: l.size} }

func TestSourcesShareTheLogsGrowth(t *testing.T) {
	for r, want := range map[request]uint64{{}: 400, {Span: 100, Stride: 100}: 400, {Span: 100, Stride: 300}: 800} {
		// A charge in the future is no pause, however slowly the test runs.
		s := sender{node: &Node{cfg: Config{Log: grownLog{size: 600}}}, request: r, chargedAt: time.Now().Add(time.Hour)}
		if got := s.charge(1000); got != want {
			t.Errorf("sending %d of every %d entries: %d of 1000 were charged after the log grew by 600, want %d", r.Span, r.Stride, got, want)
		}
	}
}
