package backup

import (
	"context"
	"iter"

	"tally/internal/base/pipeline"
	"tally/internal/storage/store"
	"tally/verify"
)

const (
	spanBytes  = 1 << 20 // of the log are read and verified at a time
	spansAhead = 4       // in a check, which nothing paces
)

// walk verifies all of the store's blocks, and gives each to yield with its results.
// Up to ahead further blocks are read and hashed meanwhile.
func walk(ctx context.Context, s *store.Store, genesis verify.Genesis, ahead int, yield func(verify.Verified, [][]byte) error) error {
	trust, err := s.ProveStart(genesis)
	if err != nil {
		return err
	}
	for st, err := range pipeline.InOrder(ctx, ahead, stretches(s, trust)) {
		if err != nil {
			return err
		}
		var v verify.Verified
		if trust, v, err = trust.Extend(st.block); err != nil {
			return err
		}
		if err := yield(v, st.results); err != nil {
			return err
		}
	}
	return nil
}

// stretch is one span of the log, hashed and not yet verified.
type stretch struct {
	block   verify.Block
	results [][]byte
}

// stretches gives a job for each span of the store that follows what is trusted.
func stretches(s *store.Store, trusted verify.Trust) iter.Seq[pipeline.Job[stretch]] {
	return func(yield func(pipeline.Job[stretch]) bool) {
		size, tail := trusted.Size(), trusted.Tail()
		for last, ok := s.Last(); ok && tail != last.Certificate.Tail; {
			span, err := s.Locate(size, spanBytes)
			if !yield(pipeline.Task(func() (stretch, error) { return hashSpan(span, err) })) || err != nil {
				return
			}
			size, tail = span.Certificate.Size, span.Certificate.Tail
		}
	}
}

func hashSpan(span store.Located, err error) (stretch, error) {
	if err != nil {
		return stretch{}, err
	}
	block, err := span.Hash()
	return stretch{block, span.Results()}, err
}
