package audit

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"tally/internal/base/pipeline"
	"tally/internal/storage/archive"
	"tally/internal/storage/disk"
	"tally/verify"
)

// Archive audits the archive at a folder or S3 location, up to its last seal.
func Archive(ctx context.Context, location string, o Options) (Report, error) {
	a, err := archive.Open(location, o.Genesis)
	if err != nil {
		return Report{}, err
	}
	r := newReplay(o)
	err = r.readArchive(ctx, a)
	for more := true; more; {
		fault, bad := errors.AsType[*Fault](err)
		if !bad || !errors.Is(err, errLost) {
			break
		}
		end, listErr := a.GivenUpTo(ctx, fault.Index)
		if end == 0 || listErr != nil {
			break
		}
		if more, err = r.skipTo(ctx, a, end); more && err == nil {
			err = r.readArchive(ctx, a)
		}
	}
	return r.finish(err)
}

// skipTo goes on after entries that were given up, if any later ones are sealed. No state can be had there.
func (r *replay) skipTo(ctx context.Context, a *archive.Archive, end uint64) (more bool, _ error) {
	from := r.entries.Size()
	r.report.Gaps = append(r.report.Gaps, fmt.Sprintf("the entries from index %d up to %d, which were given up, and any result after them", from, end))
	r.applier = nil
	for sealed, err := range a.Seals(ctx) {
		if err == nil && sealed.Anchor.Size() <= end {
			continue
		}
		var start archive.Anchor
		if err == nil {
			start, err = a.AnchorAt(ctx, sealed.Anchor, end)
		}
		if err != nil {
			return false, archiveFault(end, err)
		}
		r.entries, r.results, r.report.GivenUp = start.Entries, start.Results, r.report.GivenUp+end-from
		return true, nil
	}
	return false, nil
}

// readArchive replays the packs from where r stands.
func (r *replay) readArchive(ctx context.Context, a *archive.Archive) error {
	first := r.entries.Size() / archive.PackSize
	var newest atomic.Pointer[verify.Tail] // The seals are read ahead of the replay.
	err := r.run(ctx, sideBySide(ctx, func(yield func(pipeline.Job[[]record]) bool) {
		pack := first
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
	return err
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

// errLost marks a fault of the objects, and not of the log that they hold.
var errLost = errors.New("an object is gone or damaged")

func archiveFault(index uint64, err error) error {
	if errors.Is(err, archive.ErrDamaged) || errors.Is(err, archive.ErrMissing) {
		return errors.Join(faultAt(index, "%v", err), errLost)
	} else if disk.IsUnreadable(err) {
		return fmt.Errorf("at index %d: %w", index, err)
	}
	return err
}
