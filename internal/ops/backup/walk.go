package backup

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"

	"tally/internal/store"
	"tally/verify"
)

const (
	spanBytes  = 1 << 20 // of the log are read and verified at a time
	spansAhead = 4       // in a check, which nothing paces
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
// Up to ahead further blocks are read and hashed meanwhile.
func walk(ctx context.Context, s *store.Store, genesis verify.Genesis, ahead int, yield func(verify.Verified, [][]byte) error) error {
	trust, err := start(s, genesis)
	if err != nil {
		return err
	}
	var queue []*stretch
	defer func() {
		for _, left := range queue {
			left.parsing.Wait()
		}
	}()
	size, tail := trust.Size(), trust.Tail() // of what has been read
	for last, ok := s.Last(); ok && trust.Tail() != last.Certificate.Tail; queue = queue[1:] {
		for len(queue) <= ahead && tail != last.Certificate.Tail {
			span, err := s.Read(size, spanBytes)
			if err = cmp.Or(ctx.Err(), err); err != nil {
				return err
			}
			queue, size, tail = append(queue, startParsing(s, span)), span.Certificate.Size, span.Certificate.Tail
		}
		if trust, err = queue[0].extend(trust, yield); err != nil {
			return err
		}
	}
	return nil
}

// stretch is one span of the log, which is hashed while earlier ones are verified.
type stretch struct {
	parsing sync.WaitGroup
	block   verify.Block
	results [][]byte
	err     error
}

func startParsing(s *store.Store, span store.Span) *stretch {
	st := &stretch{results: make([][]byte, span.Count)}
	st.parsing.Go(func() {
		st.block, st.err = span.Block()
		for i := 0; i < len(st.results) && st.err == nil; i++ {
			st.results[i], st.err = s.Result(span.First + uint64(i))
		}
	})
	return st
}

func (st *stretch) extend(trust verify.Trust, yield func(verify.Verified, [][]byte) error) (verify.Trust, error) {
	if st.parsing.Wait(); st.err != nil {
		return trust, st.err
	}
	trust, v, err := trust.Extend(st.block)
	if err != nil {
		return trust, err
	}
	return trust, yield(v, st.results)
}
