package replica

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"tally/internal/state"
	"tally/internal/storage/store"
	"tally/machine"
	"tally/verify"
)

// remakeEvery is the pause after a new copy has failed.
const remakeEvery = time.Second

// A copy that is behind the newest checkpoint replays the log for about as long as it would take to restore that, and then restores it.
const (
	leastReplay = 100 * time.Millisecond
	restoreRate = 200 << 20 // bytes a second, unless the last restore shows it to be slower
)

var errFarBehind = errors.New("it is quicker to restore the newest checkpoint")

// mirror is a voter's second copy of the state machine. Commands wait for every query of the machine that applies them,
// so a voter asks this one instead. The first query makes it from that machine's newest checkpoint, and each brings it
// up to date from the stored log, or makes it again if that is quicker. It is held to that machine's results, and to its hashes.
type mirror struct {
	r        *Replica
	restored bool // the other machine started from a snapshot, which no replay from index 0 may give

	// turns is a lock that a query holds one of, and that a change holds all of. It guards the fields below it.
	turns       *semaphore.Weighted
	applier     *state.Applier // nil until it is needed, and after a failure
	view        *View
	digests     *copyDigests
	restoreTook time.Duration
	doubted     bool // a copy has gone wrong before
	failure     error
	failedAt    time.Time

	frozen atomic.Uint64 // the newest checkpoint that the other machine has begun to hash

	mu      sync.Mutex
	source  source
	retired bool
}

const allTurns = math.MaxInt32

// source is the newest checkpoint of the machine that applies the log.
type source struct {
	*state.Checkpoint // nil if none has been hashed yet
	digests           []machine.Digest
	took              time.Duration // to hash it
}

func newMirror(r *Replica) *mirror { return &mirror{r: r, turns: semaphore.NewWeighted(allTurns)} }

// follow keeps a hashed checkpoint in place of the last.
func (m *mirror) follow(c *state.Checkpoint, parts []verify.Hash, took time.Duration) {
	next := source{Checkpoint: c, took: took}
	for _, part := range parts {
		next.digests = append(next.digests, part)
	}
	c.Hold()
	m.replace(next, false).release()
}

func (m *mirror) retire() { m.replace(source{}, true).release() }

// replace gives the source that is no longer needed. Its release may be slow, and so must not hold the lock.
func (m *mirror) replace(next source, retire bool) source {
	m.mu.Lock()
	defer m.mu.Unlock()
	if !m.retired {
		m.source, next, m.retired = next, m.source, retire
	}
	return next
}

// peek gives the source, whose snapshot the caller may not read.
func (m *mirror) peek() source {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.source
}

// newest gives the source, which the caller releases.
func (m *mirror) newest() source {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.source.Checkpoint != nil {
		m.source.Hold()
	}
	return m.source
}

func (s source) release() {
	if s.Checkpoint != nil {
		s.Release()
	}
}

func (s source) size() uint64 {
	if s.Checkpoint == nil {
		return 0
	}
	return s.Size
}

func (m *mirror) query(caller machine.Caller, query []byte) ([]byte, *View, error) {
	wanted := m.r.View()
	if err := m.enter(wanted.Size); err != nil {
		return nil, nil, fmt.Errorf("%w: its copy of the state for queries: %w", ErrNotReady, err)
	}
	defer m.turns.Release(1)
	view := m.view
	if view.Size == wanted.Size {
		view = wanted // It may have a later certificate.
	}
	answer, err := m.r.ask(m.applier.Machine(), caller, query)
	return answer, view, err
}

// enter takes one turn on a copy that has at least size entries, and is not known to be wrong.
func (m *mirror) enter(size uint64) error {
	ctx, cancel := context.WithTimeoutCause(m.r.life, m.r.patience(), errors.New("it is busy"))
	defer cancel()
	if m.turns.Acquire(ctx, 1) != nil {
		return context.Cause(ctx)
	}
	if m.applier != nil && m.view.Size >= size && m.compare(m.peek()) == nil {
		return nil
	}
	m.turns.Release(1)
	if m.turns.Acquire(ctx, allTurns) != nil {
		return context.Cause(ctx)
	}
	if err := m.update(); err != nil {
		m.turns.Release(allTurns)
		return err
	}
	m.turns.Release(allTurns - 1)
	return nil
}

