package cli

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"tally/client"
	"tally/internal/ops/bulk"
	"tally/internal/ops/bulkfile"
	"tally/ledger"
)

// fileAssets asks a cluster about the assets of a file that is being read.
type fileAssets struct {
	ctx      context.Context
	reader   *client.Reader
	patience time.Duration
	// anyVersion takes a ledger that is too old to be asked for one that knows nothing.
	anyVersion bool
	seen       atomic.Uint64 // the index of the first answer
}

// askAssets passes a barrier only for the first question. An account's asset never changes.
func askAssets[K, A any](f *fileAssets, ask func(context.Context, K, client.Freshness) (A, client.Verified, error), key K) (_ A, found bool, _ error) {
	ctx, cancel := f.reader.WithPatience(f.ctx, f.patience)
	defer cancel()
	seen := f.seen.Load()
	answer, verified, err := ask(ctx, key, client.Freshness{Barrier: seen == 0, MinIndex: seen})
	switch {
	case err == nil:
		f.seen.CompareAndSwap(0, verified.Index)
		return answer, true, nil
	case isAny(err, client.ErrNotFound, client.ErrDenied), errors.Is(err, client.ErrInvalid) && f.anyVersion:
		return answer, false, nil
	case errors.Is(err, client.ErrInvalid):
		return answer, false, bulk.ErrNotUpgraded
	}
	return answer, false, clientExit(fmt.Errorf("nothing was sent, since its asset could not be read: %w", err))
}

func (f *fileAssets) Named(code string) (ledger.Asset, error) {
	asset, _, err := askAssets(f, f.reader.Asset, code)
	return asset, err
}

func (f *fileAssets) OfAccount(account uint64) (ledger.Asset, bool, error) {
	return askAssets(f, f.reader.AssetOf, account)
}

func (f *fileAssets) OfHold(hold ledger.HoldID) (ledger.Asset, bool, error) {
	state, found, err := askAssets(f, f.reader.Hold, hold)
	if !found && err == nil {
		state, found, err = askAssets(f, f.endedHold, hold)
	}
	if !found {
		return ledger.Asset{}, false, err
	}
	return f.OfAccount(state.From)
}

// endedHold reads the entry that placed a hold, so that a file is read alike before and after its posts.
func (f *fileAssets) endedHold(ctx context.Context, id ledger.HoldID, fresh client.Freshness) (_ ledger.HoldState, _ client.Verified, err error) {
	var placed client.Found
	if id.Reference != "" {
		placed, err = f.reader.FindReference(ctx, id.Placer, ledger.Reference{Text: id.Reference}, fresh)
	} else {
		placed, err = f.reader.Entry(ctx, id.Index, fresh)
	}
	if err != nil && !isAny(err, client.ErrForgotten, client.ErrPruned) {
		return ledger.HoldState{}, placed.Verified, err
	}
	command, _ := ledger.ParseCommand(placed.Entry.Command)
	plain, _ := ledger.Unwrap(command)
	if hold, is := plain.(ledger.Hold); is && err == nil {
		return ledger.HoldState{From: hold.From, To: hold.To}, placed.Verified, nil
	}
	return ledger.HoldState{}, placed.Verified, client.ErrNotFound
}

// loadFile reads a file that no batch is to pay now. With no connection, it is read without its assets.
func (a *app) loadFile(ctx context.Context, format *fileFlags, path string, use func(*bulkfile.File) error) error {
	read := func() error {
		file, err := format.load(path)
		if err != nil {
			return err
		}
		return use(file)
	}
	if _, err := a.findConnection(); errors.Is(err, errNoConnection) {
		return read()
	}
	return a.withReader("", func(r *client.Reader) error {
		format.Assets = &fileAssets{ctx: ctx, reader: r, patience: a.timeout, anyVersion: true}
		return read()
	})
}
