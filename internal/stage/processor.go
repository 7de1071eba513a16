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

	// A process is starved once its waits beyond usualWait add up to starvedAfter. One counts for longestCounted at most, so a single pause is not enough.
	usualWait, longestCounted, starvedAfter = 5 * ms, 100 * ms, 250 * ms
	// It stays so for starvedFor, since its waits may have become short only because work was put off.
	starvedFor = 5 * time.Second
)

// Starved reports that work which is ready has lately kept waiting for a processor. It is false unless SampleProcessor runs.
func (t *Times) Starved() bool { return t != nil && t.starved.Load() }

// hunger judges the samples for [Times.Starved].
type hunger struct {
	excess time.Duration
	until  time.Time
}

func (h *hunger) note(late time.Duration, now time.Time) (starved bool) {
	if h.excess = max(h.excess+min(late, longestCounted)-usualWait, 0); h.excess >= starvedAfter {
		h.excess, h.until = 0, now.Add(starvedFor)
	}
	return now.Before(h.until)
}

// SampleProcessor counts as [Processor] how late a sleeper wakes, until ctx ends. That shows every cause at once:
// the collector, other goroutines, other processes, a container's quota and a hypervisor. Up to 1 ms is the timer's own grain.
func (t *Times) SampleProcessor(ctx context.Context) {
	timer := time.NewTimer(0)
	defer timer.Stop()
	defer t.starved.Store(false)
	var work uint64
	var lack hunger
	for due, workedAt := time.Now(), (time.Time{}); ; {
		select {
		case <-ctx.Done():
			return
		case <-timer.C:
		}
		now := time.Now()
		t.observeLateness(now.Sub(due))
		starved := lack.note(now.Sub(due), now)
		t.starved.Store(starved)
		if w := t.stages[Total].micros.Load(); w != work {
			work, workedAt = w, now
		}
		sleep := sampleEvery
		if now.Sub(workedAt) > idleEvery && !starved {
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
