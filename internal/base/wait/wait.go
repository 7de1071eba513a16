// Package wait holds the ways in which Tally's goroutines pause, and wake each other.
package wait

import (
	"context"
	"time"
)

// Sleep waits for d or the end of ctx, and reports whether ctx is still alive.
func Sleep(ctx context.Context, d time.Duration) bool {
	if d > 0 {
		select {
		case <-time.After(d):
		case <-ctx.Done():
		}
	}
	return ctx.Err() == nil
}

var started = time.Now()

// UntilNext is the time until the process's age is a multiple of a period, so that all who wait for one wake an idle process once.
func UntilNext(period time.Duration) time.Duration { return period - time.Since(started)%period }

// Tick is Sleep until the next multiple of a period.
func Tick(ctx context.Context, period time.Duration) bool { return Sleep(ctx, UntilNext(period)) }

// Nudge wakes the goroutine that receives from a channel of capacity one. It never blocks:
// nudges that come before that goroutine looks count as one.
func Nudge(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}
