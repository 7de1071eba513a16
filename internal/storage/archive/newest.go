package archive

import (
	"context"
	"errors"
	"fmt"
	"strconv"
)

// Newest returns the longest sealed prefix, or the zero Sealed if there is none.
func (a *Archive) Newest(ctx context.Context) (Sealed, error) {
	return a.NewestPast(ctx, func(uint64, Sealed, error) bool { return false })
}

// NewestPast is Newest, but goes on to earlier seals for as long as passOver says so. That is given each one's
// size, and the seal, or an error if that is damaged or has lost its head.
func (a *Archive) NewestPast(ctx context.Context, passOver func(size uint64, s Sealed, loss error) bool) (Sealed, error) {
	for name, err := range a.sealsBackward(ctx) {
		if err != nil {
			return Sealed{}, err
		}
		sealed, err := a.unseal(ctx, a.history, name)
		size, _ := strconv.ParseUint(name, 10, 64) // If it is no number, the error is no loss.
		if errors.Is(err, errAbandoned) || (err == nil || lost(err)) && passOver(size, sealed, err) {
			continue
		}
		if unusable(err) {
			err = fmt.Errorf("%w; if that cannot be mended, move %s away, and the earlier seals will count", err, a.name("seals", size))
		}
		return sealed, err
	}
	return Sealed{}, nil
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
