package feed

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"tally/internal/net/transport"
)

func TestFetcherDoesNotWaitOutASilentNodeBeforeItAsksTheNext(t *testing.T) {
	t.Parallel()
	inSimulatedTime(t, func(t *testing.T, c *cluster) {
		c.withVoters()
		c.fill(10)
		var silent, most atomic.Int64
		answering := c.learner("asker").cfg.Dial
		dial := func(ctx context.Context, address, protocol string) (*transport.Conn, error) {
			if address != "paused" {
				return answering(ctx, address, protocol)
			}
			most.Store(max(most.Load(), silent.Add(1)))
			defer silent.Add(-1)
			<-ctx.Done()
			return nil, errors.New("it says nothing")
		}
		f := NewFetcher(dial, func() []string { return []string{"paused", "paused", "paused", c.voters[0].cfg.Address} })
		for reader, ctx := range []context.Context{t.Context(), FirstTry(t.Context())} { // Both want the same entry.
			if list, err := f.Fetch(ctx, 1, 2); err != nil || len(list) != 1 || most.Load() < 2 {
				t.Errorf("reader %d got %d entries, with %d silent nodes called at once: %v", reader, len(list), most.Load(), err)
			}
			if kept := f.keep(nil); kept != nil {
				kept.hangUp()
			}
			for silent.Load() > 0 {
				time.Sleep(time.Millisecond)
			}
			most.Store(0)
		}
	})
}
