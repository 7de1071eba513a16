package archive

import (
	"context"

	"tally/verify"
)

// A statement passes over an account's entries more than once, and each may lie in another pack. Their heads are
// too large to keep, so an entry that is read alone is kept with the hashes of its path through the pack.
const (
	cachedSingles = 2048
	largestSingle = 4 << 10
)

// single names an entry under the peaks that vouch for it and its result.
type single struct {
	peaks [trees]verify.Hash
	index uint64
}

// Record is Records for one entry. It may answer from memory, so it does not show that the archive still has it.
func (a *Archive) Record(ctx context.Context, anchor Anchor, index uint64) (Record, error) {
	key, top := single{index: index}, 0
	if index < anchor.Size() {
		for tree := range trees {
			top, key.peaks[tree] = anchor.peak(tree, index)
		}
	}
	if r, ok := a.singles.Get(key); ok {
		return r, nil
	}
	records, t, err := a.records(ctx, anchor, index, 1)
	if err != nil {
		return Record{}, err
	}
	if t.sizes[index%PackSize] <= largestSingle {
		a.singles.Add(key, records[0])
	}
	for tree := range trees {
		for level := range min(top, packLevel) {
			sibling := index>>level ^ 1
			a.proved.Add(subtree{key.peaks[tree], level, sibling}, t.hash(tree, level, sibling))
		}
	}
	return records[0], nil
}
