package replica

import (
	"context"
	"fmt"
	"time"
)

const (
	// A node lags once its log is longLag behind the voters'.
	longLag = time.Second
	// A learner that was last current over longSpell ago, and is not about to catch up, holds a read for only laggardsPatience.
	// Another node can answer sooner. A change of leader or of parents takes less.
	longSpell        = 3 * time.Second
	laggardsPatience = 100 * time.Millisecond
)

// progress is how a node's log stands to the voters', as far as it can tell.
type progress struct {
	lag   time.Duration // of its log time
	quiet time.Duration // since its last block came
}

func (p progress) lags() bool   { return p.lag > longLag }
func (p progress) moving() bool { return p.quiet < longLag }

func (r *Replica) progress() progress {
	v := r.View()
	p := progress{lag: time.Since(time.UnixMilli(v.Time)) - time.Duration(r.clockAhead.Load()), quiet: time.Since(v.received)}
	if !v.received.IsZero() {
		p.lag = max(p.lag, p.quiet)
	}
	return p
}

// noteCurrent follows each new view.
func (r *Replica) noteCurrent() {
	if !r.progress().lags() {
		r.currentAt.Store(int64(time.Since(r.openedAt)))
	}
}

func (r *Replica) longBehind() bool {
	return r.progress().lags() && time.Since(r.openedAt)-time.Duration(r.currentAt.Load()) > longSpell
}

// compareClocks follows a barrier. Its block is of about the moment that it was sent, however late that block has come.
// Of one that was repeated, any copy may have come back. So the estimate moves no further than it must.
func (r *Replica) compareClocks(passed barrier, v *View) {
	logged, old := time.UnixMilli(v.Time), time.Duration(r.clockAhead.Load())
	least, most := passed.chosen.Sub(logged), passed.sentAt.Sub(logged)
	r.clockAhead.Store(int64(max(0, least, min(old, most))))
	if least > old+longLag && most > least { // The clock is off, and by how much is still open.
		r.barriers.request()
	}
}

// Await gives the context for a read's wait. It ends after most, or as soon as a learner finds that it will not be current by then.
func (r *Replica) Await(ctx context.Context, most time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithTimeout(ctx, most)
	if r.cfg.Voter || time.Since(r.openedAt) < most { // One that has just started has yet to find its sources.
		return ctx, cancel
	}
	ctx, refuse := context.WithCancelCause(ctx)
	began, first := time.Now(), r.progress().lag
	var look func()
	look = func() {
		lag, waited := r.progress().lag, time.Since(began)
		if gain := (first - lag).Seconds() / waited.Seconds(); r.longBehind() && lag.Seconds() > gain*(most-waited).Seconds() {
			refuse(fmt.Errorf("%w: its log is %v old", ErrTooStale, lag.Round(time.Millisecond)))
		} else if ctx.Err() == nil {
			time.AfterFunc(laggardsPatience, look)
		}
	}
	next := time.AfterFunc(laggardsPatience, look)
	return ctx, func() {
		next.Stop()
		cancel()
	}
}
