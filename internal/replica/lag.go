package replica

import (
	"context"
	"fmt"
	"time"
)

const (
	// A node lags once its log is longLag behind the voters'.
	longLag = time.Second
	// laggardsPatience is all that a read waits on a learner that lags. Another node can answer sooner.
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

// compareClocks follows a barrier. Its block is of about the moment that it was sent, however late that block has come.
func (r *Replica) compareClocks(passed barrier, v *View) {
	r.clockAhead.Store(int64(max(0, passed.sentAt.Sub(time.UnixMilli(v.Time)))))
}

// Await gives the context for a read's wait. It ends after most, or as soon as a learner finds that it lags.
func (r *Replica) Await(ctx context.Context, most time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithTimeout(ctx, most)
	if r.cfg.Voter {
		return ctx, cancel
	}
	ctx, refuse := context.WithCancelCause(ctx)
	var look func()
	look = func() {
		if p := r.progress(); p.lags() {
			refuse(fmt.Errorf("%w: its log is %v old", ErrTooStale, p.lag.Round(time.Millisecond)))
		} else if ctx.Err() == nil {
			time.AfterFunc(laggardsPatience, look)
		}
	}
	first := time.AfterFunc(laggardsPatience, look)
	return ctx, func() {
		first.Stop()
		cancel()
	}
}
