package stage

import (
	"context"
	"time"
)

const (
	// sampleEvery is short beside a pause that matters, and adds little to a busy voter's thousands of wake-ups a second.
	sampleEvery = 5 * ms
	// A voter that has saved no command for idleEvery is sampled only that often, so that its host can rest.
	idleEvery = 250 * ms
)

// SampleProcessor counts as [Processor] how late a sleeper wakes, until ctx ends. That shows every cause at once:
// the collector, other goroutines, other processes, a container's quota and a hypervisor. Up to 1 ms is the timer's own grain.
func (t *Times) SampleProcessor(ctx context.Context) {
	timer := time.NewTimer(0)
	defer timer.Stop()
	var work uint64
	for due, workedAt := time.Now(), (time.Time{}); ; {
		select {
		case <-ctx.Done():
			return
		case <-timer.C:
		}
		now := time.Now()
		t.observeLateness(now.Sub(due))
		if w := t.stages[Total].micros.Load(); w != work {
			work, workedAt = w, now
		}
		sleep := sampleEvery
		if now.Sub(workedAt) > idleEvery {
			sleep = idleEvery
		}
		due = now.Add(sleep)
		timer.Reset(sleep)
	}
}

// observeLateness also counts the samples that fell due meanwhile, or a long pause would weigh no more than a short one.
func (t *Times) observeLateness(late time.Duration) {
	for late = min(late, Bounds[len(Bounds)-1]); late >= 0; late -= sampleEvery {
		t.Observe(Processor, late, 1)
	}
}
