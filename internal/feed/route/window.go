package route

import (
	"math"
	"time"

	"tally/internal/feed/stripe"
)

const (
	// The bytes of ranges that may be on their way. The most fills 2 Gbit/s across 100 ms.
	leastWindow = 256 << 10
	firstWindow = 1 << 20
	mostWindow  = 32 << 20
	// queueTarget is the delay that ranges may add to the learner's own stripes, and so to its children.
	queueTarget = 10 * time.Millisecond
	// One without children delays only itself, and can apply none of those blocks before its ranges have come.
	leafTarget = 250 * time.Millisecond
	// windowPeriod covers two blocks, so that one block's burst is not taken for a queue.
	windowPeriod = 40 * time.Millisecond

	never = time.Duration(math.MaxInt64)
)

// window makes ranges yield to the stripes, without knowing the width of any link. The least extra delay
// over all stripes is the queue on the learner's own link: one slow parent does not move it.
type window struct {
	bytes      float64
	entryBytes float64
	log        meter
	full       bool          // it has held a request back in this period
	answerTime time.Duration // the usual time that a range takes
	queue      time.Duration // the least extra delay in the last period

	sealer uint8
	usual  [stripe.Count]time.Duration // from sealing to arrival, on unrelated clocks; it falls at once, and rises slowly
	known  stripe.Set
	least  time.Duration
	since  time.Duration
}

func newWindow() window { return window{bytes: firstWindow, entryBytes: 1024, least: never} }

func (w *window) learn(entries uint64, bytes int) {
	if entries > 0 {
		w.entryBytes += (float64(bytes)/float64(entries) - w.entryBytes) * min(1, float64(bytes)/firstWindow+0.05)
	}
}

func (w *window) observe(now time.Duration, b *Block, s int) {
	if b.Sealer != w.sealer {
		w.sealer, w.known = b.Sealer, 0
	}
	delay := now - b.Sent
	if !w.known.Has(s) || delay < w.usual[s] {
		w.usual[s], w.known = delay, w.known|1<<s
	}
	w.least = min(w.least, delay-w.usual[s])
	w.usual[s] += (delay - w.usual[s]) / 512
}

// delayOf is how much later a block has come than on the slowest stripe's usual way.
func (w *window) delayOf(now time.Duration, b *Block) (delay time.Duration) {
	if b.Sealer != w.sealer || w.known == 0 {
		return 0
	}
	delay = never
	for s := range w.known.Each {
		delay = min(delay, now-b.Sent-w.usual[s])
	}
	return delay
}

// adjust takes the delay that ranges may add.
func (w *window) adjust(now, target time.Duration) {
	if now-w.since < max(windowPeriod, w.answerTime/2) {
		return
	}
	w.queue = w.least
	if w.least == never {
		w.queue = 0
	}
	switch {
	case w.queue > target:
		w.bytes = max(w.floor(), w.bytes*max(0.5, 0.9-float64(w.queue)/float64(20*target)))
	case w.full:
		w.bytes = min(mostWindow, w.bytes*(1.3-0.3*float64(w.queue)/float64(target)))
	default:
		w.bytes += (firstWindow - w.bytes) / 16
	}
	w.least, w.since, w.full = never, now, false
}

// floor leaves ranges a third of the log's rate, which a learner without parity has room for. The delay may not be theirs at all.
func (w *window) floor() float64 {
	return max(leastWindow, w.log.rate()/3*min(w.answerTime, mostQueue).Seconds())
}

// span is how many entries to ask one peer for: an eighth of the window, so that many peers share the work.
func (w *window) span() uint64 { return uint64(max(leastWindow, w.bytes/8)/w.entryBytes) + 1 }
