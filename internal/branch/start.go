package branch

import (
	"context"

	"tally/internal/base/wait"
)

// getReady finds the floor, and says when the branch has reached it.
func (b *branch) getReady(ctx context.Context) error {
	if !b.TrustDisk && !b.raiseFloor(ctx) {
		return nil
	}
	for changed := *b.changed.Load(); b.books.Read(b.checkReady) != nil; changed = *b.changed.Load() {
		select {
		case <-changed:
		case <-ctx.Done():
			return nil
		}
	}
	b.Logger.Info("the branch is ready")
	return nil
}

// raiseFloor waits until a barrier passes, or ctx ends. Whatever the branch has shown so far lies before that barrier.
func (b *branch) raiseFloor(ctx context.Context) bool {
	b.raising.Lock()
	defer b.raising.Unlock()
	for {
		asking, cancel := context.WithTimeout(ctx, 2*maxWait)
		fresh, err := b.barrier(asking)
		cancel()
		if err == nil {
			b.floor.Store(fresh.MinIndex)
			b.announce()
			return true
		}
		if !wait.Sleep(ctx, retryAfter) {
			return false
		}
	}
}
