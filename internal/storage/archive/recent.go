package archive

import (
	"context"
	"math/bits"

	"tally/internal/storage/roots"
)

// IDsFrom returns the first index of the oldest pack below the anchor that may hold an id with a timestamp
// after ms. With none, it is the start of the pack that the anchor ends in. Unless it is proved, it is only the archive's word.
func (a *Archive) IDsFrom(ctx context.Context, anchor Anchor, ms int64) (index uint64, proved bool, _ error) {
	if given, _ := a.givenUp(ctx); len(given) > 0 { // The heads cannot say which ids a lost pack had.
		if size, err := a.sealedBeforeIDs(ctx, anchor, ms); err == nil && size > 0 {
			return size, true, nil
		}
	}
	packs := anchor.Size() / PackSize
	for first := uint64(0); first < packs; {
		height := bits.Len64(packs-first) - 1
		if pack, found, err := a.firstWithIDs(ctx, roots.Subtree{Height: height, N: first >> height}, ms); found || err != nil {
			return pack * PackSize, false, err
		}
		first += 1 << height
	}
	return packs * PackSize, false, nil
}

func (a *Archive) firstWithIDs(ctx context.Context, s roots.Subtree, ms int64) (pack uint64, found bool, _ error) {
	claimed, err := a.headsFirst(ctx, s)
	if err != nil || claimed.IDs.Newest <= ms {
		return 0, false, err
	} else if s.Height == 0 {
		return s.N, true, nil
	}
	if pack, found, err = a.firstWithIDs(ctx, s.Below(1), ms); found || err != nil {
		return pack, found, err
	}
	return a.firstWithIDs(ctx, s.Below(1).After(1), ms)
}

// sealedBeforeIDs returns a size up to the anchor before which no id has a timestamp after ms, or zero if no seal shows one.
// An id is at most a horizon ahead of the log's time (R7), so this holds of entries that are lost too.
func (a *Archive) sealedBeforeIDs(ctx context.Context, anchor Anchor, ms int64) (uint64, error) {
	sealed, err := a.NewestPast(ctx, func(size uint64, s Sealed, loss error) bool {
		return loss != nil || s.Certificate.Time+a.history.Genesis().HorizonMS > ms || size > anchor.Size() && a.Extends(ctx, s.Anchor, anchor) != nil
	})
	if err != nil {
		return 0, err
	}
	if sealed.Anchor.Size() > anchor.Size() {
		return anchor.Size(), nil
	}
	return sealed.Anchor.Size(), a.Extends(ctx, anchor, sealed.Anchor)
}
