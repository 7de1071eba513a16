package archive

import (
	"context"
	"math/bits"
	"slices"

	"tally/internal/storage/roots"
)

// unknown stands in a summary for a subtree that was given up, and that no later proof needs by itself.
var unknown = node{IDs: roots.AnyIDs}

// vague reports a subtree that was summed up while a part of it was lost.
func vague(n node) bool { return n.IDs == unknown.IDs }

// standIn is the summary of a lost pack, as far as the anchor at its end tells it. Any id may lie in what was lost.
func standIn(anchor Anchor) summary {
	s := slices.Repeat(summary{unknown}, summaryLength(anchor.Size()/PackSize-1))
	results := anchor.Results.Peaks()
	for i, peak := range anchor.Entries.Peaks() {
		s[i].Hashes[EntryTree], s[i].Hashes[ResultTree] = peak, results[i]
	}
	return s
}

// builtOn returns the summary that a pack's stored head starts from, if that is as true as previous. The two differ
// where one was written during a loss and the other was not. In any other case it returns previous.
func (a *Archive) builtOn(ctx context.Context, pack uint64, previous summary) (summary, error) {
	p, err := a.readPreface(ctx, pack)
	if lost(err) || err == nil && !p.previous.anchor(pack-1).equal(previous.anchor(pack-1)) {
		return previous, nil
	} else if err != nil {
		return previous, err
	}
	first := uint64(0)
	for i, stored := range p.previous {
		end := first + 1<<bits.Len64((pack-1-first)>>1)
		if stored != previous[i] && !vague(stored) {
			if !vague(previous[i]) {
				return previous, nil
			}
			if covered, err := a.covers(ctx, stored.IDs, first, end); !covered {
				return previous, err
			}
		}
		first = end
	}
	return p.previous, nil
}

// covers reports whether a span holds the ids of some packs, as far as their heads are left.
func (a *Archive) covers(ctx context.Context, ids span, pack, end uint64) (bool, error) {
	for ; pack < end; pack++ {
		p, err := a.readPreface(ctx, pack)
		if !lost(err) && (err != nil || ids.Join(p.own[len(p.own)-1].IDs) != ids) {
			return false, err
		}
	}
	return true, nil
}
