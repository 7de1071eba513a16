package archive

import (
	"context"
	"errors"
	"math/bits"
	"math/rand/v2"
	"path"
	"slices"

	"tally/internal/storage/roots"
)

// The proof of every pack leads through the roots of others. So each pack has a small object in a folder apart from the packs, with
// the roots of the subtrees that end with it. No loss of packs then hides another, whichever nodes are left. Like a head, it is only a claim.

func (a *Archive) rootsName(pack uint64) string { return a.name("roots", pack*PackSize) }

// endingWith lists the subtrees whose last pack is this one, lowest first.
func endingWith(pack uint64) (subtrees []roots.Subtree) {
	for height := range bits.TrailingZeros64(pack+1) + 1 {
		subtrees = append(subtrees, roots.Subtree{Height: height, N: pack >> height})
	}
	return subtrees
}

// appendRoots leaves out the span of ids. Nodes know those more or less exactly, and all must write the same bytes.
func appendRoots(records []byte, s roots.Subtree, n node) []byte {
	return roots.AppendRecord(records, s, node{Hashes: n.Hashes, IDs: roots.AnyIDs})
}

func (a *Archive) saveRoots(ctx context.Context, pack uint64, of claimant) error {
	var records []byte
	for _, s := range endingWith(pack) {
		n, err := of(ctx, s)
		if err != nil {
			return err
		}
		records = appendRoots(records, s, n)
	}
	return a.ensure(ctx, a.rootsName(pack), records, nil)
}

// fromApart is what the object of a subtree's last pack says of it.
func (a *Archive) fromApart(ctx context.Context, s roots.Subtree) (node, error) {
	record, err := a.objects.Get(ctx, a.rootsName(s.End()-1), int64(s.Height*roots.RecordSize), int64(roots.RecordSize))
	if n, sound := roots.ParseRecord(s, record); err == nil && sound {
		return n, nil
	}
	return node{}, errors.Join(roots.ErrUnknown, err)
}

// fromObjects asks the heads, and then the roots that lie apart. It gives the heads' error, which names the object to put back.
func (a *Archive) fromObjects(ctx context.Context, s roots.Subtree) (node, error) {
	n, err := a.fromHeads(ctx, s)
	if unusable(err) {
		if apart, unknown := a.fromApart(ctx, s); unknown == nil {
			return apart, nil
		}
	}
	return n, err
}

// rootsPerStep bounds the writes of one AddRoots.
const rootsPerStep = 256

// AddRoots writes some of the roots that are missing in the group of an index, before a size: an earlier release wrote none, and any may vanish.
// It takes them from a node's own verified source, and passes over those that the node lacks. It reports whether the group needs no further step.
func (a *Archive) AddRoots(ctx context.Context, own roots.Source, index, size uint64) (done bool, _ error) {
	first := index - index%GroupSize
	names, err := a.objects.List(ctx, path.Dir(a.rootsName(first/PackSize)))
	if err != nil {
		return false, err
	}
	of := func(ctx context.Context, s roots.Subtree) (node, error) {
		run, err := own(ctx, s, 1)
		if err != nil {
			return node{}, err
		}
		return run[0], nil
	}
	missing := slices.DeleteFunc(ranges{}.without(first/PackSize, min(first+GroupSize, size)/PackSize), func(pack uint64) bool {
		_, listed := slices.BinarySearch(names, path.Base(a.rootsName(pack)))
		return listed || slices.ContainsFunc(endingWith(pack), func(s roots.Subtree) bool {
			_, unknown := of(ctx, s)
			return unknown != nil
		})
	})
	rand.Shuffle(len(missing), func(i, j int) { missing[i], missing[j] = missing[j], missing[i] }) // So the voters share the work.
	err = eachPack(missing[:min(len(missing), rootsPerStep)], func(pack uint64) error { return a.saveRoots(ctx, pack, of) })
	return err == nil && len(missing) <= rootsPerStep, err
}
