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
	asked []uint64
	kept  *source // saves a thin learner a handshake for each attachment
	timer *time.Timer
}

// NewFetcher returns a Fetcher that asks the nodes that addresses lists at the time, in order.
func NewFetcher(dial Dialer, addresses func() []string) *Fetcher {
	return &Fetcher{dial: dial, addresses: addresses}
}

// Fetch returns entries from index from on, with their attachments: up to index to, or about 16 MiB.
// The caller must compare them with the leaves that it has verified. If they differ it asks for
// the same index again, and that goes to another node.
func (f *Fetcher) Fetch(ctx context.Context, from, to uint64) ([]verify.Entry, error) {
	if from >= to {
		return nil, nil
	}
	addresses, kept := f.addresses(), f.keep(nil)
	turn := f.turnFor(from) % max(1, len(addresses))
	if kept != nil && turn > 0 {
		kept.hangUp()
	} else if kept != nil {
		if list, _ := f.try(ctx, kept, from, to); len(list) > 0 {
			return list, nil
		}
	}
	failures := []error{errNoSource}
	for _, address := range slices.Concat(addresses[turn:], addresses[:turn]) {
		if ctx.Err() != nil {
			return nil, ctx.Err()
		}
		s, err := open(context.WithoutCancel(ctx), f.dial, address)
		if err == nil {
			var list []verify.Entry
			list, err = f.try(ctx, s, from, to)
			if len(list) > 0 {
				return list, nil
			}
		}
		failures = append(failures, fmt.Errorf("%s: %w", address, err))
	}
	return nil, fmt.Errorf("fetching entry %d: %w", from, errors.Join(failures...))
}

// turnFor counts how often an index has been asked for of late.
func (f *Fetcher) turnFor(index uint64) int {
	f.mu.Lock()
	defer f.mu.Unlock()
	turn := 0
	for _, asked := range f.asked {
		if asked == index {
			turn++
		}
	}
	f.asked = append(f.asked[max(0, len(f.asked)-255):], index)
	return turn
}

// try keeps the source if it served everything, and hangs up otherwise.
func (f *Fetcher) try(ctx context.Context, s *source, from, to uint64) ([]verify.Entry, error) {
	stop := context.AfterFunc(ctx, s.hangUp)
	list, err := s.bare(from, to)
	if stop() && err == nil {
		s = f.keep(s)
	}
	if s != nil {
		s.hangUp()
	}
	return list, err
}

// keep puts s aside for a while, and returns the source that was there.
func (f *Fetcher) keep(s *source) *source {
	f.mu.Lock()
	defer f.mu.Unlock()
	old := f.kept
	if old != nil && !f.timer.Stop() {
		old = nil // it has been hung up on
	}
	f.kept = s
	if s != nil {
		f.timer = time.AfterFunc(keepTime, s.hangUp)
	}
	return old
}

// bare reads a range without certificates. With an error it returns the entries before that.
func (s *source) bare(from, to uint64) (list []verify.Entry, err error) {
	if err := s.ask(request{From: from, To: to, Bare: true}); err != nil {
		return nil, err
	}
	for bytes := 0; bytes < inboxBytes; {
		a, err := readArrival(s.conn)
		if err != nil {
			return list, err
		}
		left := to - from - uint64(len(list))
		if a.end != nil && left == 0 {
			return list, nil
		}
		block, err := a.block(false)
		if err != nil {
			return list, err
		}
		if count := block.Len(); count == 0 || count > left {
			return nil, forged(fmt.Errorf("%d entries where %d were asked for", count, left))
		}
		for _, run := range block.Runs {
			for i := range run.Len() {
				list = append(list, run.Entry(i))
			}
		}
		bytes += a.bytes
	}
	return list, errors.New("that is enough for one call")
}
