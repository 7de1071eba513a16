package replica

import (
	"context"
	"sync"
	"time"

	"tally/internal/base/wait"
)

// maxLag is how much older than a command its time may be. An idle cluster across continents stays below it.
const maxLag = 750 * time.Millisecond

// timeliness tells whether the certified time is new enough to date a command. It is not after a start or an outage,
// and a new certificate does not show that it is: that may be of a slot from before.
//
// No clock here need be right. It keeps the least that each of this node's two clocks has been ahead of log time,
// and takes anything more as the log's lag. Where a clock has merely moved, barriers show that, and the measure starts anew.
type timeliness struct {
	started time.Time
	doubts  chan struct{}

	mu      sync.Mutex
	logTime int64
	ahead   lead
	joined  bool // a barrier has passed since the start
}

// lead is how many milliseconds the clocks are ahead of a log time. The monotonic one cannot be set back,
// and the wall clock goes on while the host is suspended.
type lead struct{ wall, monotonic int64 }

func (t *timeliness) start() { t.started, t.doubts = time.Now(), make(chan struct{}, 1) }

func (t *timeliness) leadAt(at time.Time, logTime int64) lead {
	return lead{at.UnixMilli() - logTime, t.started.UnixMilli() + at.Sub(t.started).Milliseconds() - logTime}
}

// note is given the time of each view that has been published.
func (t *timeliness) note(logTime int64, joined bool) {
	now := t.leadAt(time.Now(), logTime)
	t.mu.Lock()
	defer t.mu.Unlock()
	t.logTime, t.joined, t.ahead = logTime, joined, lead{min(t.ahead.wall, now.wall), min(t.ahead.monotonic, now.monotonic)}
}

// Timely reports whether the certified time may date a command that came at a moment. If not, it will once the log runs.
func (r *Replica) Timely(came time.Time) bool {
	t := &r.timeliness
	_, sure := r.Now(r.View())
	t.mu.Lock()
	defer t.mu.Unlock()
	if !t.joined || !sure {
		return false
	}
	then := t.leadAt(came, t.logTime)
	if max(then.wall-t.ahead.wall, then.monotonic-t.ahead.monotonic) <= maxLag.Milliseconds() {
		return true
	}
	wait.Nudge(t.doubts)
	return false
}

// keepTime settles each doubt with two barriers, one after the other, until ctx ends.
// The first may still be dated by what waited on the voters' links.
func (r *Replica) keepTime(ctx context.Context) {
	t := &r.timeliness
	for {
		select {
		case <-ctx.Done():
			return
		case <-t.doubts:
		}
		if r.awaitBarrier(ctx) != nil {
			return
		}
		asked := time.Now()
		if r.awaitBarrier(ctx) != nil {
			return
		}
		t.mu.Lock()
		t.ahead = t.leadAt(asked, t.logTime)
		t.mu.Unlock()
	}
}
