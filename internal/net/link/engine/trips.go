package engine

import (
	"slices"
	"time"
)

// baseLife is how long the least delay is remembered, at least. After a change of route it is wrong for up to twice this.
const baseLife = 10 * time.Second

// trips measures the path's delays.
type trips struct {
	latest, smooth, variation time.Duration
	least, leastOut           windowedMin

	queues  [3]time.Duration // the latest samples of the time spent in queues on the way out
	samples int
	jitter  jitter
}

func (t *trips) known() bool { return t.samples > 0 }

// sample takes a round trip, and the time out by two clocks whose difference is unknown.
func (t *trips) sample(now, trip, out time.Duration) {
	if !t.known() {
		t.smooth, t.variation = trip, trip/4
		t.least, t.leastOut = windowedMin{trip, trip, now}, windowedMin{out, out, now}
	}
	t.latest = trip
	t.variation += ((t.smooth - trip).Abs() - t.variation) / 4
	t.smooth += (trip - t.smooth) / 8
	t.least.add(now, trip)
	t.leastOut.add(now, out)
	// The round trip also grows with the other direction's queue, and the time out with the clocks' drift.
	wait := max(min(trip-t.least.value(), out-t.leastOut.value()), 0)
	t.jitter.sample(now, wait, t.smooth)
	t.queues[t.samples%len(t.queues)] = wait
	t.samples++
}

// queue is how long packets have lately waited on the way out, beyond the path's jitter. One late packet does not raise it.
func (t *trips) queue() time.Duration { return max(slices.Min(t.queues[:])-t.jitter.allowed, 0) }

// timeout is how long an ack may take.
func (t *trips) timeout() time.Duration {
	return t.smooth + max(4*t.variation, time.Millisecond) + ackLatest
}

type windowedMin struct{ current, previous, since time.Duration }

func (w *windowedMin) add(now, sample time.Duration) {
	if now-w.since > baseLife {
		w.previous, w.current, w.since = w.current, sample, now
	}
	w.current = min(w.current, sample)
}

func (w *windowedMin) value() time.Duration { return min(w.current, w.previous) }
