package branch

import (
	"context"
	"errors"
	"fmt"
	"time"

	"tally/client"
	"tally/internal/base/wait"
)

const (
	retryAfter = time.Second
	// longPause is a time between updates that suggests that the branch has been cut off.
	longPause = 5 * time.Second
)

// follow keeps the books up to date. It gives up only if they cannot be written, or the voters have signed two histories.
func (b *branch) follow(ctx context.Context) error {
	for {
		from, err := b.books.Rewind()
		if err != nil {
			return err
		}
		if err := b.followFrom(ctx, from); err != nil || !wait.Sleep(ctx, retryAfter) {
			return err
		}
	}
}

func (b *branch) followFrom(ctx context.Context, from client.OwnerPosition) error {
	var heard time.Time
	for update, err := range b.reader.FollowOwner(ctx, client.OwnerQuery{From: from, Memos: !b.NoMemos}) {
		switch {
		case ctx.Err() != nil:
			return nil //nolint:nilerr // it was told to stop
		case errors.Is(err, client.ErrConflict):
			return err
		case err != nil:
			b.problem.Store(&err)
			b.warnings.Do(func() { b.Logger.Warn("no node feeds this branch; it answers from what it has", "reason", err) })
			return nil
		}
		if err := b.books.Apply(update, b.reader.Trust().History()); err != nil {
			return fmt.Errorf("store an update: %w", err)
		}
		if update.Afresh {
			b.Logger.Info("copying the accounts", "index", update.Verified.Index)
			heard = time.Time{}
		}
		if update.Whole == nil {
			continue
		}
		b.age.updated(update.Verified)
		if b.problem.Swap(nil) != nil || heard.IsZero() {
			b.Logger.Info("the accounts are up to date", "index", update.Verified.Index)
		}
		if b.announce(); time.Since(heard) > longPause {
			wait.Nudge(b.gaps)
		}
		heard = time.Now()
	}
	return nil
}
