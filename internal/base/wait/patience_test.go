package wait

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"
)

func TestPatienceLeavesOutTheTimeByWhichTheProcessWakesLate(t *testing.T) {
	t.Parallel()
	for late, want := range map[time.Duration]time.Duration{0: time.Second, 400 * time.Millisecond: 9 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			ctx, cancel := withPatience(t.Context(), time.Second, func(d time.Duration, f func()) *time.Timer { return time.AfterFunc(d+late, f) })
			defer cancel()
			derived, stop := context.WithCancel(ctx)
			defer stop()
			if <-derived.Done(); time.Since(began) != want || !errors.Is(derived.Err(), context.DeadlineExceeded) {
				t.Errorf("with timers %v late it ended after %v: %v", late, time.Since(began), derived.Err())
			}
		})
	}
}

func TestPatienceEndsWithItsParent(t *testing.T) {
	t.Parallel()
	parent, end := context.WithCancel(t.Context())
	ctx, cancel := WithPatience(parent, time.Hour)
	defer cancel()
	end()
	if <-ctx.Done(); !errors.Is(ctx.Err(), context.Canceled) {
		t.Error(ctx.Err())
	}
}
