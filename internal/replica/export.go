package replica

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"time"

	"tally/internal/credentials/pki"
	"tally/internal/replica/snapshot"
	"tally/internal/state"
	"tally/internal/storage/store"
	"tally/machine"
	"tally/verify"
)

// Piece is one message of an exported state: its manifest, a part of its snapshot, or else a span of the log.
type Piece struct {
	Manifest, Part []byte
	Span           store.Span
	Outcomes       [][]byte
}

// exported is a hashed checkpoint that is held for an export.
type exported struct {
	manifest   snapshot.Manifest
	checkpoint *state.Checkpoint
}

// offerExport hands a checkpoint to an export that is waiting, if one is.
func (r *Replica) offerExport(m snapshot.Manifest, c *state.Checkpoint) {
	c.Hold()
	select {
	case r.exports <- exported{m, c}:
	default:
		c.Release()
	}
}

// promptCheckpoint has a checkpoint logged soon, even if no command comes.
func (r *Replica) promptCheckpoint() {
	if s := r.state.Load(); s != nil && r.cfg.Voter {
		s.unhashed.Store(true)
	} else {
		r.barriers.request()
	}
}

// ExportState sends the state at the next checkpoint, or as it stands if none comes, with the outcomes from an index on.
// The voters need not agree on it.
func (r *Replica) ExportState(ctx context.Context, from uint64, send func(Piece) error) error {
	release, err := r.snapshots.server.Exports.Take(pki.IdentityFrom(ctx))
	if err != nil {
		return fmt.Errorf("this node cannot export its state now: %w", err)
	}
	defer release()
	e, err := r.awaitExport(ctx)
	if err != nil {
		return err
	}
	parts, done := r.spool(ctx, e)
	defer done()
	r.snapshotSoon.Store(true) // If no replay gives this state, a restart needs a snapshot of it.
	manifest, err := json.Marshal(e.manifest)
	if err == nil {
		err = send(Piece{Manifest: manifest})
	}
	for offset := int64(0); err == nil && offset < e.manifest.Bytes; offset += machine.PartSize {
		part := make([]byte, min(machine.PartSize, e.manifest.Bytes-offset))
		if n, failure := parts.ReadAt(part, offset); n < len(part) {
			return fmt.Errorf("read the snapshot: %w", failure)
		}
		err = send(Piece{Part: part})
	}
	for from = max(from, r.store.First()); err == nil && from < min(e.manifest.Size+1, r.store.Size()); {
		var piece Piece
		if piece, err = r.span(from); err == nil {
			from, err = piece.Span.Certificate.Size, send(piece)
		}
	}
	return err
}

// spool moves an export's state to the disk and releases its checkpoint, which under load would soon cost a second copy of the
// state in memory. If the disk has no room to spare, the checkpoint is held until done, since an export may be a node's only way back.
func (r *Replica) spool(ctx context.Context, e exported) (parts io.ReaderAt, done func()) {
	const spareCopies = 8
	if size := e.manifest.Bytes; r.store.Status().Space.Free/spareCopies > uint64(size) {
		if file, err := r.snapshots.folder.Spool(ctx, e.manifest, e.checkpoint.Snapshot, max(takeRate, size/takeSeconds)); err == nil {
			e.checkpoint.Release()
			return file, func() { _ = file.Discard() } // The next start deletes what is left.
		}
	}
	return e.checkpoint.Snapshot, e.checkpoint.Release
}

func (r *Replica) span(from uint64) (Piece, error) {
	located, err := r.store.Locate(from, verify.MaxPayload)
	if err != nil {
		return Piece{}, err
	}
	span, err := located.Read()
	return Piece{Span: span, Outcomes: located.Results()}, err
}

func (r *Replica) awaitExport(ctx context.Context) (exported, error) {
	const patience = 30 * time.Second
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for r.haltError() == nil {
		r.promptCheckpoint()
		select {
		case e := <-r.exports:
			return e, nil
		case <-time.After(checkpointPatience):
			if e, taken := r.exportPresent(); taken {
				return e, nil
			}
		case <-ctx.Done():
			return exported{}, fmt.Errorf("this node is still loading or hashing its own state: %w", context.Cause(ctx))
		}
	}
	return exported{}, r.haltError()
}

// checkpointPatience is how long an export waits for a checkpoint. That takes a quorum, which may be what the export is to bring back.
const checkpointPatience = 3 * time.Second

// exportPresent hashes the state at the end of the log. No seat logs that hash.
func (r *Replica) exportPresent() (e exported, taken bool) {
	s := r.state.Load()
	if s == nil {
		return e, false
	}
	if e.checkpoint = s.freezePresent(); e.checkpoint == nil {
		return e, false
	}
	var err error
	if e.manifest, _, err = s.describe(e.checkpoint); err != nil {
		e.checkpoint.Release()
		return exported{}, false
	}
	s.hashing.Store(false)
	r.nudge()
	return e, true
}

// freezePresent sets hashing. It gives nil if that is set, or if the state has yet to match a hash that it has passed over.
func (s *instance) freezePresent() *state.Checkpoint {
	s.r.writing.Lock()
	defer s.r.writing.Unlock()
	s.r.reading.Lock()
	defer s.r.reading.Unlock()
	s.mu.Lock()
	unmatched := s.lacksTarget()
	s.mu.Unlock()
	if unmatched || s.retired.Load() || s.r.haltError() != nil || !s.hashing.CompareAndSwap(false, true) {
		return nil
	}
	defer s.r.watch.call(stateCall, "Snapshot", 1)()
	c, err := s.applier.Freeze(s.r.View().Size)
	if err != nil {
		s.retire()
		_ = s.r.haltOn(err)
	}
	return c
}
