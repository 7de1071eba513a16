package backup

import (
	"context"
	"errors"
	"slices"

	"tally/internal/store"
	"tally/verify"
)

// spanBytes is how much of the log is read and verified at a time.
const spanBytes = 1 << 20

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
	for last, ok := s.Last(); ok && trust.Tail() != last.Certificate.Tail; {
		if err := ctx.Err(); err != nil {
			return err
		}
		v, results, err := next(s, trust)
		if err == nil {
			err = yield(v, results)
		}
		if err != nil {
			return err
		}
		trust = v.Trust()
	}
	return nil
}

func next(s *store.Store, trust verify.Trust) (v verify.Verified, results [][]byte, err error) {
	span, err := s.Read(trust.Size(), spanBytes)
	if err != nil {
		return v, nil, err
	}
	block, err := span.Block()
	if err != nil {
		return v, nil, err
	}
	_, v, err = trust.Extend(block)
	results = make([][]byte, span.Count)
	for i := 0; i < len(results) && err == nil; i++ {
		results[i], err = s.Result(span.First + uint64(i))
	}
	return v, results, err
}
