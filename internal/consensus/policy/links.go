package policy

import "time"

// Link is the sending end of a link to a peer that is receiving.
type Link struct {
	Backlog   int           // bytes not yet sent
	Rate      float64       // bytes a second
	RoundTrip time.Duration // or zero if it is not known
	Congested bool          // the rate is a limit that has been met
}

const (
	// linkQueue is the backlog that keeps a link busy between two batches.
	linkQueue = 6 * time.Millisecond
	// narrowMemory is how long all links count as narrow after they were seen to be.
	narrowMemory = 2 * time.Second
	// A link with under this part of the other's rate, or a round trip that is this much longer, is left behind.
	// Its peer catches up by relay or by the feed.
	comparableRate = 1.0 / 3
	comparableTrip = 100 * time.Millisecond
	// crowdedMemory bridges the moments at which a full link has no backlog.
	crowdedMemory = 500 * time.Millisecond
)

func (l Link) backedUp() bool { return l.Congested && float64(l.Backlog) > l.Rate*linkQueue.Seconds() }

// Links decides when a lane must wait for its links.
type Links struct{ narrowUntil, crowdedUntil time.Duration }

// CrowdedUntil is the time up to which the links count as full. Their round trips then show queues and not distances,
// and a second copy of anything would only take the room of a first.
func (j *Links) CrowdedUntil() time.Duration { return j.crowdedUntil }

// BackedUp is true while every link has a backlog. Where links are about equally narrow, it is true while either has:
// a quorum needs only the quicker one, but at that pace the other would never catch up, and its voter's clients would be lost.
// waiting says that commands wait for room in the lane.
func (j *Links) BackedUp(links []Link, waiting bool, now time.Duration) bool {
	all, narrow, best, nearest := len(links) > 0, len(links) > 1, 0.0, Far
	for _, l := range links {
		all, narrow = all && l.backedUp(), narrow && l.Congested
		best, nearest = max(best, l.Rate), min(nearest, l.RoundTrip)
	}
	if narrow {
		j.narrowUntil = now + narrowMemory
	}
	if waiting && now < j.narrowUntil {
		j.crowdedUntil = now + crowdedMemory
	}
	for _, l := range links {
		if now < j.narrowUntil && l.backedUp() && l.Rate >= comparableRate*best && l.RoundTrip <= nearest+comparableTrip {
			j.crowdedUntil = now + crowdedMemory
			return true
		}
	}
	return all
}
