package voter

import (
	"context"
	"sync"

	"tally/internal/consensus"
	"tally/internal/storage/store"
	"tally/verify"
)

// EarlyIDs reads the recent ids for a voter's first core while the node loads its state. Each takes about as long as the other.
// A nil one has none.
type EarlyIDs struct {
	stop    context.CancelFunc
	reading sync.WaitGroup
	known   *consensus.KnownIDs
}

// ReadIDsEarly starts that. Close the result before the store.
func ReadIDsEarly(s *store.Store, genesis verify.Genesis) *EarlyIDs {
	last, found := s.Last()
	if !found || s.LacksIDs() {
		return nil
	}
	ctx, stop := context.WithCancel(context.Background())
	e, tail := &EarlyIDs{stop: stop}, last.Certificate.Tail
	e.reading.Go(func() {
		e.known, _ = consensus.ReadIDs(genesis, tail, storedIDs(ctx, s)) // After a failure the core reads them itself.
	})
	return e
}

// take waits for the ids, and gives them once.
func (e *EarlyIDs) take() (known *consensus.KnownIDs) {
	if e != nil {
		e.reading.Wait()
		known, e.known = e.known, nil
	}
	return known
}

// Close ends the reading, once no voter runs.
func (e *EarlyIDs) Close() {
	if e != nil {
		e.stop()
		e.take()
	}
}

func storedIDs(ctx context.Context, s *store.Store) consensus.IDSource {
	return func(after int64, each func(verify.ID, uint64)) error {
		err := s.IDsAfter(after, func(k store.Known) error {
			each(k.ID, k.Index)
			return ctx.Err()
		})
		if s.LacksIDs() {
			return errLacksIDs
		}
		return err
	}
}
