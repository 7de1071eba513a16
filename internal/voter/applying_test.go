package voter

import (
	"math"
	"testing"
	"time"
)

func TestTheLoadOfApplyingIsThatAtTheLogsOwnPace(t *testing.T) {
	t.Parallel()
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		took, idle, logged time.Duration // for each block
		want               float64
	}{
		"level":                {2 * ms, 8 * ms, 10 * ms, 0.2},
		"catching up":          {2 * ms, 0, 10 * ms, 0.2},
		"falling behind":       {20 * ms, 0, 10 * ms, 1},
		"log time that stands": {2 * ms, 8 * ms, 0, 0.2},
	} {
		var load applyLoad
		now := time.Now()
		for i := range int64(1000) {
			load.note(now, now.Add(c.took), 1e12+i*c.logged.Milliseconds())
			now = now.Add(c.took + c.idle)
		}
		if got := load.share(); math.Abs(got-c.want) > 0.01 {
			t.Errorf("%s: the load is %.2f, and not %.2f", name, got, c.want)
		}
	}
}
