package feed

import (
	"testing"
	"time"
)

func TestAStreamStallsWhenItIsLaterThanUsual(t *testing.T) {
	const ms = time.Millisecond
	for name, test := range map[string]struct {
		blocks    int
		gap, step time.Duration // of arrival and of log time, after a second of 3 ms each
		want      bool
	}{
		"steady":                {100, 3 * ms, 3 * ms, false},
		"silent":                {1, 50 * ms, 3 * ms, true},
		"trickling":             {10, 9 * ms, 3 * ms, true},
		"fewer, larger blocks":  {10, 9 * ms, 9 * ms, false},
		"drifting a percent":    {10_000, 3030 * time.Microsecond, 3 * ms, false},
		"gaining after a stall": {100, ms, 3 * ms, false},
	} {
		var p pulse
		now := time.Now()
		logTime := now.Add(time.Hour)
		play := func(blocks int, gap, step time.Duration) {
			for range blocks {
				now, logTime = now.Add(gap), logTime.Add(step)
				p.beat(now, logTime, 120)
			}
		}
		play(333, 3*ms, 3*ms)
		if got := p.stallEntries(); got < 1150 || got > 1250 {
			t.Fatalf("%d entries in a stall's time, want about 1,200", got)
		}
		play(test.blocks, test.gap, test.step)
		if due, dense := p.due(); !dense || now.After(due) != test.want {
			t.Errorf("%s: dense is %v, and it is due in %v", name, dense, due.Sub(now))
		}
	}
}
