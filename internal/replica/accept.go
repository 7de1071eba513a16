package replica

import (
	"cmp"
	"errors"
	"time"

	"tally/internal/base/wait"
	"tally/internal/state"
	"tally/internal/storage/store"
	"tally/verify"
)

// Accept verifies a block, then applies, stores and shows it. The block may overlap the prefix;
// one that adds nothing gives verify.ErrStale. at[i] is where the store already holds run i, or at is nil.
//
// It waits while the disk is full, or needs a snapshot first, or while the state is being rebuilt. ErrHalted is this node's own
// trouble. Any other error is the block's fault, and has changed nothing.
func (r *Replica) Accept(b verify.Block, at []store.Position) (verify.Verified, error) {
	for {
		verified, err := r.tryAccept(b, at)
		if !errors.Is(err, errWait) {
			return verified, err
		}
		if !wait.Sleep(r.life, dutyEvery) {
			return verify.Verified{}, errClosing
		}
	}
}

var errWait = errors.New("no block can be taken now")

func (r *Replica) tryAccept(b verify.Block, at []store.Position) (verify.Verified, error) {
	// Any wait for the disk happens here, where it keeps no query out.
	room := r.store.Ready()
	r.writing.Lock()
	defer r.writing.Unlock()
	s, view := r.state.Load(), r.View()
	switch {
	case r.haltError() != nil:
		return verify.Verified{}, r.haltError()
	case s == nil || s.holdsLog() || errors.Is(room, store.ErrFull) || errors.Is(room, store.ErrStopping):
		return verify.Verified{}, errWait
	case room != nil:
		return verify.Verified{}, r.haltOn(room)
	}
	fresh, at := trim(b, at, view.Size)
	_, verified, err := view.Trust.Extend(fresh)
	if err != nil {
		return verify.Verified{}, r.examine(b, err)
	}
	if err := r.commit(s, verified, at); err != nil {
		return verify.Verified{}, err
	}
	r.checkSuspects()
	return verified, nil
}

// trim drops the entries before index size.
func trim(b verify.Block, at []store.Position, size uint64) (verify.Block, []store.Position) {
	if b.First >= size {
		return b, at
	}
	rest := b.From(size)
	var moved []store.Position
	for i, position := range at {
		if position != 0 {
			position += store.Position(len(b.Runs[i].Bytes()) - len(rest.Runs[i].Bytes()))
		}
		moved = append(moved, position)
	}
	return rest, moved
}

func (r *Replica) commit(s *instance, v verify.Verified, at []store.Position) error {
	b, received := v.Block(), time.Now()
	r.watch.busy.Store(b.First + 1) // A query may hold the lock.
	r.reading.Lock()
	defer r.reading.Unlock()
	r.watch.busy.Store(0) // So that a wait for the disk does not count.
	var failure error
	err := r.store.AppendApplying(v, at, func(early store.Early) (outcomes [][]byte) {
		r.watch.busy.Store(b.First + 1)
		defer r.watch.busy.Store(0)
		defer r.times.apply.add(time.Now())
		outcomes, failure = s.applyBlock(b, early) // The store refuses a block that lacks its outcomes.
		return outcomes
	})
	err = cmp.Or(failure, err)
	if err == nil {
		err = r.checkFloor(b.First, v.Trust())
	}
	passed := s.takePassed()
	if err == nil {
		if len(passed) > 0 {
			r.exposure.gate.PassBarrier() // Every nonce of this process was chosen after it started.
		}
		view := newView(v.Trust(), b.Certificate, b.Order).of(s.applier)
		view.received = received
		if len(passed) > 0 {
			r.suspension.pass(&view, passed[len(passed)-1], r.View())
		}
		err = r.publish(view)
	}
	if err != nil {
		s.retire() // It is ahead of the view for good.
		return r.haltOn(err)
	}
	r.recent.add(r.View())
	s.stored()
	if len(passed) > 0 {
		s.fixTarget()
		r.compareClocks(passed[len(passed)-1], r.View())
	}
	r.noteCurrent()
	for _, p := range passed {
		close(p.passed)
	}
	return nil
}

func (r *Replica) haltOn(err error) error {
	if errors.Is(err, ErrDropsExposed) {
		return r.halt("exposed_prefix_dropped", err, "Keep this data folder as evidence, and see docs/successor.md.")
	}
	if errors.Is(err, state.ErrTooNew) {
		return r.halt("build_too_old", err, "Restart the node with the build that the voters run. It goes on from that entry.")
	}
	if failure, ok := errors.AsType[*state.Failure](err); ok {
		r.cfg.Logger.Error("the state machine failed", "index", failure.Index, "cause", failure.Cause, "stack", string(failure.Stack))
		return r.halt("machine_failed", err, "Every node stops at this entry. Mend the state machine so that it handles the entry, and restart with that build. The node's log has the stack.")
	}
	return r.halt("replica_stopped", restartError{err}, "The node exits, and recovers at its next start. If this repeats, check the data disk.")
}

// restartError is a cause of a halt that a new start may well not meet, so Run ends with it.
type restartError struct{ error }

func (e restartError) Unwrap() error { return e.error }
