package consensus

import (
	"math"
	"time"
)

// A voter that is cut off may hold a vote for an id that the others then forget, and a successor keeps its survivor's votes.
// So an id has expired for good only once every voter's disk holds a tail that has forgotten it (R7).

// expiry follows one peer from one such tail to the next.
type expiry struct {
	boundary int64 // of a tail that its disk holds

	goal         Position // the slot after a later tail
	goalBoundary int64
	run          uint64        // of the process that has reported that tail, or zero
	since        time.Duration // by its clock: when it did, or when it had finished the syncs that were then under way
	flushed      bool          // the latter
}

// hear takes a status of the process with the listed key. The sync that covers a tail may wait for one that is under way, so two must end.
func (e *expiry) hear(s *Status, own *link) {
	switch {
	case s.Certified.Before(e.goal) || s.ApplyingBehind: // With a gap, its log and its votes there are far older than it says.
		e.run = 0
	case s.Run != e.run:
		if !s.Certified.Before(own.order.next) {
			e.goal, e.goalBoundary = own.order.next, own.tail.Forgotten
		}
		e.run, e.since, e.flushed = s.Run, s.Sent, false
	case s.Sent-s.SyncTime <= e.since:
	case !e.flushed:
		e.since, e.flushed = s.Sent, true
	default:
		*e = expiry{boundary: e.goalBoundary, goal: own.order.next, goalBoundary: own.tail.Forgotten}
	}
}

// Expired returns the time up to which all three voters are known to have forgotten the ids, and the longest that a peer has been silent.
func (c *Core) Expired() (boundary int64, silence time.Duration) {
	if !c.seated() {
		return math.MinInt64, -longAgo
	}
	boundary = c.base.tail.Forgotten
	for i := range c.peers {
		if p := &c.peers[i]; i != c.me {
			boundary, silence = min(boundary, p.expiry.boundary), max(silence, c.since(p.statusAt))
		}
	}
	return boundary, silence
}
