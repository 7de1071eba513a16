package client

import (
	"context"
	"errors"
	"sync"
	"time"

	"connectrpc.com/connect/v2"

	"tally/internal/base/wait"
)

// givenUpFor is how long a voter that was awaited in vain is not awaited again. A caller may have hundreds of such reads to make.
const givenUpFor = 10 * time.Second

// believeUnlessPruned is believe for a caller that can do without old entries. Once two voters have pruned them, the third,
// which may keep more, gets only the spare time.
func believeUnlessPruned(ctx context.Context, r *Reader, fresh Freshness, q question[historyPage]) (historyPage, error) {
	asking, end := context.WithCancelCause(ctx)
	defer end(nil)
	var mu sync.Mutex
	pruned := map[string]bool{}
	value, err := believe(asking, r, fresh, func(ctx context.Context, n *node, d demand) (reply[historyPage], error) {
		value, err := q(ctx, n, d)
		if connect.CodeOf(err) == connect.CodeOutOfRange && r.seated(n) {
			mu.Lock()
			defer mu.Unlock()
			if pruned[n.address] = true; len(pruned) == 2 {
				go r.giveUp(asking, end, explain(ctx, n.address, err))
			}
		}
		return value, err
	})
	if cause := context.Cause(asking); !settled(err) && errors.Is(cause, ErrPruned) {
		err = cause
	}
	return value, err
}

func (r *Reader) giveUp(asking context.Context, end context.CancelCauseFunc, why error) {
	if last := r.givenUp.Load(); last == nil || time.Since(*last) > givenUpFor {
		if !wait.Sleep(asking, spareTime) {
			return
		}
		r.givenUp.Store(new(time.Now()))
	}
	end(why)
}
