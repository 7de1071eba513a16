package wait

import (
	"context"
	"sync"
	"time"
)

// patienceSteps is how many timers a patience is spent in.
const patienceSteps = 20

// WithPatience is [context.WithTimeout] for an attempt that is repeated if it takes too long. It leaves out the time by which this process
// wakes late. On a host that lacks processors each attempt would otherwise be given up, and the next would do the same work again.
func WithPatience(parent context.Context, d time.Duration) (context.Context, context.CancelFunc) {
	return withPatience(parent, d, time.AfterFunc)
}

func withPatience(parent context.Context, d time.Duration, after func(time.Duration, func()) *time.Timer) (context.Context, context.CancelFunc) {
	p := &patience{Context: parent, done: make(chan struct{}), after: after}
	p.spend(d/patienceSteps, patienceSteps)
	stop := context.AfterFunc(parent, func() { p.end(parent.Err()) })
	if err := parent.Err(); err != nil {
		p.end(err)
	}
	return p, func() {
		stop()
		p.end(context.Canceled)
	}
}

// patience has a channel of its own, since only then do the contexts that derive from it report its DeadlineExceeded.
type patience struct {
	context.Context //nolint:containedctx // It is a context itself.
	done            chan struct{}
	after           func(time.Duration, func()) *time.Timer

	mu    sync.Mutex
	err   error
	timer *time.Timer
}

func (p *patience) spend(step time.Duration, left int) {
	if left == 0 {
		p.end(context.DeadlineExceeded)
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.err == nil {
		p.timer = p.after(step, func() { p.spend(step, left-1) })
	}
}

func (p *patience) end(err error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.err == nil {
		p.err = err
		p.timer.Stop()
		close(p.done)
	}
}

func (p *patience) Done() <-chan struct{} { return p.done }

func (p *patience) Err() error {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.err
}
