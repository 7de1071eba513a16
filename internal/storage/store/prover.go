package store

import (
	"fmt"
	"math/bits"

	"tally/verify"
)

// Prover makes inclusion proofs in one tree. Of each it looks up only what differs from the last, which for
// neighbours under one root is a step or two. The zero value is ready for the entries. It is not safe for concurrent use.
type Prover struct {
	Tree Tree

	root     verify.Hash // names the tree, whichever store held it
	index    uint64
	siblings [64]verify.Hash // by level
}

// Append appends the hashes of ProveInclusion's proof, end to end. The tail has a size of the store's tree, and its root there.
func (p *Prover) Append(dst []byte, s *Store, index uint64, tail *verify.Tail) ([]byte, error) {
	if index >= tail.Size {
		return nil, fmt.Errorf("index %d is %w at size %d", index, ErrAhead, tail.Size)
	}
	height := bits.Len64(tail.Size - 1)
	shared := bits.Len64(index ^ p.index) // from this level up
	if p.root != tail.Root || p.root == (verify.Hash{}) {
		shared = height
	}
	p.root = verify.Hash{} // an error leaves it with parts of two proofs
	proof, err := current(s, func(v *view) ([]byte, error) {
		proof, err := dst, v.reaches(tail.Size)
		for level := 0; level < height && err == nil; level++ {
			from := (index>>level ^ 1) << level
			if from >= tail.Size {
				continue
			}
			if level < shared {
				p.siblings[level], err = s.span(v, p.Tree, from, min(from+1<<level, tail.Size))
			}
			proof = append(proof, p.siblings[level][:]...)
		}
		return proof, err
	})
	if err != nil {
		return nil, err
	}
	p.root, p.index = tail.Root, index
	return proof, nil
}
