package feed

import "time"

const (
	// A child trails if it is trailBytes behind its parent, and has not halved that gap in trailTime.
	trailBytes = 8 << 20
	trailTime  = time.Second
)

// trail tells when the link from a parent is too slow to close the gap to it soon. Such a link may still
// carry more than the log's rate, so the graph sees a node that is gaining, and leaves it where it is.
type trail struct {
	gap   uint64 // in bytes, at since
	since time.Time
}

// trails takes the gap that a block has left, in bytes.
func (t *trail) trails(gap uint64, now time.Time) bool {
	if gap < trailBytes || gap <= t.gap/2 || t.gap < trailBytes {
		t.gap, t.since = gap, now
	}
	return now.Sub(t.since) > trailTime
}

// gapAfter estimates the bytes that the sender of a held beyond it.
func gapAfter(a *arrival) uint64 {
	end := a.Certificate.Size
	if a.SourceSize <= end || end <= a.First {
		return 0
	}
	return min(a.SourceSize-end, farBehind) * (uint64(a.bytes) / (end - a.First))
}
