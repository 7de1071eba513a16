package feed

import (
	"cmp"
	"slices"
	"time"
)

// Whichever source is free takes the next range, the quickest first. One that finds none takes the first range that is late.

const (
	// windowSpans for each source is how far a fetch runs ahead of the log.
	windowSpans = 3
	// A slow source gets shorter ranges, of about spanTime, so that one which stalls is soon late.
	spanTime = 120 * time.Millisecond
	// A range is late once it takes lateFactor times what a free source would need. One that only waits behind another takes twice that.
	lateFactor = 3
	// untimedWait stands for that while the free source has sent no range yet.
	untimedWait = 250 * time.Millisecond
	// voterWait is the least before a voter is asked for what another is sending, since the two are a bare quorum.
	voterWait = time.Second
)

// assign asks for ranges until no free source has anything to take. New ranges come first, so that slow sources add to the rate, unless the log has stood for long.
func (f *fetch) assign() {
	for f.assignOne(f.stalled > jamTime) || f.assignOne(true) {
	}
}

func (f *fetch) assignOne(orLate bool) bool {
	var best *lane
	var r request
	var soonest time.Duration
	for _, l := range f.lanes {
		owed := l.owed.Load()
		if owed >= laneDepth || l.failure.Load() != nil {
			continue
		}
		done := time.Duration(owed+1) * l.needs(f.span)
		if from, to := f.wantedOf(l, orLate); from < to && (best == nil || done < soonest) {
			best, r, soonest = l, request{From: from, To: to}, done
		}
	}
	if best == nil {
		return false
	}
	if len(f.lanes) > 1 { // That tells a voter its share of the log's growth, which it sends beyond its budget.
		r.Span = uint32(r.To - r.From)
		r.Stride = r.Span * uint32(len(f.lanes))
	}
	if c, err := best.claim(r); err != nil {
		best.fail(err)
	} else {
		f.claims = append(f.claims, c)
		slices.SortStableFunc(f.claims, func(a, b *claim) int { return cmp.Compare(a.From, b.From) })
	}
	return true
}

// wantedOf is the first range that a source holds, and that has not been asked for, or perhaps is late. It may be empty.
func (f *fetch) wantedOf(l *lane, orLate bool) (from, to uint64) {
	from, to = f.at, min(f.to, l.latest.Load())
	for _, c := range f.claims {
		covered := c.To
		if orLate && c.lateFor(l) {
			covered = min(covered, c.reached.Load())
		}
		if c.From <= from {
			from = max(from, covered)
		} else if covered > c.From {
			to = min(to, c.From)
			break
		}
	}
	lanes := uint64(len(f.lanes))
	if lanes == 1 { // There is nothing to share, and each cut wastes bytes.
		return from, to
	}
	if from >= f.at+windowSpans*lanes*f.span {
		return from, from
	}
	// Ranges shrink towards a lap's end, so that the sources finish together.
	span := min(f.span, (f.to-min(f.to, from))/lanes, uint64(spanTime)/uint64(max(1, l.pace.Load())))
	return from, min(to, from+max(f.span/leastShare, span))
}

// lateFor reports whether a free source should be asked for the rest of the range too.
func (c *claim) lateFor(free *lane) bool {
	entries, waited := c.To-c.From, time.Since(c.askedAt)
	switch {
	case c.over.Load():
		return true // Whatever is missing will never come.
	case c.lane == free || c.inbox.full.Load() || free.Voter && waited < voterWait:
		return false
	case free.pace.Load() == 0:
		return waited > untimedWait+free.took
	}
	return max(waited, c.lane.needs(entries)) > lateFactor*free.needs(entries)
}
