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
		if errors.Is(err, errForeignSeal) {
			err = fmt.Errorf("%w in %s, which another cluster has sealed; if that is a successor which was given up, move it away, and the earlier seals will count", ErrConflict, a.name("seals", size))
		} else if unusable(err) {
			err = fmt.Errorf("%w; if that cannot be mended, move %s away, and the earlier seals will count", err, a.name("seals", size))
		}
		return sealed, err
	}
	return Sealed{}, nil
}

// ReadBackSealed is ReadBack for a reader whose own trees do not reach so far. It goes by the newest seal.
func (a *Archive) ReadBackSealed(ctx context.Context, from, to uint64) error {
	sealed, err := a.Newest(ctx)
	if err != nil {
		return err
	} else if sealed.Anchor.Size() < to {
		return fmt.Errorf("the archive is sealed only up to index %d", sealed.Anchor.Size())
	}
	return a.ReadBack(ctx, sealed.Anchor, from, to)
}
