package replica

import (
	"context"
	"iter"

	"tally/internal/state"
	"tally/verify"
)

// Facts is what the cluster has logged about itself, as of the newest view.
func (r *Replica) Facts() *state.Facts { return r.View().Facts }

// WatchFacts yields the facts at once, and again whenever a row of a type has changed, until ctx ends.
// A slow caller skips to the newest.
func (r *Replica) WatchFacts(ctx context.Context, t verify.FactType) iter.Seq[*state.Facts] {
	return func(yield func(*state.Facts) bool) {
		var shown *state.Facts
		for first := true; ; first = false {
			v := r.View()
			if first || v.Facts.Changed(t) != shown.Changed(t) || v.Facts.Switched() != shown.Switched() {
				shown = v.Facts
				if !yield(shown) {
					return
				}
			}
			select {
			case <-v.nextFacts:
			case <-ctx.Done():
				return
			}
		}
	}
}
