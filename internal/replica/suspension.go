package replica

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"tally/internal/base/wait"
)

const (
	// longestPause is the most time that may pass a learner by. Resuming a snapshot of its memory takes longer, and a busy host holds it up for less.
	longestPause = 5 * time.Second
	pulseEvery   = 500 * time.Millisecond
)

// suspension is R12 for a learner that has not run for a while. It may be a snapshot of its memory, whose first life has exposed more.
// So it refuses reads as after a start, until the log holds a nonce that it chose since.
type suspension struct {
	pulse atomic.Pointer[time.Time] // when the process last ran; nil while nobody keeps that
	woke  atomic.Pointer[time.Time] // when it last found that it had been suspended; nil if never
}

var errSuspended = fmt.Errorf("%w: it has been suspended, and must first show that it is past all that it served before", ErrNotReady)

// check looks at the clocks itself, since a read may come before the next pulse.
func (s *suspension) check(v *View) error {
	if pulse := s.pulse.Load(); pulse != nil && Age(*pulse) > longestPause || v.woke != s.woke.Load() {
		return errSuspended
	}
	return nil
}

// pass marks a view in which a barrier has passed, before it is published.
func (s *suspension) pass(v *View, b barrier, old *View) {
	if woke := s.woke.Load(); woke != old.woke && b.chosen.After(*woke) {
		if v.woke = woke; old.Floor > 0 { // Otherwise the start's own gate has yet to set it.
			v.Floor = v.Size
		}
	}
}

// watchSuspension keeps the pulse, and asks for the barrier that ends each suspension, until ctx ends.
func (r *Replica) watchSuspension(ctx context.Context) {
	s := &r.suspension
	defer s.pulse.Store(nil)
	var passed <-chan struct{}
	for ; ctx.Err() == nil; wait.Tick(ctx, pulseEvery) {
		now := time.Now() // It is read first, so that a suspension between these lines shows at the next pulse.
		if pulse := s.pulse.Load(); pulse != nil && Age(*pulse) > longestPause {
			r.cfg.Logger.Warn("this learner has not run for a while, so it refuses reads until it has reached the voters", "for", Age(*pulse).Round(time.Second))
			s.woke.Store(new(time.Now()))
			passed = r.barriers.request()
		}
		s.pulse.Store(&now)
		select {
		case <-passed:
			if passed = nil; r.View().woke != s.woke.Load() { // That nonce was being chosen already.
				passed = r.barriers.request()
			}
		default:
		}
	}
}
