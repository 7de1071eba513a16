package backup

import (
	"context"
	"errors"
	"slices"
	"sync"

	"tally/internal/store"
	"tally/verify"
)

const (
	spanBytes  = 1 << 20 // of the log are read and verified at a time
	spansAhead = 4
)

// start proves from the genesis that the store's base is a prefix of the certified log.
func start(s *store.Store, genesis verify.Genesis) (verify.Trust, error) {
	history, err := verify.NewHistory(genesis)
	if err != nil || s.First() == 0 {
		return verify.NewTrust(history), err
	}
	last, ok := s.Last()
	if !ok {
		return verify.Trust{}, errors.New("the node has just taken a snapshot, and holds no certificate yet; try again once it has caught up")
	}
	c := last.Certificate
	ahead := func(h verify.Handover) bool { return h.Membership.Epoch > c.Epoch }
	history, historyErr := history.Advance(slices.DeleteFunc(s.Handovers(), ahead)...)
	base, baseErr := s.Anchor(s.First())
	proof, proofErr := s.ProveConsistency(store.EntryTree, s.First(), c.Size)
	if err := errors.Join(historyErr, baseErr, proofErr); err != nil {
		return verify.Trust{}, err
	}
	return verify.Resume(history, base.Entries, proof, c)
}

// walk verifies all of the store's blocks, and gives each to yield with its results.
func walk(ctx context.Context, s *store.Store, genesis verify.Genesis, yield func(verify.Verified, [][]byte) error) error {
	trust, err := start(s, genesis)
	if err != nil {
		return err
	}
	reading, stop := context.WithCancel(ctx)
	var tasks sync.WaitGroup
	defer tasks.Wait()
	defer stop()
	stretches := make(chan *stretch, spansAhead)
	from, tail := trust.Size(), trust.Tail()
	tasks.Go(func() {
		defer close(stretches)
		readAhead(reading, s, from, tail, &tasks, stretches)
	})
	for next := range stretches {
		if <-next.ready; next.err != nil {
			return next.err
		}
		var v verify.Verified
		if trust, v, err = trust.Extend(next.block); err == nil {
			err = yield(v, next.results)
		}
		if err != nil {
			return err
		}
	}
	return ctx.Err()
}

// stretch is one span of the log, which is hashed while earlier ones are verified.
type stretch struct {
	block   verify.Block
	results [][]byte
	err     error
	ready   chan struct{}
}

// readAhead sends the spans after a tail in order, up to the store's last one or the first that cannot be read.
func readAhead(ctx context.Context, s *store.Store, from uint64, tail verify.Tail, tasks *sync.WaitGroup, out chan<- *stretch) {
	for last, ok := s.Last(); ok && tail != last.Certificate.Tail && ctx.Err() == nil; {
		span, err := s.Read(from, spanBytes)
		next := &stretch{err: err, ready: make(chan struct{})}
		tasks.Go(func() {
			defer close(next.ready)
			if next.err == nil {
				next.block, next.results, next.err = parse(s, span)
			}
		})
		select {
		case out <- next:
		case <-ctx.Done():
		}
		from, tail, ok = span.Certificate.Size, span.Certificate.Tail, err == nil
	}
}

func parse(s *store.Store, span store.Span) (block verify.Block, results [][]byte, err error) {
	block, err = span.Block()
	results = make([][]byte, span.Count)
	for i := 0; i < len(results) && err == nil; i++ {
		results[i], err = s.Result(span.First + uint64(i))
	}
	return block, results, err
}