// errDiffers is the machine's fault.
var errDiffers = errors.New("so the state machine is not deterministic, or its Restore does not undo its Snapshot")

func (m *mirror) compare(from source) error {
	for _, other := range []source{m.digests.origin, from} {
		if own, taken := m.digests.at(other.size()); taken && other.Checkpoint != nil && !slices.Equal(own, other.digests) {
			return fmt.Errorf("it has another state at index %d, %w", other.Size, errDiffers)
		}
	}
	return nil
}

// update brings the copy up to the view, or else makes a new one. It needs all turns.
func (m *mirror) update() error {
	from := m.newest()
	defer m.r.background.Go(from.release)
	view := m.r.View() // It is no older than the source.
	// A newer snapshot may delete the log before it.
	if m.applier != nil && m.report(m.compare(from)) == nil && m.view.Size >= m.r.snapshots.newest.Load() && m.report(m.advance(m.view.Size, view, from)) == nil {
		return nil
	}
	if time.Since(m.failedAt) < remakeEvery {
		return m.failure
	}
	if from.Checkpoint == nil && m.restored {
		m.applier = nil
		return errors.New("the state has yet to be hashed")
	}
	err := m.restore(from)
	if err == nil {
		err = m.advance(from.size(), view, from)
	}
	if m.failure = m.report(err); err != nil {
		m.failedAt = time.Now()
	}
	return err
}

// report drops a copy that has failed.
func (m *mirror) report(err error) error {
	if err != nil {
		m.applier = nil
	}
	if _, failed := errors.AsType[*state.Failure](err); failed || errors.Is(err, errDiffers) {
		m.doubted = true
		m.r.watch.mishap(m.r, alarmFaulty, "this voter's copy of the state for queries failed: "+err.Error(),
			"Mend the state machine. The voter makes the copy again from its next checkpoint, and refuses queries while that fails too.")
	}
	return err
}

// restore makes the copy from a checkpoint, or in its first state if the log has had none.
func (m *mirror) restore(from source) (err error) {
	defer state.Rescue(from.size(), &err)
	m.applier, m.digests = state.NewApplier(m.r.newMachine(queryCall)), newCopyDigests(from)
	m.applier.Watch = m.r.watchSnapshot(queryCall)
	if from.Checkpoint == nil {
		return nil
	}
	defer m.r.watch.call(queryCall, "Restore", slackFor(from.Snapshot.Size()))()
	defer func(started time.Time) { m.restoreTook = time.Since(started) }(time.Now())
	return m.applier.Restore(from.Size, from.Facts, from.Time, func(fresh machine.Machine) error {
		if err := fresh.Restore(io.NewSectionReader(from.Snapshot, 0, from.Snapshot.Size())); err != nil {
			return &state.Failure{Index: from.Size, Cause: fmt.Errorf("the state machine does not restore its own snapshot: %w", err)}
		}
		return nil
	})
}

// advance applies the stored log from an index on. The other machine may come to hash any checkpoint from its newest on.
func (m *mirror) advance(first uint64, view *View, from source) error {
	m.digests.dropBefore(from.size())
	var until time.Time
	if first < from.size() {
		until = time.Now().Add(max(leastReplay, m.restoreTook, time.Duration(from.Snapshot.Size())*(time.Second/restoreRate)))
		if m.awaitsRestored(from) {
			until = until.Add(from.took)
		}
	}
	err := m.r.store.Records(first, view.Size, func(index uint64, record store.Record) error {
		switch {
		case m.r.life.Err() != nil:
			return errClosing
		case index < from.size() && time.Now().After(until):
			return errFarBehind
		}
		if err := m.apply(index, record); err != nil || record.Entry.Kind != verify.KindCheckpoint || index < from.size() {
			return err
		}
		return m.digest(index, from)
	})
	if err != nil {
		return err
	}
	m.view = view
	return m.compare(from)
}

func (m *mirror) apply(index uint64, record store.Record) error {
	defer m.r.watch.call(queryCall, "an entry, in the copy for queries", 1)()
	outcome, err := m.applier.Apply(index, record.Entry, record.Entry.Leaf())
	if err == nil && !bytes.Equal(outcome, record.Result) {
		return fmt.Errorf("it gives another result for entry %d, %w", index, errDiffers)
	}
	return err
}
