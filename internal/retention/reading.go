package retention

import (
	"context"
	"math"

	"tally/internal/storage/archive"
	"tally/internal/storage/roots"
)

// packsPerSurvey is how many packs' roots one Read goes through: 5.5 MB.
const packsPerSurvey = 1 << 16

// Reading asks a node to read its own copy of a range, before another node's copy goes.
type Reading struct {
	From, To uint64
	// Roots asks for the roots of the packs before the node's log, and not for entries.
	Roots bool
	// Runs asks for the runs of old references with those numbers. With Archived, the node reads the archive's copies of its own.
	Runs, Archived bool
}

// Read is how far a reading has got.
type Read struct {
	// The entries from First up to Next are sound. The log has none before First.
	First, Next uint64
	// Holes are the subtrees that meet the range, and below which the node has no roots.
	Holes []roots.Subtree
	// UnreadRuns are the runs in the range that are missing or damaged.
	UnreadRuns []uint64
}

// Read goes through as much of a range as takes a moment. A running node first mends what it can, from its peers or the archive.
func (h Holder) Read(ctx context.Context, q Reading) (r Read, err error) {
	if q.From > q.To || q.To > math.MaxInt64 {
		return r, ErrNoSuchCopy
	} else if q.Runs {
		return h.readRuns(ctx, q)
	} else if !q.Roots {
		r.First, r.Next, err = h.Log.Reread(ctx, q.From, q.To)
		return r, err
	}
	r.First, r.Next = q.From, min(q.To, q.From+packsPerSurvey*archive.PackSize)
	r.Holes, err = h.Log.RereadRoots(ctx, q.From/archive.PackSize, packEnd(r.Next)/archive.PackSize)
	return r, err
}
