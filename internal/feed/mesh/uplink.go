package mesh

import (
	"time"

	"tally/internal/net/tcp"
)

const (
	// A link asks the kernel what it has lost every countTime, if it has written countBytes. So a light log is never paced.
	countTime  = 30 * time.Millisecond
	countBytes = 8 << 10
	// A link that has not asked for idleTime needs no share.
	idleTime = 200 * time.Millisecond
)

// pacing is what one link's writer knows of its part in the node's uplink.
type pacing struct {
	counted   tcp.Sending
	countedAt time.Duration
	written   int // since then
	limit     float64
}

// pace is called before a write to a learner that this node feeds. It gives the link its share of the uplink's rate.
func (l *link) pace(bytes int) {
	n, p := l.node, &l.pacing
	now := n.now()
	p.written += bytes
	if now-p.countedAt < countTime || p.written < countBytes {
		return
	}
	s := l.conn.Sending()
	n.mu.Lock()
	if now-p.countedAt < idleTime { // Otherwise its losses may be those of an outage.
		n.uplink.Sent(now, p.written, int(s.Packets-p.counted.Packets), int(int32(s.Lost-p.counted.Lost)))
	}
	l.queued, l.queuedAt = s.Unsent+bytes, now
	limit := n.uplink.Rate()
	if limit > 0 {
		limit *= n.shareOf(now, l)
	}
	n.mu.Unlock()
	if limit != p.limit {
		l.conn.Limit(limit)
	}
	*p = pacing{counted: s, countedAt: now, limit: limit}
}

// shareOf is a link's part of the uplink. Half goes by its stripes, so that no other link can starve it. Half goes by what
// it has queued, so that it gets over a range or a stall with the room that the others leave. The caller holds mu.
func (n *Node) shareOf(now time.Duration, l *link) float64 {
	stripes, queued := 0, 0
	for _, other := range n.callers {
		if other == l || now-other.queuedAt < idleTime {
			stripes, queued = stripes+max(1, other.admitted.Len()), queued+other.queued
		}
	}
	return (float64(max(1, l.admitted.Len()))/float64(max(1, stripes)) + float64(l.queued)/float64(max(1, queued))) / 2
}
