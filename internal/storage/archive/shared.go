package archive

import "context"

// SharedUpTo returns the last end of a pack, after one index and up to another, at which a head shows both of a source's trees.
// It gives zero if it finds none. A head has the summary of the pack before too, so that pack itself may be lost.
func (a *Archive) SharedUpTo(ctx context.Context, source Source, from, to uint64) uint64 {
	for end := to / PackSize; end*PackSize > from && ctx.Err() == nil; end-- {
		own, err := source.Anchor(end * PackSize)
		if err == nil {
			_, err = a.confirm(ctx, own)
		}
		if err == nil {
			return own.Size()
		}
	}
	return 0
}
