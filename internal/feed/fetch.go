package feed

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"sync"
	"time"

	"tally/verify"
)

// keepTime is how long a Fetcher keeps a connection that it has no use for.
const keepTime = idleTime / 3

// callNext lets a thin learner's read get past seven silent learners, and to a voter, within its five seconds.
const callNext = 250 * time.Millisecond

// Fetcher gets entries that a node has verified before, and has since lost or left out, from
// whichever node has them. It needs no Node, so a store can be repaired before anything else runs.
// It is safe for concurrent use.
type Fetcher struct {
	// Lost are the entries that may come without their attachments. Set it before the first Fetch.
	Lost verify.Lost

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

type firstTryKey struct{}

// FirstTry marks a Fetch whose caller has refused no answer yet, however often others have asked for the same index.
func FirstTry(ctx context.Context) context.Context {
	return context.WithValue(ctx, firstTryKey{}, true)
}

// Fetch returns entries from index from on, with their attachments: up to index to, or about 16 MiB.
// The caller must compare them with the leaves that it has verified. If they differ it asks for
// the same index again, and that goes to another node.
func (f *Fetcher) Fetch(ctx context.Context, from, to uint64) ([]verify.Entry, error) {
	if from >= to {
		return nil, nil
	}
	addresses, kept := f.addresses(), f.keep(nil)
	asked := f.turnFor(from)
	if ctx.Value(firstTryKey{}) != nil {
		asked = 0
	}
	turn, stagger := asked%max(1, len(addresses)), callNext
	if asked > 0 { // The last answer may have been false, and a quick liar must not get ahead of every honest node.
		stagger = 2 * offerTime
	}
	if kept != nil && turn > 0 {
		kept.hangUp()
	} else if kept != nil {
		if list, _ := f.try(ctx, kept, from, to); len(list) > 0 {
			return list, nil
		}
	}
	failures := []error{errNoSource}
	for called := range f.call(ctx, slices.Concat(addresses[turn:], addresses[:turn]), stagger) {
		if called.err == nil {
			var list []verify.Entry
			if list, called.err = f.try(ctx, called.source, from, to); len(list) > 0 {
				return list, nil
			}
		}
		failures = append(failures, fmt.Errorf("%s: %w", called.address, called.err))
	}
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	return nil, fmt.Errorf("fetching entry %d: %w", from, errors.Join(failures...))
}

// callResult is a source, or why it could not be opened.
type callResult struct {
	address string
	source  *source
	err     error
}

// call opens the nodes in order, and gives each as it answers or fails. It calls the next once they have been silent for stagger.
func (f *Fetcher) call(ctx context.Context, addresses []string, stagger time.Duration) iter.Seq[callResult] {
	return func(yield func(callResult) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		results := make(chan callResult)
		for waiting := 0; waiting+len(addresses) > 0 && ctx.Err() == nil; {
			if len(addresses) > 0 {
				go f.open(ctx, addresses[0], results)
				addresses, waiting = addresses[1:], waiting+1
			}
			select {
			case result := <-results:
				if waiting--; !yield(result) {
					return
				}
			case <-time.After(stagger):
			case <-ctx.Done():
			}
		}
	}
}

// open hands over a source that may outlast ctx, or hangs up if that ends first.
func (f *Fetcher) open(ctx context.Context, address string, results chan<- callResult) {
	s, err := open(context.WithoutCancel(ctx), f.dial, address)
	select {
	case results <- callResult{address, s, err}:
	case <-ctx.Done():
		if err == nil {
			s.hangUp()
		}
	}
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
	list, err := s.bare(from, to, f.Lost)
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
func (s *source) bare(from, to uint64, lost verify.Lost) (list []verify.Entry, err error) {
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
		block, err := a.block(false, lost)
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
