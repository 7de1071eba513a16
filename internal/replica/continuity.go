package replica

import (
	"context"
	"fmt"
	"time"
)

// matchPatience is how long a read waits for a state to be matched. A node waits for that long,
// and for three checkpoints more, before it gives up on a later hash.
const matchPatience = 2 * time.Second

// maxDoublings lets that wait grow to over an hour.
const maxDoublings = 10

// continuity is what a state has to show before it answers reads, or is the first to claim a hash: that it continues all
// that was proved before it was made. Its target is the newest hash that counts when the node's first barrier
// passes, or when it is loaded if that is later. To match that hash, or any later one, shows it.
type continuity struct {
	known chan struct{} // closed once it is shown

	// Guarded by instance.mu.
	target  uint64
	wanted  bool      // there is a target
	fixed   bool      // it moves no more
	movedAt time.Time // when the target last changed, or a hash matched
}

func (c *continuity) shown() bool {
	select {
	case <-c.known:
		return true
	default:
		return false
	}
}

// fixTarget says that the state has all that was proved before it was made.
func (s *instance) fixTarget() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.continuity.fixed = true
	s.followTarget()
}

// followTarget follows the agreement. It needs s.mu.
func (s *instance) followTarget() {
	c := &s.continuity
	if size, _, found := s.agreement.Counted(); found && !c.fixed && (!c.wanted || size != c.target) {
		c.target, c.wanted, c.movedAt = size, true, time.Now()
	}
	if c.fixed && !s.lacksTarget() && !c.shown() && !s.retired.Load() {
		close(c.known)
	}
}

// lacksTarget needs s.mu.
func (s *instance) lacksTarget() bool {
	return s.continuity.wanted && !s.agreement.Matches(s.continuity.target)
}

// replayIfPassedOver retires a state that has passed over its target while it caught up, if no later hash has come
// to count. None may, without a quorum or without this voter's claim. A replay does not pass over it.
//
// Until its first barrier a node cannot tell the end of the log from a stall on its way there. So each replay doubles the wait for the next.
func (s *instance) replayIfPassedOver() {
	if s.continuity.shown() || s.hashing.Load() {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	c, patience := &s.continuity, matchPatience+3*s.checkpointEvery()
	if !c.fixed {
		patience <<= min(s.r.replays, maxDoublings)
	}
	if s.lacksTarget() && time.Since(c.movedAt) > patience {
		s.r.replays++
		s.r.cfg.Logger.Info("replaying the log, to compare the state with the newest hash that counts", "index", c.target)
		s.retire()
	}
}

// unmatched is the state, if a read of the view must wait for its first matching hash.
func (r *Replica) unmatched(v *View) *instance {
	if s := r.state.Load(); v.exposed && s != nil && !s.continuity.shown() {
		return s
	}
	return nil
}

// AwaitsContinuity reports whether even a read that asks for no freshness would now wait in Fresh.
func (r *Replica) AwaitsContinuity() bool { return r.unmatched(r.View()) != nil }

// awaitContinuity spares a read the refusal in the moment between a node's first barrier and its first matching hash.
func (r *Replica) awaitContinuity(ctx context.Context, v *View) {
	if s := r.unmatched(v); s != nil {
		select {
		case <-s.continuity.known:
		case <-time.After(matchPatience):
		case <-ctx.Done():
		}
	}
}

var errUnmatched = fmt.Errorf("%w: it has yet to compare its state with the newest hash that the voters agreed on", ErrNotReady)
