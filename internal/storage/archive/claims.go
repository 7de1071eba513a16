package archive

import (
	"context"
	"errors"
	"fmt"
	"math/bits"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"tally/internal/storage/roots"
)

// The levels above a pack are in the heads, each subtree in two to four of them. They are also kept: by the nodes, and in objects apart from the packs.
// No place is trusted, and each can stand in for the others.

// claimant says what a subtree is. That is not verified.
type claimant func(context.Context, roots.Subtree) (node, error)

// UseRoots names where proofs find the roots that the heads have lost.
func (a *Archive) UseRoots(source roots.Source) { a.elsewhere.Store(&source) }

// withEitherClaim tries a proof by the heads. A well-formed head may be of another history, so if they lead to another root it tries the kept ones.
func (a *Archive) withEitherClaim(prove func(claimant) error) error {
	err := prove(a.headsFirst)
	if errors.Is(err, ErrDamaged) && prove(a.keptFirst) == nil {
		return nil
	}
	return err
}

// headsFirst gives the heads' own error if neither place has the subtree, since that names the object to put back.
func (a *Archive) headsFirst(ctx context.Context, s roots.Subtree) (node, error) {
	n, err := a.fromHeads(ctx, s)
	if unusable(err) {
		if kept, unknown := a.fromKept(ctx, s); unknown == nil {
			return kept, nil
		}
	}
	return n, err
}

func (a *Archive) keptFirst(ctx context.Context, s roots.Subtree) (node, error) {
	if n, err := a.fromKept(ctx, s); err == nil {
		return n, nil
	}
	return a.fromHeads(ctx, s)
}

// keptAnswer is what the kept roots had of a subtree. If they lacked it, they are asked again after a time.
type keptAnswer struct {
	node     node
	askAgain time.Time
}

// unknownFor keeps the readers of a range that is lost for good from calling the voters with every read.
const unknownFor = 2 * time.Second

func (a *Archive) fromKept(ctx context.Context, s roots.Subtree) (node, error) {
	if known, ok := a.kept.Get(s); ok && known.askAgain.IsZero() {
		return known.node, nil
	} else if time.Now().Before(known.askAgain) {
		return node{}, roots.ErrUnknown
	}
	n, err := a.findKept(ctx, s)
	if err == nil {
		a.kept.Add(s, keptAnswer{node: n})
		return n, nil
	} else if ctx.Err() == nil {
		a.kept.Add(s, keptAnswer{askAgain: time.Now().Add(unknownFor)})
	}
	return node{}, err
}

// findKept asks the nodes first, since they also know which ids a subtree has.
func (a *Archive) findKept(ctx context.Context, s roots.Subtree) (node, error) {
	source := a.elsewhere.Load()
	if source == nil {
		return a.fromApart(ctx, s)
	}
	run, err := (*source)(ctx, s, 1)
	if err == nil {
		return run[0], nil
	}
	for _, claim := range []claimant{a.fromApart, a.fromParts} {
		if n, unknown := claim(ctx, s); unknown == nil {
			return n, nil
		}
	}
	return node{}, err
}

// fromHeads asks the last pack of a subtree, and then the last of its right sibling.
func (a *Archive) fromHeads(ctx context.Context, of roots.Subtree) (node, error) {
	last := of.End() - 1
	s, err := a.summary(ctx, last)
	if err == nil {
		if claimed := s.subtree(of.Height); claimed != unknown {
			return claimed, nil
		}
		err = fmt.Errorf("%s: %w", a.headName(last), ErrMissing)
	}
	if unusable(err) && of.N%2 == 0 {
		if s, siblingErr := a.summary(ctx, of.After(1).End()-1); siblingErr == nil {
			if at := bits.OnesCount64(of.N); s[at+1] != unknown {
				return s[at], nil
			}
		}
	}
	return node{}, err
}

// Roots is a [roots.Source] of what the objects claim.
func (a *Archive) Roots(ctx context.Context, first roots.Subtree, count int) ([]roots.Node, error) {
	run := make([]node, count)
	for batch := range slices.Chunk(ranges{}.without(0, uint64(count)), probes) { // So a wide loss costs one batch.
		var reading errgroup.Group
		for _, i := range batch {
			reading.Go(func() (err error) {
				run[i], err = a.fromObjects(ctx, first.After(int(i)))
				return err
			})
		}
		if err := reading.Wait(); err != nil {
			return nil, err
		}
	}
	return run, nil
}
