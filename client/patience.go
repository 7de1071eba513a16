package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"tally/internal/base/wait"
)

// WithPatience is [context.WithTimeout] for one read. It lasts up to ten times as long while an answer is coming down a slow line.
func (r *Reader) WithPatience(ctx context.Context, patience time.Duration) (context.Context, context.CancelFunc) {
	const (
		slowLine = 10 // times the patience
		steps    = 20 // in which the patience is spent, so that a suspension of this process costs only one
	)
	ctx, cancel := context.WithCancelCause(ctx)
	go func() {
		for step := 1; wait.Sleep(ctx, patience/steps); step++ {
			if turn := step / steps; step%steps == 0 && (turn == slowLine || !r.receiving()) {
				cancel(fmt.Errorf("it took over %v", time.Duration(turn)*patience))
			}
		}
	}()
	return ctx, func() { cancel(nil) }
}

// patiently keeps a long statement from failing because its nodes were busy or restarting for a moment.
func patiently[T any](ctx context.Context, r *Reader, patience time.Duration, read func(context.Context) (T, error)) (T, error) {
	ctx, cancel := r.WithPatience(ctx, cmp.Or(patience, tailPatience))
	defer cancel()
	for earlier := error(nil); ; {
		value, err := read(ctx)
		if earlier != nil && ctx.Err() != nil && passing(err) { // A try that was cut short does not say why the nodes refuse.
			return value, errors.Join(earlier, err)
		}
		if !passing(err) || !wait.Sleep(ctx, 200*time.Millisecond) {
			return value, err
		}
		earlier = err
	}
}
