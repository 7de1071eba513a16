package feed

import (
	"sync"
	"time"
)

const (
	// A stream is dense if its blocks come this close together on average. Only then is a short delay a sign of anything.
	denseGap = 15 * time.Millisecond
	// A dense stream has stalled once it is minStall later than usual, or stallGaps of its usual gaps if that is longer.
	minStall  = 30 * time.Millisecond
	stallGaps = 4
)

// pulse tells when a parent's stream has stalled. It goes by log time, because a congested link seldom falls
// silent: blocks keep coming, but more slowly than the log grows. The two clocks need not agree.
type pulse struct {
	mu      sync.Mutex
	heard   time.Time     // when the newest block came
	late    time.Duration // how much later than usual that was
	usual   time.Duration // from a block's log time to its arrival; it falls at once, and rises slowly
	gap     time.Duration // between blocks, smoothed
	entries float64       // in a block, smoothed
}

func (p *pulse) beat(now, logTime time.Time, entries uint64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	lag := now.Sub(logTime)
	if p.heard.IsZero() {
		p.gap, p.usual = 2*denseGap, lag
	} else {
		p.gap += (min(now.Sub(p.heard), 4*denseGap) - p.gap) / 16
		p.usual = min(lag, p.usual+(lag-p.usual)/64)
	}
	p.entries += (float64(entries) - p.entries) / 16
	p.heard, p.late = now, lag-p.usual
}

// due is when the stream will count as stalled, if it is dense.
func (p *pulse) due() (at time.Time, dense bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.heard.Add(max(minStall, stallGaps*p.gap) - p.late), !p.heard.IsZero() && p.gap <= denseGap
}

// stallEntries is about how many entries come in minStall, and at least one.
func (p *pulse) stallEntries() uint64 {
	p.mu.Lock()
	defer p.mu.Unlock()
	return 1 + uint64(p.entries*float64(minStall)/float64(max(p.gap, time.Millisecond)))
}
