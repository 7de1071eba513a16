package replica

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"

	"tally/internal/replica/snapshot"
	"tally/internal/storage/store"
	"tally/machine"
	"tally/verify"
)

// Exporter starts another node's ExportState, and returns what gives its pieces, and then io.EOF.
type Exporter func(from uint64) (next func() (Piece, error), _ error)

// AdoptState makes the data folder of a stopped node start from another node's state, and returns that state.
// It needs cfg's Genesis, Store, FS, Dir and Thin. The log stays, and entries that it lacks are verified as ever.
// The state and the results are the other node's word until two seats have logged their hash.
//
// The snapshot is named last. If this stops before that, the node's next start replays its log and so undoes the rest.
func AdoptState(ctx context.Context, cfg Config, export Exporter) (verify.State, error) {
	if cfg.Store.Damaged() || cfg.Store.Restored() {
		return verify.State{}, errors.New("the data folder has been damaged or restored; let the node start once first")
	}
	view, err := (&Replica{cfg: cfg, store: cfg.Store}).storedView()
	if err != nil {
		return verify.State{}, err
	}
	folder, err := snapshot.OpenFolder(cfg.FS, cfg.Dir)
	if err != nil {
		return verify.State{}, err
	}
	own, err := folder.List()
	if err != nil {
		return verify.State{}, err
	}
	from := cfg.Store.First()
	if len(own) > 0 { // No replay has touched the results before the oldest snapshot.
		from = max(from, min(slices.Min(own), view.Size))
	}
	next, err := export(from)
	if err != nil {
		return verify.State{}, err
	}
	a := adoption{store: cfg.Store, thin: cfg.Thin, trust: view.Trust, next: next}
	for _, size := range own {
		if size <= view.Size {
			a.least = max(a.least, size)
		}
	}
	state, err := a.run(ctx, folder)
	for _, size := range own {
		if err == nil && size > state.Size {
			err = folder.Remove(size)
		}
	}
	return state, err
}

type adoption struct {
	store *store.Store
	thin  bool
	trust verify.Trust
	next  func() (Piece, error)
	least uint64 // this node's newest snapshot, which no replay from an older state may give again

	corrected     [][]byte // the outcomes from the first that differs here
	correctedFrom uint64
}

func (a *adoption) run(ctx context.Context, folder *snapshot.Folder) (verify.State, error) {
	var manifest snapshot.Manifest
	first, err := a.next()
	if err == nil {
		err = json.Unmarshal(first.Manifest, &manifest)
	}
	if err != nil {
		return verify.State{}, err
	}
	state, err := manifest.State()
	if err != nil {
		return state, err
	}
	if state.Size < a.least {
		return state, fmt.Errorf("the other node is at index %d, behind the snapshot here at %d; let it catch up, or choose another", state.Size, a.least)
	}
	draft, err := folder.Take(ctx, manifest, arriving{next: a.next}, snapshot.AtOnce)
	if err != nil {
		return state, err
	}
	if err := a.takeLog(state); err != nil {
		return state, errors.Join(err, draft.Discard())
	}
	return state, draft.Commit(manifest)
}

// arriving is a snapshot whose parts can be read once, in order.
type arriving struct {
	machine.Snapshot
	next func() (Piece, error)
}

func (s arriving) ReadAt(b []byte, _ int64) (int, error) {
	piece, err := s.next()
	return copy(b, piece.Part), err
}

func (a *adoption) takeLog(state verify.State) error {
	piece, err := a.next()
	for ; err == nil; piece, err = a.next() {
		if err := a.takeSpan(piece); err != nil {
			return err
		}
	}
	if !errors.Is(err, io.EOF) {
		return err
	}
	if err := a.correct(); err != nil {
		return err
	}
	trees, err := a.store.Anchor(state.Size)
	if err != nil {
		return err
	}
	if trees.Entries.Root() != state.Log || trees.Results.Root() != state.Results {
		return fmt.Errorf("the log or the results here differ before what the other node holds; empty this data folder instead: %w", verify.ErrProof)
	}
	return a.store.Sync()
}

func (a *adoption) takeSpan(piece Piece) error {
	first, size := piece.Span.First, a.trust.Size()
	if first > size {
		return fmt.Errorf("the other node's log starts at index %d, and this one ends at %d; empty this data folder instead", first, size)
	}
	held := min(uint64(len(piece.Outcomes)), size-first)
	for i, outcome := range piece.Outcomes[:held] {
		if err := a.compare(first+uint64(i), outcome); err != nil {
			return err
		}
	}
	if held == uint64(len(piece.Outcomes)) {
		return nil
	}
	block, err := piece.Span.Block()
	if err != nil {
		return err
	}
	block = block.From(size)
	if !a.thin && a.trust.History().Genesis().Lost().Stripped(block.First, block.Runs...) {
		return errors.New("the other node is thin, and this one needs the attachments of the entries that it lacks; take the state from a full node")
	}
	var verified verify.Verified
	if a.trust, verified, err = a.trust.Extend(block); err != nil {
		return err
	}
	if err := a.correct(); err != nil {
		return err
	}
	return a.store.Append(verified, nil, piece.Outcomes[held:])
}

func (a *adoption) compare(index uint64, outcome []byte) error {
	if len(a.corrected) == 0 {
		own, err := a.store.Outcome(index)
		if err != nil || bytes.Equal(own.Append(nil), outcome) {
			return err
		}
		a.correctedFrom = index
	}
	a.corrected = append(a.corrected, outcome)
	if len(a.corrected) == maxCorrections {
		return a.correct()
	}
	return nil
}

func (a *adoption) correct() error {
	corrected := a.corrected
	a.corrected = nil
	if len(corrected) == 0 {
		return nil
	}
	return a.store.ReplaceResults(a.correctedFrom, corrected)
}
