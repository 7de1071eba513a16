package policy

import "time"

// Link is the sending end of a link to a peer that is receiving.
type Link struct {
	Backlog   int     // bytes not yet sent
	Rate      float64 // bytes a second
	Congested bool    // the rate is a limit that has been met
}

const (
	// linkQueue is the backlog that keeps a link busy between two batches.
	linkQueue = 6 * time.Millisecond
	// narrowMemory is how long all links count as narrow after they were seen to be.
	narrowMemory = 2 * time.Second
	// A link with under this part of the other's rate is left behind. Its peer catches up by relay or by the feed.
	comparableRate = 1.0 / 3
)

func (l Link) backedUp() bool { return l.Congested && float64(l.Backlog) > l.Rate*linkQueue.Seconds() }

// Links decides when a lane must wait for its links.
type Links struct{ narrowUntil time.Duration }

// BackedUp is true while every link has a backlog. Where links are about equally narrow, it is true while either has:
// a quorum needs only the quicker one, but at that pace the other would never catch up, and its voter's clients would be lost.
func (j *Links) BackedUp(links []Link, now time.Duration) bool {
	all, narrow, best := len(links) > 0, len(links) > 0, 0.0
	for _, l := range links {
		all, narrow, best = all && l.backedUp(), narrow && l.Congested, max(best, l.Rate)
	}
	if narrow {
		j.narrowUntil = now + narrowMemory
	}
	for _, l := range links {
		if now < j.narrowUntil && l.backedUp() && l.Rate >= comparableRate*best {
			return true
		}
	}
	return all
}
