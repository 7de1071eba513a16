package mesh

import (
	"time"

	"tally/internal/net/tcp"
)

const (
	// A link asks the kernel what it has lost every countTime, if it has written countBytes. So a light log is never paced.
	countTime  = 30 * time.Millisecond
	countBytes = 8 << 10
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
	n.uplink.Sent(now, p.written, int(s.Packets-p.counted.Packets), int(int32(s.Lost-p.counted.Lost)))
	limit := n.uplink.Rate() * float64(max(1, l.admitted.Len())) / float64(max(1, n.edges))
	n.mu.Unlock()
	if limit != p.limit {
		l.conn.Limit(limit)
	}
	*p = pacing{counted: s, countedAt: now, limit: limit}
}
