package store

import (
	"fmt"
	"math/bits"
	"sync/atomic"

	"tally/internal/storage/archive"
	"tally/verify"
)

// Tree names one of the log's two Merkle trees.
type Tree = archive.Tree

// The trees have one leaf for each entry.
const (
	EntryTree  = archive.EntryTree  // certified by the voters
	ResultTree = archive.ResultTree // the RFC 6962 leaf hashes of the results
	trees      = ResultTree + 1
)

// Anchor is both trees at one size.
type Anchor = archive.Anchor

func frontierOf(a Anchor, tree Tree) verify.Frontier {
	if tree == EntryTree {
		return a.Entries
	}
	return a.Results
}

// base is where the local log starts.
type base struct {
	Anchor
	straddling [trees][64]atomic.Pointer[verify.Hash] // by level, the subtree that has leaves on both sides
}

func newBase(a Anchor) *base { return &base{Anchor: a} }

// subtree returns the root of the leaves from n<<level up to (n+1)<<level, which v must hold.
func (s *Store) subtree(v *view, tree Tree, level int, n uint64) (verify.Hash, error) {
	first := v.first()
	switch {
	case n<<level >= first:
		row := level % tileHeight
		t, err := s.tile(v, level/tileHeight, n>>(tileHeight-row))
		if err != nil {
			return verify.Hash{}, err
		}
		return t.node(tree, row, n%(tileWidth>>row)), nil
	case (n+1)<<level > first:
		return s.straddler(v, tree, level, n)
	case n == first>>level-1 && n%2 == 0:
		return frontierOf(v.base.Anchor, tree).Peaks()[bits.OnesCount64(n)], nil
	}
	return s.oldSubtree(v, tree, level, n)
}

func (s *Store) straddler(v *view, tree Tree, level int, n uint64) (verify.Hash, error) {
	known := &v.base.straddling[tree][level]
	if h := known.Load(); h != nil {
		return *h, nil
	}
	left, err := s.subtree(v, tree, level-1, 2*n)
	if err != nil {
		return left, err
	}
	right, err := s.subtree(v, tree, level-1, 2*n+1)
	if err != nil {
		return right, err
	}
	h := verify.NodeHash(left, right)
	known.Store(&h)
	return h, nil
}

// span returns the root of the leaves from index from up to index to, which is a node of the tree of some size.
func (s *Store) span(v *view, tree Tree, from, to uint64) (root verify.Hash, err error) {
	for end := to; end > from; {
		level := bits.TrailingZeros64(end - from)
		h, err := s.subtree(v, tree, level, end>>level-1)
		if err != nil {
			return h, err
		}
		if end != to {
			h = verify.NodeHash(h, root)
		}
		root, end = h, end-1<<level
	}
	return root, nil
}

func (v *view) reaches(size uint64) error {
	if size > v.size {
		return fmt.Errorf("size %d is %w, which has %d entries", size, ErrAhead, v.size)
	}
	return nil
}

// Root returns the RFC 6962 root of the leaves from index from up to index to. The range must be a
// node of the tree of size to: from is 0, or a multiple of a power of two that is at least to-from.
func (s *Store) Root(tree Tree, from, to uint64) (verify.Hash, error) {
	if from > to || from != 0 && to-from > from&-from {
		return verify.Hash{}, fmt.Errorf("entries %d to %d are not a subtree", from, to)
	}
	return current(s, func(v *view) (verify.Hash, error) {
		if err := v.reaches(to); err != nil || from == to {
			return verify.Frontier{}.Root(), err
		}
		return s.span(v, tree, from, to)
	})
}

// Anchor returns both trees at a size.
func (s *Store) Anchor(size uint64) (Anchor, error) {
	return current(s, func(v *view) (Anchor, error) { return s.anchor(v, size) })
}

// Base returns both trees at First. It needs neither the disk nor the archive.
func (s *Store) Base() Anchor { return s.view.Load().base.Anchor }

func (s *Store) anchor(v *view, size uint64) (a Anchor, err error) {
	if a.Entries, err = s.frontier(v, EntryTree, size); err == nil {
		a.Results, err = s.frontier(v, ResultTree, size)
	}
	return a, err
}

func (s *Store) frontier(v *view, tree Tree, size uint64) (verify.Frontier, error) {
	if err := v.reaches(size); err != nil {
		return verify.Frontier{}, err
	}
	var peaks []verify.Hash
	for level := bits.Len64(size) - 1; level >= 0; level-- {
		if n := size >> level; n%2 == 1 {
			h, err := s.subtree(v, tree, level, n-1)
			if err != nil {
				return verify.Frontier{}, err
			}
			peaks = append(peaks, h)
		}
	}
	return verify.NewFrontier(size, peaks)
}

// ProveInclusion returns the RFC 6962 proof that the leaf at index is in the tree of a size.
func (s *Store) ProveInclusion(tree Tree, index, size uint64) ([]verify.Hash, error) {
	if index >= size {
		return nil, fmt.Errorf("index %d is %w at size %d", index, ErrAhead, size)
	}
	return current(s, func(v *view) ([]verify.Hash, error) { return s.siblings(v, tree, 0, index, size, nil) })
}

// ProveConsistency returns the RFC 6962 proof that the tree of size old is a prefix of that of a size.
func (s *Store) ProveConsistency(tree Tree, old, size uint64) ([]verify.Hash, error) {
	if old > size {
		return nil, fmt.Errorf("size %d is %w at size %d", old, ErrAhead, size)
	}
	return current(s, func(v *view) (proof []verify.Hash, err error) {
		if err := v.reaches(size); err != nil || old == 0 || old == size {
			return nil, err
		}
		// The proof is the old tree's last complete subtree, unless that is all of it, and the path up from there.
		level := bits.TrailingZeros64(old)
		if old != 1<<level {
			h, err := s.subtree(v, tree, level, old>>level-1)
			if err != nil {
				return nil, err
			}
			proof = append(proof, h)
		}
		return s.siblings(v, tree, level, old>>level-1, size, proof)
	})
}

// siblings appends the siblings of subtree n of a level, and of its ancestors, in the tree of a size.
func (s *Store) siblings(v *view, tree Tree, level int, n, size uint64, proof []verify.Hash) ([]verify.Hash, error) {
	if err := v.reaches(size); err != nil {
		return nil, err
	}
	height := bits.Len64(size - 1)
	proof = append(make([]verify.Hash, 0, height+1), proof...)
	for ; level < height; level, n = level+1, n/2 {
		if from := (n ^ 1) << level; from < size {
			h, err := s.span(v, tree, from, min(from+1<<level, size))
			if err != nil {
				return nil, err
			}
			proof = append(proof, h)
		}
	}
	return proof, nil
}
