package replica

import (
	"context"
	"fmt"
	"sync"
	"time"

	"tally/internal/base/wait"
	"tally/internal/state"
	"tally/internal/storage/store"
)

const (
	// archiveRetry is the pause of a replay whose archive is out of reach, and the least between two replays.
	archiveRetry = 2 * time.Second
	// replayRest is how many times as long as a replay took the next one waits, since readers of what it cannot reach would keep it going.
	replayRest = 10
)

// archiveReplay runs a second state machine through the archive, from the genesis up to the first loss. It keeps only the trees that this proves.
type archiveReplay struct {
	mu       sync.Mutex
	replayed store.Anchor
	moved    chan struct{} // closed at its next step; nil while none runs
	stopped  error         // why the last one went no further
	notAgain time.Time
}

// SeveredOutcome returns the outcome of an entry that today's tree no longer proves. The first call starts a replay, which outlives it.
func (r *Replica) SeveredOutcome(ctx context.Context, e store.Severed) ([]byte, error) {
	for {
		replayed, moved, stopped := r.replayArchivePast(e.Index)
		if e.Index < replayed.Size() {
			return r.store.For(ctx).Replayed(replayed, e)
		} else if moved == nil {
			return nil, fmt.Errorf("a replay of the archive ends at index %d: %w", replayed.Size(), stopped)
		}
		select {
		case <-moved:
		case <-ctx.Done():
			return nil, fmt.Errorf("it is replaying the archive to prove the result of entry %d, and has reached index %d; try again later", e.Index, replayed.Size())
		}
	}
}

func (r *Replica) replayArchivePast(index uint64) (replayed store.Anchor, moved <-chan struct{}, stopped error) {
	p := &r.archiveReplay
	p.mu.Lock()
	defer p.mu.Unlock()
	if index >= p.replayed.Size() && p.moved == nil && time.Now().After(p.notAgain) {
		p.moved = make(chan struct{})
		go r.replayArchive() // It only reads, and ends with the replica's life.
	}
	return p.replayed, p.moved, p.stopped
}

func (r *Replica) replayArchive() {
	began, log := time.Now(), r.store.For(r.life)
	r.cfg.Logger.Warn("replaying the archive from the genesis, since it has lost the proof of a result that was asked for")
	applier := state.NewApplier(r.cfg.Machine(r.cfg.Genesis.Issuer))
	var at store.Anchor
	for {
		again, err := log.ReplayArchive(r.Trust().History(), &at, applier.Apply)
		if err == nil && at.Size() >= log.First() {
			again, err = false, store.PrunedError{First: log.First()}
		}
		if err != nil && (!again || !wait.Sleep(r.life, archiveRetry)) {
			r.archiveReplay.reach(at, err, time.Since(began))
			return
		}
		r.archiveReplay.reach(at, nil, 0)
	}
}

// reach notes a step. With an error it is the last of a replay that took so long.
func (p *archiveReplay) reach(at store.Anchor, stopped error, took time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if at.Size() > p.replayed.Size() {
		p.replayed = store.Anchor{Entries: at.Entries.Clone(), Results: at.Results.Clone()}
	}
	close(p.moved)
	if p.moved = make(chan struct{}); stopped != nil {
		p.moved, p.stopped, p.notAgain = nil, stopped, time.Now().Add(max(archiveRetry, replayRest*took))
	}
}
