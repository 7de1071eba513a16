package branch

import (
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"tally/internal/base/wait"
	"tally/internal/branch/books"
)

// keep writes the books, and starts them afresh whenever anything meets damage.
// It waits for the voters first, since a branch that is cut off does better with what is still whole than with nothing.
func (b *branch) keep(ctx context.Context) error {
	for rest := retryAfter; ; rest = min(2*rest, longestRest) {
		err := b.keepUntilDamaged(ctx)
		if !errors.Is(err, books.ErrDamaged) {
			return err
		}
		b.Logger.Error("the disk has not given back what was stored; the branch will copy everything again once it reaches the voters", "reason", err, "not_before", rest)
		if !wait.Sleep(ctx, rest) || !b.raiseFloor(ctx) {
			return nil
		}
		keptAs, err := b.books.StartAfresh()
		if err != nil {
			return fmt.Errorf("replace the damaged file: %w", err)
		}
		b.Logger.Warn("the damaged file is set aside; delete it once the histories have no gaps", "path", keptAs)
	}
}

func (b *branch) keepUntilDamaged(ctx context.Context) error {
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.Go(func() error { return b.follow(ctx) })
	tasks.Go(func() error { return b.backfill(ctx) })
	tasks.Go(func() error {
		damaged := b.books.Damaged()
		wait.For(ctx, damaged.Done())
		return context.Cause(damaged)
	})
	return tasks.Wait()
}
