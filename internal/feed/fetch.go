package feed

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"tally/verify"
)

// keepTime is how long a Fetcher keeps a connection that it has no use for.
const keepTime = idleTime / 3

// Fetcher gets entries that a node has verified before, and has since lost or left out, from
// whichever node has them. It needs no Node, so a store can be repaired before anything else runs.
// It is safe for concurrent use.
type Fetcher struct {
	dial      Dialer
	addresses func() []string

	mu    sync.Mutex
	turn  int
	kept  *source // saves a thin learner a handshake for each attachment
	timer *time.Timer
}

// NewFetcher returns a Fetcher that asks the nodes that addresses lists at the time, in order.
func NewFetcher(dial Dialer, addresses func() []string) *Fetcher {
	return &Fetcher{dial: dial, addresses: addresses}
}

// Fetch gets the entries from index from up to index to, with their attachments. check sees them in
// order, and must compare their leaves with what was verified: when it refuses a run, the rest is
// asked of the next node.
func (f *Fetcher) Fetch(ctx context.Context, from, to uint64, check func(first uint64, run verify.Run) error) error {
	want := &wanted{from, to, check}
	if s := f.keep(nil); s != nil && f.try(ctx, s, want) == nil {
		return nil
	}
	return f.tryEach(ctx, f.addresses(), want)
}

// Unchecked returns some entries from index from on, for a caller that checks them itself.
// Each call starts with another node, so calling again gets past one that lies.
func (f *Fetcher) Unchecked(ctx context.Context, from, to uint64) (list []verify.Entry, err error) {
	const maxBytes = 16 << 20
	addresses := f.addresses()
	f.mu.Lock()
	turn := f.turn % max(1, len(addresses))
	f.turn++
	f.mu.Unlock()
	ctx, enough := context.WithCancel(ctx)
	defer enough()
	bytes := 0
	err = f.tryEach(ctx, slices.Concat(addresses[turn:], addresses[:turn]), &wanted{from, to, func(_ uint64, run verify.Run) error {
		for i := range run.Len() {
			list = append(list, run.Entry(i))
		}
		if bytes += len(run.Bytes()); bytes > maxBytes {
			enough()
		}
		return nil
	}})
	if len(list) > 0 {
		return list, nil
	}
	return nil, err
}

// wanted is what is left of a fetch.
type wanted struct {
	from, to uint64
	check    func(first uint64, run verify.Run) error
}

func (f *Fetcher) tryEach(ctx context.Context, addresses []string, want *wanted) error {
	failures := []error{errNoSource}
	for _, address := range addresses {
		if ctx.Err() != nil {
			return ctx.Err()
		}
		s, err := open(context.WithoutCancel(ctx), f.dial, address)
		if err == nil {
			err = f.try(ctx, s, want)
		}
		if err == nil {
			return nil
		}
		failures = append(failures, fmt.Errorf("%s: %w", address, err))
	}
	return fmt.Errorf("fetching entry %d: %w", want.from, errors.Join(failures...))
}

// try keeps the source if it served everything, and hangs up otherwise.
func (f *Fetcher) try(ctx context.Context, s *source, want *wanted) error {
	stop := context.AfterFunc(ctx, s.hangUp)
	err := want.takeFrom(s)
	if stop() && err == nil {
		s = f.keep(s)
	}
	if s != nil {
		s.hangUp()
	}
	return err
}

// keep puts s aside for a while, and returns the source that was there.
func (f *Fetcher) keep(s *source) *source {
	f.mu.Lock()
	defer f.mu.Unlock()
	old := f.kept
	if old != nil && !f.timer.Stop() {
		old = nil // it has been hung up on
	}
	if f.kept = s; s != nil {
		f.timer = time.AfterFunc(keepTime, s.hangUp)
	}
	return old
}

func (w *wanted) takeFrom(s *source) error {
	if w.from >= w.to {
		return nil
	}
	if err := s.ask(request{From: w.from, To: w.to, Bare: true}); err != nil {
		return err
	}
	for {
		a, err := readArrival(s.conn, unexpected)
		if err != nil {
			return err
		}
		if a.end != nil && w.from == w.to {
			return nil
		}
		block, err := a.block(false)
		if err != nil {
			return err
		}
		if count := block.Len(); count == 0 || count > w.to-w.from {
			return forged(fmt.Errorf("%d entries where %d were asked for", count, w.to-w.from))
		}
		for _, run := range block.Runs {
			if err := w.check(w.from, run); err != nil {
				return err
			}
			w.from += uint64(run.Len())
		}
	}
}
