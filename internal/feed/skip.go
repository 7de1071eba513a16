package feed

import (
	"context"
	"errors"
	"fmt"
	"time"
)

const (
	goneAlarm = "feed_entries_gone"
	// skipRest is how long a node copies entries, in seconds, before it tries again to skip them.
	skipRest = 60
)

// Holder is a node that says that it holds the entries from Oldest up to Size.
type Holder struct {
	Address      string
	Oldest, Size uint64
}

// goneError says that the sources have moved on, and deleted the entries that come next here.
type goneError struct {
	from    uint64
	sources []string
	// far says that they do hold the entries, but so many that a snapshot is worth a try.
	far bool
}

func (e goneError) Error() string {
	if e.far {
		return fmt.Sprintf("entry %d is far behind %s", e.from, listed(e.sources))
	}
	return fmt.Sprintf("entry %d is no longer held by %s", e.from, listed(e.sources))
}

// Skip takes a snapshot if no source holds the next entry any more, or if they are very far ahead.
func (n *Node) Skip(ctx context.Context, sources []Holder) {
	var gone goneError
	if errors.As(n.checkGone(sources), &gone) {
		_ = n.takeSnapshot(ctx, gone) // It raises its own alarm, and the caller comes again.
	} else {
		n.cfg.Alarms.Clear(goneAlarm)
	}
}

// checkGone gives a goneError if a snapshot is the way on.
func (n *Node) checkGone(sources []Holder) error {
	from, now := n.cfg.Log.Head().Size, time.Now().Unix()
	var far, pruned []string
	held, maySkip := false, n.cfg.MaySkip != nil && n.cfg.MaySkip() && now-n.skippedAt.Load() > skipRest
	for _, s := range sources {
		if maySkip && s.Size > from+n.cfg.SkipBeyond {
			far = append(far, s.Address)
		}
		if s.Oldest > from {
			pruned = append(pruned, s.Address)
		}
		held = held || s.Oldest <= from && from < s.Size
	}
	switch {
	case len(far) > 0:
		n.skippedAt.Store(now)
		return goneError{from: from, sources: far, far: true}
	case len(pruned) > 0 && !held:
		return goneError{from: from, sources: pruned}
	}
	return nil
}

// takeSnapshot hands over to the snapshot, and says so plainly if that cannot be done.
func (n *Node) takeSnapshot(ctx context.Context, gone goneError) error {
	if !n.snapshotting.TryLock() {
		return gone
	}
	defer n.snapshotting.Unlock()
	err := error(gone)
	if n.cfg.Snapshot != nil {
		n.cfg.Logger.Info("taking a snapshot", "cause", gone)
		err = n.cfg.Snapshot(ctx, gone.sources)
	}
	if n.cfg.Log.Head().Size > gone.from {
		n.cfg.Alarms.Clear(goneAlarm)
	} else if gone.far {
		return nil // The entries are still there to copy.
	} else if err != nil && ctx.Err() == nil {
		n.cfg.Alarms.Raise(goneAlarm, gone.Error()+", and no snapshot could be taken: "+err.Error(),
			"it keeps trying; check that a node with a recent snapshot can be reached. Keep the data folder, which may be the last copy of its entries")
	}
	return err
}
