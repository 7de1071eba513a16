package audit

import (
	"context"
	"errors"
	"sync/atomic"

	"tally/internal/base/pipeline"
	"tally/internal/storage/archive"
	"tally/verify"
)

// Archive audits the archive at a folder or S3 location, up to its last seal.
func Archive(ctx context.Context, location string, o Options) (Report, error) {
	a, err := archive.Open(location, o.Genesis)
	if err != nil {
		return Report{}, err
	}
	r := newReplay(o)
	var newest atomic.Pointer[verify.Tail] // The seals are read ahead of the replay.
	err = r.run(ctx, sideBySide(ctx, func(yield func(pipeline.Job[[]record]) bool) {
		pack := uint64(0)
		for sealed, err := range a.Seals(ctx) {
			if err != nil {
				err = archiveFault(pack*archive.PackSize, err)
				yield(func(yield func([]record, error) bool) { yield(nil, err) })
				return
			}
			newest.Store(&sealed.Certificate.Tail)
			for ; pack < sealed.Anchor.Size()/archive.PackSize; pack++ {
				if !yield(readPack(ctx, a, sealed.Anchor, pack)) {
					return
				}
			}
		}
	}))
	if tail := newest.Load(); tail != nil && err == nil {
		r.certifiedBy(*tail)
	}
	return r.finish(err)
}

func readPack(ctx context.Context, a *archive.Archive, anchor archive.Anchor, pack uint64) pipeline.Job[[]record] {
	return func(yield func([]record, error) bool) {
		sound := uint64(0)
		err := a.Inspect(ctx, anchor, pack, func(stored []archive.Record) error {
			records := newRecords(len(stored), func(i int) (verify.Entry, verify.Hash, []byte) {
				return stored[i].Entry, stored[i].Entry.Leaf(), stored[i].Result
			})
			sound += uint64(len(records))
			if !yield(records, nil) {
				return context.Canceled
			}
			return nil
		})
		if err != nil && !errors.Is(err, context.Canceled) {
			// A fault after the last record is the head's, and so the whole pack's.
			yield(nil, archiveFault(pack*archive.PackSize+sound%archive.PackSize, err))
		}
	}
}

func archiveFault(index uint64, err error) error {
	if errors.Is(err, archive.ErrDamaged) || errors.Is(err, archive.ErrMissing) {
		return faultAt(index, "%v", err)
	}
	return err
}
