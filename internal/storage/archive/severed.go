package archive

import (
	"context"
	"errors"
	"fmt"
	"math/bits"
	"path"
	"slices"
	"strconv"

	"tally/verify"
)

// sealsTried bounds the seals that one read tries. A later one needs all the heads that an earlier one does, so it helps only if that is spoilt.
const sealsTried = 8

// Severed is an intact entry from which nothing leads to today's tree any more, with its proof under an earlier certificate.
// No certificate covers results, so it has none.
type Severed struct {
	Entry verify.Entry
	verify.Receipt
}

// Check accepts a certificate of any known membership, within that one's part of the log.
func (s Severed) Check(known *verify.History) error {
	if err := known.CheckSignatures(s.Certificate); err != nil {
		return err
	}
	return s.Covers(s.Entry.Leaf())
}

// Severed returns the entry at an index, proved by a seal. It can do without the head that the seal ends with.
func (a *Archive) Severed(ctx context.Context, known *verify.History, index uint64) (Severed, error) {
	pack, i := index/PackSize, int(index%PackSize)
	t, err := a.table(ctx, pack)
	if err != nil {
		return Severed{}, err
	}
	records, err := a.readPart(ctx, pack, t, i, i+1)
	if err != nil {
		return Severed{}, err
	}
	sizes, err := a.sealsNear(ctx, index)
	if err != nil {
		return Severed{}, err
	}
	failure := fmt.Errorf("a seal of entry %d: %w", index, ErrMissing)
	for _, size := range sizes {
		s := Severed{Entry: records[0].Entry}
		if s.Receipt, err = a.receiptBySeal(ctx, size, index); err == nil {
			if err = s.Check(known); err == nil {
				return s, nil
			}
		} else if !unusable(err) {
			return Severed{}, err
		}
		failure = errors.Join(failure, err)
	}
	return Severed{}, failure
}

// sealsNear gives the sizes of the first seals past an index, and then of the one before it, whose certificate may reach that far.
func (a *Archive) sealsNear(ctx context.Context, index uint64) ([]uint64, error) {
	var sizes []uint64
	for _, within := range []uint64{index, index + GroupSize} {
		names, err := a.objects.List(ctx, path.Dir(a.name("seals", within)))
		if err != nil {
			return nil, err
		}
		for _, name := range names {
			if size, stray := strconv.ParseUint(name, 10, 64); stray == nil && size > 0 && size%PackSize == 0 {
				sizes = append(sizes, size)
			}
		}
	}
	slices.Sort(sizes)
	past, _ := slices.BinarySearch(sizes, index+1)
	return slices.Concat(sizes[past:min(past+sealsTried, len(sizes))], sizes[max(0, past-1):past]), nil
}

// receiptBySeal puts together what the seal of a size and the heads claim of an entry's path. It is not verified.
func (a *Archive) receiptBySeal(ctx context.Context, size, index uint64) (verify.Receipt, error) {
	name := a.name("seals", size)
	raw, err := a.objects.Get(ctx, name, 0, maxSealSize)
	if err != nil {
		return verify.Receipt{}, err
	}
	seal, err := parseSeal(raw)
	if err != nil {
		return verify.Receipt{}, damaged(name, err)
	}
	r, end, stated := verify.Receipt{Index: index, Certificate: seal.Certificate}, seal.Certificate.Size, seal.nodes(size)
	if index >= end {
		return r, fmt.Errorf("a certificate past the one in %s: %w", name, ErrMissing)
	}
	for _, sibling := range siblingsOf(0, index, end) {
		hash, err := a.claimedNode(ctx, stated, sibling)
		if err != nil {
			return r, err
		}
		r.Proof = append(r.Proof, hash)
	}
	return r, nil
}

// stretch names a node in the tree of some size by its leaves.
type stretch struct{ from, to uint64 }

// siblingsOf is the path up from subtree n of a level, in the tree of a size.
func siblingsOf(level int, n, size uint64) (siblings []stretch) {
	for ; level < bits.Len64(size-1); level, n = level+1, n/2 {
		if from := (n ^ 1) << level; from < size {
			siblings = append(siblings, stretch{from, from + min(1<<level, size-from)})
		}
	}
	return siblings
}

// nodes names the hashes in the consistency proof of a seal of a size.
func (s Seal) nodes(size uint64) map[stretch]verify.Hash {
	level := bits.TrailingZeros64(size)
	names := siblingsOf(level, size>>level-1, s.Certificate.Size)
	if size != 1<<level {
		names = slices.Insert(names, 0, stretch{size - 1<<level, size})
	}
	stated := map[stretch]verify.Hash{}
	for i := range min(len(names), len(s.Consistency)) {
		stated[names[i]] = s.Consistency[i]
	}
	return stated
}

// claimedNode takes a node of the tree of entries from those that a seal states, or else from the heads.
func (a *Archive) claimedNode(ctx context.Context, stated map[stretch]verify.Hash, s stretch) (verify.Hash, error) {
	if hash, ok := stated[s]; ok {
		return hash, nil
	}
	whole := bits.OnesCount64(s.to-s.from) == 1
	for inner := range stated {
		whole = whole && (inner.from < s.from || inner.to > s.to)
	}
	if level := bits.TrailingZeros64(s.to - s.from); whole {
		return a.claimedHash(ctx, a.headsFirst, EntryTree, level, s.from>>level)
	}
	middle := s.from + 1<<(bits.Len64(s.to-s.from-1)-1)
	left, err := a.claimedNode(ctx, stated, stretch{s.from, middle})
	if err != nil {
		return left, err
	}
	right, err := a.claimedNode(ctx, stated, stretch{middle, s.to})
	return verify.NodeHash(left, right), err
}
