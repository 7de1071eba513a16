package replica

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"runtime/debug"
	"sync"
	"time"

	"tally/internal/state"
	"tally/internal/storage/store"
	"tally/machine"
)

// Query asks the state machine, and returns the view that the answer is exactly of. That view is
// no older than one that Fresh returned earlier, and comes with the machine's own errors too.
func (r *Replica) Query(caller machine.Caller, query []byte) ([]byte, *View, error) {
	s := r.state.Load()
	if err := r.checkReadable(r.View()); err != nil || s == nil {
		return nil, nil, cmp.Or(err, ErrNotReady)
	}
	if r.cfg.Voter && !r.quick {
		return s.mirror.query(r, caller, query)
	}
	r.reading.RLock()
	defer r.reading.RUnlock()
	v, s := r.View(), r.state.Load()
	if err := r.checkReadable(v); err != nil || s == nil {
		return nil, nil, cmp.Or(err, ErrNotReady)
	}
	answer, err := r.ask(s.applier.Machine(), caller, query)
	return answer, v, err
}

// ask blames a panic on the query, since its sender would otherwise take it to every other node.
func (r *Replica) ask(m machine.Machine, caller machine.Caller, query []byte) (answer []byte, err error) {
	defer r.times.query.add(time.Now())
	defer func() {
		if p := recover(); p != nil {
			answer, err = nil, fmt.Errorf("%w: the state machine failed on it; the node's log says why", machine.ErrBadQuery)
			if r.watch.mishap(r, alarmQueryPanic, fmt.Sprintf("a query of %q made the state machine panic: %v", caller.Name, p),
				"The query was refused, and the node goes on. Mend the state machine; the node's log has the stack.") {
				r.cfg.Logger.Error("the state machine panicked in Query", "caller", caller.Name, "panic", p, "stack", string(debug.Stack()))
			}
		}
	}()
	return m.Query(caller, query)
}

// mirror is a voter's second copy of the state machine. Commands wait for every query of the machine that applies them,
// so a voter asks this one instead. It is made by the first query, and each brings it up to date from the stored log.
type mirror struct {
	mu      sync.RWMutex
	applier *state.Applier // nil until it is needed, and after a failure
	view    *View
}

func (m *mirror) query(r *Replica, caller machine.Caller, query []byte) ([]byte, *View, error) {
	wanted := r.View()
	for {
		m.mu.RLock()
		if m.applier != nil && m.view.Size >= wanted.Size {
			break
		}
		m.mu.RUnlock()
		// A newer snapshot deletes the last one, and perhaps the log after it.
		snapshot := r.snapshots.newest.Load()
		if err := m.catchUp(r, snapshot, wanted.Size); err != nil && snapshot == r.snapshots.newest.Load() {
			return nil, nil, fmt.Errorf("%w: its copy of the state for queries: %w", ErrNotReady, err)
		}
	}
	defer m.mu.RUnlock()
	view := m.view
	if view.Size == wanted.Size {
		view = wanted // It may have a later certificate.
	}
	answer, err := r.ask(m.applier.Machine(), caller, query)
	return answer, view, err
}

func (m *mirror) catchUp(r *Replica, snapshot, size uint64) (err error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.applier != nil && m.view.Size >= size {
		return nil
	}
	view, applier, from := r.View(), m.applier, snapshot
	m.applier = nil
	if applier != nil && m.view.Size >= snapshot {
		from = m.view.Size
	} else if applier, err = r.restoreCopy(snapshot); err != nil {
		return err
	}
	err = r.store.Records(from, view.Size, func(index uint64, record store.Record) error {
		outcome, err := applier.Apply(index, record.Entry)
		if err == nil && !bytes.Equal(outcome, record.Result) {
			return fmt.Errorf("it gives another result for entry %d, so the state machine is not deterministic", index)
		}
		return err
	})
	if err == nil {
		m.applier, m.view = applier, view
	}
	return err
}

// restoreCopy makes a machine from the snapshot at an index, or in its first state if that is zero.
func (r *Replica) restoreCopy(size uint64) (*state.Applier, error) {
	applier := state.NewApplier(r.cfg.Machine(r.cfg.Genesis.Issuer))
	if size == 0 {
		return applier, nil
	}
	file, err := r.snapshots.folder.Open(size)
	if err != nil {
		return nil, err
	}
	err = applier.Restore(size, state.NewFacts(file.Manifest.Facts), file.Manifest.Time, file.Restore)
	return applier, errors.Join(err, file.Close())
}
