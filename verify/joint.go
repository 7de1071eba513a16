package verify

import (
	"fmt"
	"iter"
	"math/bits"
	"slices"
	"sort"
)

// A joint proof shows several entries to be in one tree. It holds the roots of the largest subtrees that have none of them, from left to right.
// For consecutive entries those lie at the two ends, so the proof is at most twice as long as that of one entry, and each costs one hash to check.

// Included is an entry's place in a tree.
type Included struct {
	Index uint64
	Leaf  Hash
	// Proof is its RFC 6962 inclusion proof.
	Proof []Hash
}

// split is where RFC 6962 divides a subtree of at least two leaves.
func split(from, to uint64) uint64 { return from + 1<<(bits.Len64(to-from-1)-1) }

// JointSubtrees yields the leaves, from one index up to another, under each hash of a joint proof.
// The indexes must be sorted, and below size.
func JointSubtrees(indexes []uint64, size uint64) iter.Seq2[uint64, uint64] {
	return func(yield func(from, to uint64) bool) { eachSubtree(indexes, 0, size, yield) }
}

func eachSubtree(indexes []uint64, from, to uint64, yield func(from, to uint64) bool) bool {
	switch {
	case len(indexes) == 0:
		return yield(from, to)
	case to-from <= 1:
		return true
	}
	middle := split(from, to)
	left, _ := slices.BinarySearch(indexes, middle)
	return eachSubtree(indexes[:left], from, middle, yield) && eachSubtree(indexes[left:], middle, to, yield)
}

// CheckJoint checks a joint proof that entries are in the tree of size and root, and sets each one's Proof.
// There must be at least one, and they must be sorted by index. After an error their Proofs mean nothing.
func CheckJoint(entries []Included, proof []Hash, size uint64, root Hash) error {
	for i := range entries {
		entries[i].Proof = make([]Hash, 0, proofLength(entries[i].Index, size))
	}
	if !joins(entries, proof, size, root) {
		return fmt.Errorf("a set of %d entries out of %d %w", len(entries), size, ErrProof)
	}
	return nil
}

// joins extends the entries' Proofs, unless they are nil.
func joins(entries []Included, proof []Hash, size uint64, root Hash) bool {
	for i := range entries {
		if entries[i].Index >= size || i > 0 && entries[i-1].Index > entries[i].Index {
			return false
		}
	}
	j := joining{proof: proof, known: paths.Get().(*path)}
	defer paths.Put(j.known)
	return len(entries) > 0 && j.root(entries, 0, size) == root && !j.failed && len(j.proof) == 0
}

// proofLength counts a sibling at each level until the path meets the last leaf's, and from there those on the left.
func proofLength(index, size uint64) int {
	apart := bits.Len64(index ^ (size - 1))
	return apart + bits.OnesCount64(index>>apart)
}

// joining is one check of a joint proof.
type joining struct {
	proof  []Hash // what is left of it
	known  *path
	failed bool
}

// root returns that of a subtree, and extends the proofs of the entries under it so far.
func (j *joining) root(entries []Included, from, to uint64) (root Hash) {
	switch {
	case len(entries) == 0 && len(j.proof) == 0:
		j.failed = true
		return root
	case len(entries) == 0:
		root, j.proof = j.proof[0], j.proof[1:]
		return root
	case to-from == 1:
		for i := 1; i < len(entries); i++ { // One entry may be named twice, but then by one leaf.
			j.failed = j.failed || entries[i].Leaf != entries[0].Leaf
		}
		return entries[0].Leaf
	}
	middle := split(from, to)
	left := sort.Search(len(entries), func(i int) bool { return entries[i].Index >= middle })
	children := [2]Hash{j.root(entries[:left], from, middle), j.root(entries[left:], middle, to)}
	for i := 0; i < len(entries) && entries[i].Proof != nil; i++ {
		sibling := &children[0]
		if i < left {
			sibling = &children[1]
		}
		entries[i].Proof = append(entries[i].Proof, *sibling)
	}
	return j.known.parent(bits.TrailingZeros64(middle-from), children)
}
