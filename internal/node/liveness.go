package node

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"tally/internal/api/gen/tallyv1"
	"tally/internal/base/alarm"
	"tally/internal/base/wait"
	"tally/internal/replica"
	"tally/internal/storage/store"
)

// stuckAfter is how long a node's own work may stand still before the node no longer counts as alive.
// Waiting for other nodes never counts, since a restart would not end that.
const stuckAfter = 30 * time.Second

// liveness judges a node by its status, which it takes each second. Taking it passes through the lock
// of every part, so a part that hangs with its lock held shows as a status that does not come.
type liveness struct {
	asked  atomic.Pointer[time.Time] // set while a status is being taken
	latest atomic.Pointer[tallyv1.NodeStatus]
}

func (l *liveness) run(ctx context.Context, status func() *tallyv1.NodeStatus) {
	for ctx.Err() == nil {
		l.asked.Store(new(time.Now()))
		l.latest.Store(status())
		l.asked.Store(nil)
		wait.Tick(ctx, time.Second)
	}
}

// stuck says what has stood still for too long, or returns "".
func (l *liveness) stuck() string {
	if asked := l.asked.Load(); asked != nil && time.Since(*asked) > stuckAfter {
		return fmt.Sprintf("a part of this node has not answered for %v", time.Since(*asked).Round(time.Second))
	}
	status := l.latest.Load()
	for _, alarm := range status.GetAlarms() {
		if limit, listed := stuckAlarms[alarm.GetCode()]; listed && status.GetClockMs()-alarm.GetSinceMs() > limit.Milliseconds() {
			return alarm.GetDetail()
		}
	}
	return ""
}

// stuckAtStart is stuck for a node that has no status yet. A replay may take any time, as long as the state machine returns.
func (n *node) stuckAtStart() string {
	for _, a := range n.alarms.List() {
		if limit, listed := stuckAlarms[a.Code]; listed && time.Since(a.Since) > limit {
			return a.Detail
		}
	}
	return ""
}

// stuckAlarms are raised while work of the node's own does not return. Each may stand for so long.
var stuckAlarms = map[string]time.Duration{replica.AlarmStuck: stuckAfter, store.AlarmStuck: stuckAfter - store.StuckAfter}

// ErrStuck means that a node was told to stop while its state machine hung. It keeps its data folder until that returns, or the process ends.
var ErrStuck = errors.New("the node cannot stop cleanly, since a call into its state machine does not return")

// awaitEnd gives up on a node that should have ended, once it is clear that it waits for its state machine.
// One that has failed gets stuckAfter: its port is closed, so only its exit tells a supervisor.
func (n *node) awaitEnd(ctx context.Context, ended <-chan error) error {
	var look, deadline <-chan time.Time
	var failure error
	for asked := ctx.Done(); ; {
		select {
		case err := <-ended:
			return err
		case <-asked:
			asked, look = nil, time.Tick(2*leaveTime)
		case failure = <-n.failed:
			deadline = time.After(stuckAfter)
		case <-deadline:
			return fmt.Errorf("%w; the node has not stopped cleanly within %v, and recovers at its next start", failure, stuckAfter)
		case <-look:
			if slices.ContainsFunc(n.alarms.List(), func(a alarm.Alarm) bool { return a.Code == replica.AlarmStuck }) {
				return ErrStuck
			}
		}
	}
}
