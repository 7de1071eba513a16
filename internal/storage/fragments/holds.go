package fragments

import (
	"context"
	"errors"
	"math/bits"

	"tally/internal/storage/roots"
)

// ErrRefused is the answer of a node that takes no such questions, as one of an earlier release.
var ErrRefused = errors.New("the node does not say what it holds")

// HoldsAPack reports whether a node says that it has a whole pack among those from one index up to another.
func (ask Source) HoldsAPack(ctx context.Context, first, end uint64) (bool, error) {
	var within func(Name) (bool, error)
	within = func(name Name) (bool, error) {
		if name.End() <= first || name.First() >= end {
			return false, nil
		} else if name.Level == roots.PackLevel {
			return ask.holdsBothEnds(ctx, name)
		}
		if a, err := ask(ctx, Question{From: name, Count: 1, Top: name.Level}); err != nil || !a.Near {
			return false, err
		}
		if holds, err := within(Name{name.Level - 1, 2 * name.N}); holds || err != nil {
			return holds, err
		}
		return within(Name{name.Level - 1, 2*name.N + 1})
	}
	return within(Name{N: first}.Within(max(roots.PackLevel, bits.Len64(first^(end-1)))))
}

func (ask Source) holdsBothEnds(ctx context.Context, pack Name) (bool, error) {
	for _, index := range []uint64{pack.First(), pack.End() - 1} {
		if a, err := ask(ctx, Question{From: Name{N: index}, Count: 1, Want: WholeRecords}); err != nil || len(a.Records) == 0 {
			return false, err
		}
	}
	return true, nil
}
