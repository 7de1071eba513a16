package retention

import (
	"context"
	"errors"
	"math"
	"path/filepath"

	"tally/internal/storage/archive"
	"tally/internal/storage/disk"
	"tally/internal/storage/roots"
	"tally/internal/storage/store"
	"tally/verify"
)

// rootsPerReading is how many packs' roots one Read goes through.
const rootsPerReading = 16 * roots.MaxRun

// Wanted is the entries that other voters must hold, before a node may lose them.
type Wanted struct {
	From, Size uint64
	// Root is that of the first Size entries, if it is known.
	Root *verify.Hash
	// Open says that the node may have later entries too, so each voter reads to the end of its log.
	Open bool
	// Lasting says that the node's copy would outlast a power cut, so theirs must too.
	Lasting bool
	// Journal is what the node has after the first Size entries.
	Journal Journal
}

// Reading asks a node to read a range from its own disk, before it counts as a copy.
type Reading struct {
	From, To uint64
	// Roots asks for the roots of the whole packs in the range, and not for its entries.
	Roots bool
	// Runs asks for the runs of old references with those numbers. Archived has it read the archive's copies of its own.
	// Archived alone has it list the range's packs in the archive, but for those that were given up.
	Runs, Archived bool
}

// Read is the answer for the part of a range before Next.
type Read struct {
	Next uint64
	// Lacks is what the node does not hold of that part, in order. Damage says why, if it should hold it.
	Lacks  []archive.Gap
	Damage string
	// UnreadRuns are the numbers of those that it could not read, in order.
	UnreadRuns []uint64
}

// Lack adds a range that follows the others.
func (r *Read) Lack(gap archive.Gap) {
	if last := len(r.Lacks) - 1; last >= 0 && r.Lacks[last].End == gap.First {
		r.Lacks[last].End = gap.End
	} else {
		r.Lacks = append(r.Lacks, gap)
	}
}

// Read goes through as much as takes a moment. A running node first mends the entries that it can.
func (h Holder) Read(ctx context.Context, q Reading) (r Read, err error) {
	if q.From > q.To || q.To > math.MaxInt64 {
		return r, ErrNoSuchCopy
	} else if q.Roots {
		return h.readRoots(ctx, q)
	} else if q.Runs {
		return h.readRuns(ctx, q)
	} else if q.Archived {
		return h.listPruned(ctx, q)
	}
	switch r.Next, err = h.Log.Reread(ctx, q.From, q.To); {
	case errors.Is(err, store.ErrDamaged):
		r.Damage = err.Error()
	case !errors.Is(err, store.ErrPruned):
		return r, err
	}
	r.Lack(archive.Gap{First: q.From, End: r.Next})
	return r, nil
}

func (h Holder) listPruned(ctx context.Context, q Reading) (Read, error) {
	if h.Archive == nil {
		return Read{}, h.identifyArchive(ctx)
	}
	r, err := Read{Next: min(q.To, groupEnd(q.From))}, h.Archive.Check(ctx, q.From, q.To)
	if gone, ok := errors.AsType[archive.VanishedError](err); ok {
		r.Lacks, r.Damage, err = []archive.Gap{{First: gone.First, End: gone.End}}, gone.Error(), nil
	}
	return r, err
}

func (h Holder) readRoots(ctx context.Context, q Reading) (Read, error) {
	r, o := Read{Next: min(q.To, packStart(q.From)+rootsPerReading*archive.PackSize)}, h.Log.Options()
	first := roots.Subtree{N: q.From / archive.PackSize}
	// This drops the file from the cache. The reads below meet any error again.
	_, _ = roots.Files{FS: disk.Uncached{FS: o.FS}, Dir: filepath.Join(o.Dir, store.RootsDir)}.Read(ctx, first, 1)
	for pack := first; pack.End()*archive.PackSize <= r.Next && ctx.Err() == nil; pack = pack.After(1) {
		if _, err := h.Log.PackRoots(ctx, pack, 1); err != nil {
			r.Lack(archive.Gap{First: pack.First() * archive.PackSize, End: pack.End() * archive.PackSize})
		}
	}
	return r, ctx.Err()
}
