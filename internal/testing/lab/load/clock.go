package load

import (
	"context"
	"time"

	"golang.org/x/sys/unix"
)

// clock counts from the start of load.
type clock struct{ start time.Time }

// newClock gives start a monotonic reading, which it lacks if it came from another machine.
func newClock(start time.Time) clock {
	now := time.Now()
	return clock{now.Add(start.Sub(now))}
}

func (c clock) now() time.Duration { return time.Since(c.start) }

// waitUntil reports false if ctx ended first. An idle Go process wakes from time.Sleep up to a
// millisecond late, which would show in every latency, so this asks the kernel directly.
func (c clock) waitUntil(ctx context.Context, at time.Duration) bool {
	const longest = 50 * time.Millisecond
	for left := at - c.now(); left > 0 && ctx.Err() == nil; left = at - c.now() {
		timeout := unix.NsecToTimeval(int64(min(left, longest)))
		_, _ = unix.Select(0, nil, nil, nil, &timeout) // an interruption only ends one nap early
	}
	return ctx.Err() == nil
}
