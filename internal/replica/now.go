package replica

import (
	"context"
	"fmt"
	"time"

	"tally/internal/base/wait"
	"tally/verify"
)

// MaxLeap is how far the certified time may be ahead of the paced time, and still date entries.
const MaxLeap = 5 * time.Second

// PaceBy gives a voter's replica the paced time of package consensus, in Unix milliseconds. That is zero while there is none.
func (r *Replica) PaceBy(paced func() int64) { r.pace.Store(&paced) }

// Now is the time to log, and to judge by, in a view: the certified time, or under rules 6 a voter's paced time if that one has leapt.
// A voter that has just started cannot tell yet. Then sure is false, and the time is the last that was logged.
func (r *Replica) Now(v *View) (ms int64, sure bool) {
	pace, rules := r.pace.Load(), v.Facts.Rules()
	if !v.Facts.Switched() {
		rules = r.cfg.Genesis.BirthRules()
	}
	if pace == nil || rules < verify.SixthRules {
		return v.Time, true
	}
	switch paced := (*pace)(); {
	case paced == 0 && !v.Facts.Switched():
		return v.Time, false // The switch of a new cluster needs a time, and no voter has run before it.
	case paced == 0:
		return v.EntryTime, false
	case v.Time > paced+MaxLeap.Milliseconds():
		return max(paced, v.EntryTime), true
	}
	return v.Time, true
}

// AwaitNow returns the newest view with its time, once that is sure.
func (r *Replica) AwaitNow(ctx context.Context) (*View, int64, error) {
	for {
		v := r.View()
		if now, sure := r.Now(v); sure {
			return v, now, nil
		}
		if !wait.Sleep(ctx, dutyEvery) {
			return nil, 0, fmt.Errorf("%w: it has yet to hear the time from another voter: %w", ErrNotReady, context.Cause(ctx))
		}
	}
}
