package health

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"tally/internal/base/wait"
)

const watchEvery = 250 * time.Millisecond

// ErrStopping is the cause with which a node that stops ends the contexts of its streams.
var ErrStopping = errors.New("this node is stopping; go on at another")

// watches share one look at the node, so that any number of them cost as much as one.
type watches struct {
	look    func() (well bool)
	looking chan struct{} // held by the watch whose turn it is

	mu      sync.Mutex
	last    bool
	changed chan struct{} // closed when last does
}

func newWatches(look func() bool) *watches {
	return &watches{look: look, looking: make(chan struct{}, 1), changed: make(chan struct{})}
}

// follow tells how the node is, and then each change, until ctx ends.
func (w *watches) follow(ctx context.Context, tell func(well bool) error) error {
	for first, told := true, false; ctx.Err() == nil; first = false {
		well, changed := w.refresh()
		if first || well != told {
			if err := tell(well); err != nil {
				return err
			}
		}
		told = well
		w.await(ctx, changed)
		if told && errors.Is(context.Cause(ctx), ErrStopping) {
			return cmp.Or(tell(false), ctx.Err())
		}
	}
	return ctx.Err()
}

// refresh looks at the node now. The channel is closed once a later look finds it otherwise.
func (w *watches) refresh() (well bool, changed <-chan struct{}) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if now := w.look(); now != w.last {
		close(w.changed)
		w.last, w.changed = now, make(chan struct{})
	}
	return w.last, w.changed
}

// await returns once changed is closed, or ctx ends.
func (w *watches) await(ctx context.Context, changed <-chan struct{}) {
	select {
	case <-ctx.Done():
	case <-changed:
	case w.looking <- struct{}{}:
		defer func() { <-w.looking }()
		for same := true; same && wait.Sleep(ctx, watchEvery); {
			_, next := w.refresh()
			same = next == changed
		}
	}
}
