package archive

import (
	"context"
	"errors"
	"fmt"
	"math/bits"

	"tally/internal/storage/roots"
)

// SaveAfterLoss saves and seals the pack that starts at an index, though the archive may have lost those before it. Its head is built
// on the roots that are kept, so it is the one that Save would write if they came back. It says nothing of those packs, and lets no copy go.
func (a *Archive) SaveAfterLoss(ctx context.Context, source Source, from uint64) error {
	if from == 0 || from%PackSize != 0 {
		return fmt.Errorf("no pack ends at index %d", from)
	}
	anchor, err := source.Anchor(from)
	if err != nil {
		return err
	}
	previous, err := a.confirm(ctx, anchor)
	if unusable(err) {
		previous, err = a.rebuildSummary(ctx, anchor)
	}
	if err == nil {
		_, err = a.saveOn(ctx, source, previous, from, from+PackSize)
	}
	return err
}

// errUnjoined means that the heads that are left and the kept roots do not add up to a node's trees. Either may be of another history.
var errUnjoined = errors.New("the archive's heads and the kept roots do not lead to this node's log")

// rebuildSummary returns the summary of the lost pack that ends at an anchor. Its hashes are verified, and so is every head that it has used.
func (a *Archive) rebuildSummary(ctx context.Context, anchor Anchor) (summary, error) {
	var s summary
	pack := anchor.Size()/PackSize - 1
	for first := uint64(0); first <= pack; {
		height := max(0, bits.Len64(pack-first)-1)
		n, err := a.acrossLoss(ctx, roots.Subtree{Height: height, N: first >> height})
		if err != nil {
			return nil, fmt.Errorf("the roots of the lost packs before index %d: %w", anchor.Size(), err)
		}
		s, first = append(s, n), first+1<<height
	}
	if !s.anchor(pack).equal(anchor) {
		a.forget()
		return nil, errUnjoined
	}
	return s, nil
}

// acrossLoss sums up a subtree from the heads as far as they go, and from the kept roots after that.
// It searches for the start of the loss by halves, so a long one costs few requests.
func (a *Archive) acrossLoss(ctx context.Context, s roots.Subtree) (node, error) {
	if n, err := a.fromHeads(ctx, s); !unusable(err) {
		return n, err
	} else if s.Height == 0 {
		return a.fromKept(ctx, s)
	}
	findRight := a.acrossLoss
	left, err := a.fromHeads(ctx, s.Below(1))
	if unusable(err) {
		findRight = a.fromKept
		left, err = a.acrossLoss(ctx, s.Below(1))
	}
	if err != nil {
		return node{}, err
	}
	right, err := findRight(ctx, s.Below(1).After(1))
	return roots.Parent(left, right), err
}
