package replica

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"
)

// maxAhead is how far log time may be ahead of this node's clock, and still tell how old the log is.
const maxAhead = time.Second

// staleness judges how old a view may be.
//
// Log time never goes back. After the voters' clocks have been ahead it stands still, in the future, and says nothing.
// Until it moves on from there, only a barrier can show that the node is current.
type staleness struct {
	ahead   atomic.Int64              // the latest log time that came from the future
	current atomic.Pointer[time.Time] // the node has every entry that was saved before this
}

func (s *staleness) note(v *View) {
	if time.Until(time.UnixMilli(v.Time)) > maxAhead {
		s.ahead.Store(v.Time)
	}
}

// within returns a view that is no older than a limit. The view given is the newest.
func (r *Replica) within(ctx context.Context, v *View, limit time.Duration) (*View, error) {
	age := time.Since(time.UnixMilli(v.Time))
	if !v.received.IsZero() {
		age = max(age, time.Since(v.received))
	}
	if age > limit {
		return nil, fmt.Errorf("%w: its log is %v old, and the read allows %v", ErrTooStale, age.Round(time.Millisecond), limit)
	}
	if v.Time > r.staleness.ahead.Load() {
		return v, nil
	}
	if current := r.staleness.current.Load(); current == nil || time.Since(*current) > limit {
		const patience = 2 * time.Second
		ctx, cancel := context.WithTimeout(ctx, patience)
		defer cancel()
		asked := time.Now()
		if err := r.awaitBarrier(ctx); err != nil {
			return nil, fmt.Errorf("%w, for all it knows: log time has been ahead of its clock, and %w", ErrTooStale, err)
		}
		r.staleness.current.Store(&asked)
	}
	v = r.View()
	return v, r.checkReadable(v)
}
