package mesh

import (
	"math"
	"time"
)

// A proxy or balancer may forget a connection and tell neither end. It goes on acknowledging, so TCP never times out.
const (
	// A link that this node has called is pinged once it has been silent for pingAfter.
	pingAfter = 2 * time.Second
	// It is dialled again if it is still silent so many looks later. Counting looks leaves out the node's own pauses.
	pingLooks = 4
	lookTime  = time.Second
	// That doubles mostRevivals times, until a link has lasted for calmLink.
	mostRevivals = 2
	calmLink     = time.Minute
)

// ping is a range that no log has. Every release answers it, in order, with a refusal.
var ping = fetch{From: math.MaxUint64}

// pingCalls ends the calls that have died in silence. The caller holds mu.
func (n *Node) pingCalls(now time.Duration) {
	looks := pingLooks
	if n.learner != nil {
		looks += int(4 * n.learner.policy.Slack() / lookTime)
	}
	// If all are silent the path is likely down, and a herd that replaced them all would meet its end with thousands of handshakes.
	outage := true
	for _, c := range n.calls {
		outage = outage && (c.link == nil || now-time.Duration(c.link.readAt.Load()) >= 2*pingAfter)
	}
	for _, c := range n.calls {
		switch l := c.link; {
		case l == nil:
		case now-time.Duration(l.readAt.Load()) < pingAfter:
			if l.silentLooks = 0; now-l.openedAt > calmLink {
				c.revivals = 0
			}
		case l.silentLooks >= looks<<c.revivals:
			if outage && now-n.revivedAt < time.Duration(looks)*lookTime {
				continue
			}
			n.revivedAt = now
			c.revivals = min(mostRevivals, c.revivals+1)
			l.end(errRevived)
		default:
			if l.silentLooks++; l.silentLooks == 1 {
				l.send(ping)
			}
		}
	}
}

// arrivals reads a link's socket, and notes when bytes last came. One frame may take a narrow link longer than any silence.
type arrivals struct{ *link }

func (a arrivals) Read(p []byte) (int, error) {
	n, err := a.socket.Read(p)
	now := int64(a.node.now())
	a.readAt.Store(now)
	if a.inPart && n > 0 {
		a.partAt.Store(now)
	}
	return n, err
}
