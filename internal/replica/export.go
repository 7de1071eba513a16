package replica

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"time"

	"tally/internal/net/pki"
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

// ExportState sends the state at the next checkpoint, whether or not the voters agree on it, with the outcomes from an index on.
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
	for from = max(from, r.store.First()); err == nil && from <= e.manifest.Size; {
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
		case <-time.After(time.Second):
		case <-ctx.Done():
			return exported{}, fmt.Errorf("no checkpoint has come through the log, which takes two voters that vote: %w", context.Cause(ctx))
		}
	}
	return exported{}, r.haltError()
}
