package archive

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/bits"
	"slices"

	"tally/verify"
)

// No certificate covers results. But they follow from the entries, so a replay from the genesis gives an anchor for both trees.

// replayedAtOnce bounds one request.
const replayedAtOnce = 1024

// Apply gives the next entry's outcome.
type Apply func(index uint64, e verify.Entry) ([]byte, error)

// Replay applies the sealed entries from the end of an anchor to the end of that pack, while their stored results are right.
// It moves the anchor past each. After ErrDamaged, apply may have seen one entry more.
func (a *Archive) Replay(ctx context.Context, known *verify.History, at *Anchor, apply Apply) error {
	pack, i := at.Size()/PackSize, int(at.Size()%PackSize)
	last, err := a.Severed(ctx, known, (pack+1)*PackSize-1)
	if err != nil {
		return err
	}
	t, err := a.table(ctx, pack)
	if err != nil {
		return err
	}
	before := at.Entries.Clone()
	for j := i; j < PackSize-1; j++ {
		before.Push(t.leaves(j)[EntryTree])
	}
	if !slices.Equal(before.Peaks(), last.before()) || t.leaves(PackSize - 1)[EntryTree] != last.Entry.Leaf() {
		return damaged(a.headName(pack), errors.New("it does not follow the packs before it"))
	}
	for i < PackSize {
		records, err := a.readPart(ctx, pack, t, i, min(i+replayedAtOnce, PackSize))
		if err != nil {
			return err
		}
		for _, r := range records {
			if outcome, err := apply(at.Size(), r.Entry); err != nil || !bytes.Equal(outcome, r.Result) {
				return damaged(a.headName(pack), errors.Join(fmt.Errorf("a replay does not give the result of entry %d", at.Size()), err))
			}
			at.Entries.Push(t.leaves(i)[EntryTree])
			at.Results.Push(t.leaves(i)[ResultTree])
			i++
		}
	}
	return nil
}

// Replayed returns the outcome of an entry that Replay has passed, if that was of the same entries up to there.
func (a *Archive) Replayed(ctx context.Context, replayed Anchor, s Severed) ([]byte, error) {
	record, err := a.Record(ctx, replayed, s.Index)
	if err != nil {
		return nil, err
	}
	same, from := record.Entry.Leaf() == s.Entry.Leaf(), uint64(0)
	for _, peak := range s.before() {
		level := bits.Len64(s.Index-from) - 1
		hash, err := a.Hash(ctx, replayed, EntryTree, level, from>>level)
		if err != nil {
			return nil, err
		}
		same, from = same && hash == peak, from+1<<level
	}
	if !same {
		return nil, damaged(a.headName(s.Index/PackSize), errors.New("the replay was of other entries"))
	}
	return record.Result, nil
}

// before gives the peaks of the entries before this one, from a proof that has been checked.
func (s Severed) before() (peaks []verify.Hash) {
	for i, sibling := range slices.Backward(siblingsOf(0, s.Index, s.Certificate.Size)) {
		if sibling.from < s.Index {
			peaks = append(peaks, s.Proof[i])
		}
	}
	return peaks
}
