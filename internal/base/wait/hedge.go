package wait

import (
	"context"
	"errors"
	"time"
)

// Hedge starts attempts 0 to n-1 in turn, each when the one before has failed or has taken longer than delay.
// It returns the first outcome that is final, and cancels the rest. If none is, it returns all their errors.
func Hedge[T any](ctx context.Context, n int, delay time.Duration, final func(error) bool,
	attempt func(ctx context.Context, i int) (T, error),
) (none T, _ error) {
	type outcome struct {
		value T
		err   error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	outcomes := make(chan outcome, n)
	var failures []error
	for started := 0; len(failures) < n; {
		var slow <-chan time.Time
		if started < n {
			go func(i int) {
				value, err := attempt(ctx, i)
				outcomes <- outcome{value, err}
			}(started)
			started++
			slow = time.After(delay)
		}
		select {
		case <-slow:
		case got := <-outcomes:
			if final(got.err) {
				return got.value, got.err
			}
			failures = append(failures, got.err)
		}
	}
	return none, errors.Join(failures...)
}
