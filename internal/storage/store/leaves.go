package store

import (
	"sync"

	"tally/verify"
)

// Hashing an outcome takes as long as applying its entry, so a large block's are hashed while later entries are applied.
const (
	leafHashers = 2
	leafChunk   = 48 // outcomes that are worth waking a goroutine for
)

// earlyLeaves hashes a block's outcomes as they come. A nil one does nothing.
type earlyLeaves struct {
	leaves  []verify.Hash
	given   int
	chunks  chan outcomeChunk
	hashers sync.WaitGroup
}

type outcomeChunk struct {
	first    int
	outcomes [][]byte
}

// newEarlyLeaves returns nil for a block that is too small to gain.
func newEarlyLeaves(entries int) *earlyLeaves {
	if entries < 2*leafChunk {
		return nil
	}
	e := &earlyLeaves{leaves: make([]verify.Hash, entries), chunks: make(chan outcomeChunk, entries/leafChunk+1)}
	for range leafHashers {
		e.hashers.Go(e.hash)
	}
	return e
}

func (e *earlyLeaves) hash() {
	for chunk := range e.chunks {
		for i, outcome := range chunk.outcomes {
			e.leaves[chunk.first+i] = verify.OutcomeLeaf(outcome)
		}
	}
}

// soFar is told the outcomes that have been made.
func (e *earlyLeaves) soFar(outcomes [][]byte) {
	if e != nil && len(outcomes) >= e.given+leafChunk {
		e.chunks <- outcomeChunk{e.given, outcomes[e.given:]}
		e.given = len(outcomes)
	}
}

// finish returns the leaves of all the outcomes, or nil unless there is one for each entry.
func (e *earlyLeaves) finish(outcomes [][]byte) []verify.Hash {
	if e == nil {
		return nil
	}
	whole := len(outcomes) == len(e.leaves)
	if whole {
		e.chunks <- outcomeChunk{e.given, outcomes[e.given:]}
	}
	close(e.chunks)
	e.hash()
	e.hashers.Wait()
	if !whole {
		return nil
	}
	return e.leaves
}
