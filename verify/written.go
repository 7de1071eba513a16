package verify

import (
	"crypto/sha256"
	"math/bits"

	"tally/internal/base/wire"
)

// The written rows of a table are the leaves of a sparse tree, each at its slot. A node has up to
// Branches children, and every leaf is SparseHeight below the root, so a missing branch shows that no row under it was written.
const (
	Branches     = 1 << branchBits
	SparseHeight = 11

	branchBits = 3
	sparseNode = 3 // after RFC 6962's leaf and node, and stampedLeaf
)

// Branch is the child that leads to a slot from a node of a height, which is 1 just above the leaves.
func Branch(slot uint64, height int) int { return int(slot >> (branchBits * (height - 1)) % Branches) }

// SparseHash is the hash of a node, given a bit for each branch that it has, and their hashes in order.
func SparseHash(branches uint8, children []Hash) Hash {
	var room [2 + Branches*sha256.Size]byte
	b := AppendSparseHeader(room[:0], branches)
	for i := range children {
		b = append(b, children[i][:]...)
	}
	return sha256.Sum256(b)
}

// AppendSparseHeader appends the two bytes that SparseHash hashes ahead of the children.
func AppendSparseHeader(dst []byte, branches uint8) []byte { return append(dst, sparseNode, branches) }

// AppendSparseStep appends one node's part of the path that leaves it by a branch.
func AppendSparseStep(path []byte, branches uint8, children []Hash, branch int) []byte {
	path = append(path, branches)
	for i := range children {
		if i != childOf(branches, branch) {
			path = append(path, children[i][:]...)
		}
	}
	return path
}

// childOf is a branch's place among a node's children, or -1 if the node lacks it.
func childOf(branches uint8, branch int) int {
	if branches>>branch&1 == 0 {
		return -1
	}
	return bits.OnesCount8(branches & (1<<branch - 1))
}

// followSparse reads a slot's path from a node down, and returns that node's hash and whether the slot is under it.
// A path has, for each node on the way, its bits and then the hashes of its other children.
func followSparse(path *wire.Reader, height int, slot uint64, leaf Hash) (_ Hash, written bool) {
	if height == 0 {
		return leaf, true
	}
	var room [Branches]Hash
	branches := path.U8()
	children, own := room[:bits.OnesCount8(branches)], childOf(branches, Branch(slot, height))
	for i := range children {
		if i != own {
			path.Fill(children[i][:])
		}
	}
	if own >= 0 {
		children[own], written = followSparse(path, height-1, slot, leaf)
	}
	return SparseHash(branches, children), written
}

// followSpans checks a proof's Changes: one path for each span that has the table, up to the first that has the row.
func followSpans(spans []Span, p RowProof) (written, ok bool) {
	path, leaf := wire.NewReader(p.Changes), RowLeaf(p.Salt, p.Row)
	for _, span := range spans {
		for _, t := range span.Tables {
			if t.Table != p.Table || written {
				continue
			}
			var root Hash
			if root, written = followSparse(path, SparseHeight, p.Slot, leaf); root != t.Root {
				return false, false
			}
		}
	}
	return written, path.Done() == nil && p.Slot < 1<<(branchBits*SparseHeight)
}
