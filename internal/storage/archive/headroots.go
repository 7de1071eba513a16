package archive

import "context"

// CompareRoots checks that the head of the pack that ends at an anchor is there now, with the anchor's roots. Unlike Confirm, it excuses no loss.
func (a *Archive) CompareRoots(ctx context.Context, anchor Anchor) error {
	_, err := a.confirm(ctx, anchor)
	return err
}
