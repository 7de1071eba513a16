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

	root verify.Hash // names the tree, whichever store held it
	// known has the last subtree of each height: a complete one, and the one at the tree's end, which takes hashing.
	known [65][2]knownSubtree
}

type knownSubtree struct {
	from, to uint64
	root     verify.Hash
}

// Append appends the hashes of ProveInclusion's proof, end to end. The tail has a size of the store's tree, and its root there.
func (p *Prover) Append(dst []byte, s *Store, index uint64, tail *verify.Tail) ([]byte, error) {
	if err := p.begin(index, tail); err != nil {
		return nil, err
	}
	return current(s, func(v *view) ([]byte, error) {
		proof, err := dst, v.reaches(tail.Size)
		for level := 0; level < bits.Len64(tail.Size-1) && err == nil; level++ {
			if from := (index>>level ^ 1) << level; from < tail.Size {
				proof, err = p.appendRoot(proof, s, v, from, min(from+1<<level, tail.Size))
			}
		}
		return proof, err
	})
}

// AppendJoint is Append for the proof that [verify.CheckJoint] takes. It needs at least one index, and all in order.
func (p *Prover) AppendJoint(dst []byte, s *Store, indexes []uint64, tail *verify.Tail) ([]byte, error) {
	if err := p.begin(indexes[len(indexes)-1], tail); err != nil {
		return nil, err
	}
	return current(s, func(v *view) ([]byte, error) {
		proof, err := dst, v.reaches(tail.Size)
		for from, to := range verify.JointSubtrees(indexes, tail.Size) {
			if err != nil {
				break
			}
			proof, err = p.appendRoot(proof, s, v, from, to)
		}
		return proof, err
	})
}

func (p *Prover) begin(last uint64, tail *verify.Tail) error {
	if last >= tail.Size {
		return fmt.Errorf("index %d is %w at size %d", last, ErrAhead, tail.Size)
	}
	if p.root != tail.Root || p.root == (verify.Hash{}) {
		p.root = tail.Root
		clear(p.known[:bits.Len64(tail.Size)+1])
	}
	return nil
}

func (p *Prover) appendRoot(proof []byte, s *Store, v *view, from, to uint64) ([]byte, error) {
	known := &p.known[bits.Len64(to-from)][min(bits.OnesCount64(to-from)-1, 1)]
	if known.from != from || known.to != to {
		root, err := s.span(v, p.Tree, from, to)
		if err != nil {
			return nil, err
		}
		*known = knownSubtree{from, to, root}
	}
	return append(proof, known.root[:]...), nil
}
