package verify

import (
	"crypto/sha256"
	"slices"
	"sync"

	"tally/internal/base/multisha"
)

// OutcomeLeaves fills leaves with the OutcomeLeaf of each outcome, in about half of the time.
func OutcomeLeaves(leaves []Hash, outcomes [][]byte) {
	const atOnce = 64
	h := outcomeHashers.Get().(*outcomeHasher)
	defer outcomeHashers.Put(h)
	for some := range slices.Chunk(outcomes, atOnce) {
		h.parse(some)
		h.hashSalts()
		h.hashContents(leaves)
		h.hashStamps(leaves)
		leaves = leaves[len(some):]
	}
}

var outcomeHashers = sync.Pool{New: func() any { return new(outcomeHasher) }}

// outcomeHasher takes each step for several outcomes, since only hashes that do not depend on each other can be batched.
type outcomeHasher struct {
	batch    multisha.Batch
	outcomes []Outcome
	lines    []Line
	hashes   []Hash
	// trees has each outcome's part of hashes: one for its result, and one for each line. They hold the salts first.
	trees [][]Hash
}

func (h *outcomeHasher) parse(outcomes [][]byte) {
	h.outcomes, h.lines, h.trees = h.outcomes[:0], h.lines[:0], h.trees[:0]
	for _, stored := range outcomes {
		o := parseOutcome(stored, h.lines[len(h.lines):])
		h.outcomes, h.lines = append(h.outcomes, o), append(h.lines, o.Lines...)
	}
	count := len(h.outcomes) + len(h.lines)
	h.hashes = slices.Grow(h.hashes[:0], count)[:count]
	clear(h.hashes)
	rest := h.hashes
	for i := range h.outcomes {
		n := 1 + len(h.outcomes[i].Lines)
		h.trees, rest = append(h.trees, rest[:n]), rest[n:]
	}
}

// next gives empty room for a message of a size, to append to.
func (h *outcomeHasher) next(into *Hash, size int) []byte {
	return h.batch.Next((*[sha256.Size]byte)(into), size)[:0]
}

func (h *outcomeHasher) hashSalts() {
	for i, salts := range h.trees {
		if seed := h.outcomes[i].Seed; seed != (Salt{}) {
			for n := range salts {
				appendSaltSource(h.next(&salts[n], saltSourceSize), seed, n)
			}
		}
	}
	h.batch.Flush()
}

// hashContents leaves each result's hash in leaves, and the root of its lines in trees.
func (h *outcomeHasher) hashContents(leaves []Hash) {
	for i := range h.outcomes {
		o, prefix := &h.outcomes[i], h.trees[i][0][:len(Salt{})]
		if !o.Stamped {
			prefix = prefix[:1] // It has no salt, so this is RFC 6962's zero byte.
		}
		_ = append(append(h.next(&leaves[i], len(prefix)+len(o.Result)), prefix...), o.Result...)
		h.batch.Spill()
	}
	for i := range h.outcomes {
		lines := h.trees[i][1:]
		for n, line := range h.outcomes[i].Lines {
			salt := Salt(lines[n][:])
			line.appendLeaf(h.next(&lines[n], lineLeafSize), salt)
		}
		h.trees[i] = lines
	}
	h.batch.Flush()
	multisha.Fold(h.trees)
}

func (h *outcomeHasher) hashStamps(leaves []Hash) {
	for i := range h.outcomes {
		o, root := &h.outcomes[i], emptyRoot
		if len(o.Lines) > 0 {
			root = h.trees[i][0]
		}
		if o.Stamped {
			appendStampedLeaf(h.next(&leaves[i], stampedLeafSize), o.Time, leaves[i], uint32(len(o.Lines)), root)
		}
	}
	h.batch.Flush()
	clear(h.outcomes)
}
