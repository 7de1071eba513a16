package audit

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"tally/internal/base/pipeline"
	"tally/internal/storage/archive"
	"tally/internal/storage/archive/bucket"
	"tally/internal/storage/disk"
	"tally/verify"
)

// Archive audits the archive at a folder or S3 location, up to its last seal.
func Archive(ctx context.Context, location string, o Options) (Report, error) {
	a, err := archive.Open(location, o.Genesis)
	if err != nil {
		return Report{}, err
	}
	ctx = bucket.FromMedium(ctx)
	packed, unlisted := a.Packed(ctx) // First, so that it is never more than one writer's step ahead of the seals.
	r := newReplay(o)
	unlabelled := a.Identify(ctx)
	if unlabelled != nil && !errors.Is(unlabelled, archive.ErrUnlabelled) {
		return r.finish(unlabelled)
	}
	err = r.readArchive(ctx, a)
	for more := true; more; {
		fault, bad := errors.AsType[*Fault](err)
		if !bad || !errors.Is(err, errLost) {
			break
		}
		gap, unknown := gapBehind(ctx, a, fault.Index, errors.Is(err, errGone))
		if unknown != nil {
			return r.finish(fmt.Errorf("finding out whether entry %d was given up: %w", fault.Index, unknown))
		} else if gap.End <= gap.First {
			break
		}
		if more, err = r.skip(ctx, a, gap); more && err == nil {
			err = r.readArchive(ctx, a)
		}
	}
	if err == nil {
		r.noteUnsealed(packed)
		if err = unlisted; err == nil {
			err = r.takeStockOfArchive(ctx, a)
		}
	}
	if unlabelled != nil && (r.applier == nil || r.applier.Facts().Switched()) { // The first release wrote no label, and no log past the switch.
		r.report.Gaps = append(r.report.Gaps, "whether this is the whole archive, since it has no label of this cluster, and so no node uses it. "+
			"It may be an unfinished copy, or lie under a mount point; if it is the archive, run tally archive init")
	}
	return r.finish(err)
}

// noteUnsealed counts the packs after the last seal. A few may be a writer's latest. More show that seals are lost.
func (r *replay) noteUnsealed(packed uint64) {
	size := r.entries.Size()
	if r.report.Unsealed = max(packed, size) - size; r.report.Unsealed > archive.MostUnsealed {
		r.report.Gaps = append(r.report.Gaps, fmt.Sprintf("the seals end at index %d, and the packs at %d", size, packed))
	}
}

// gapBehind finds what was given up, and explains a fault. That may lie ahead, since the proof of a pack leads through later heads.
// With no such range the gap is empty.
func gapBehind(ctx context.Context, a *archive.Archive, index uint64, gone bool) (archive.Gap, error) {
	gaps, err := a.Gaps(ctx)
	next := slices.IndexFunc(gaps, func(gap archive.Gap) bool { return gap.End > index })
	if err != nil || next < 0 {
		return archive.Gap{}, err
	}
	first := max(gaps[next].First, index-index%archive.PackSize)
	if first > index {
		if !gone {
			return archive.Gap{}, nil
		}
		if err := a.CheckRange(ctx, index, first); errors.Is(err, archive.ErrMissing) || errors.Is(err, archive.ErrDamaged) {
			return archive.Gap{}, nil
		} else if err != nil {
			return archive.Gap{}, err
		}
	}
	end, err := a.GivenUpTo(ctx, first)
	return archive.Gap{First: first, End: end}, err
}

// skip goes on after entries that were given up, or where a node has saved them again, if any later ones are sealed. No state can be had there.
func (r *replay) skip(ctx context.Context, a *archive.Archive, gap archive.Gap) (more bool, err error) {
	from, end := r.entries.Size(), gap.End
	start, err := resumeAfter(ctx, a, gap)
	if more = err == nil && start.Size() > 0; more {
		end = start.Size()
		r.entries, r.results, r.report.GivenUp = start.Entries, start.Results, r.report.GivenUp+end-from
	}
	why := "were given up"
	if from < gap.First {
		why = fmt.Sprintf("were given up from index %d on, with the proofs of the others", gap.First)
	}
	r.report.Gaps = append(r.report.Gaps, fmt.Sprintf("the entries from index %d up to %d, which %s, and any result after them", from, end, why))
	r.applier = nil
	return more, err
}

// resumeAfter returns the trees at the first pack, past a gap's first, that a seal proves. With none they are empty.
func resumeAfter(ctx context.Context, a *archive.Archive, gap archive.Gap) (archive.Anchor, error) {
	for sealed, err := range a.Seals(ctx) {
		if err != nil {
			return archive.Anchor{}, archiveFault(gap.End, err)
		}
		size := sealed.Anchor.Size()
		saved := min(size, gap.End)
		for saved > gap.First+archive.PackSize && a.CheckRange(ctx, saved-archive.PackSize, saved) == nil {
			saved -= archive.PackSize
		}
		if saved < min(size, gap.End) {
			if start, err := a.AnchorAt(ctx, sealed.Anchor, saved); err == nil {
				return start, nil
			}
		}
		if size > gap.End {
			start, err := a.AnchorAt(ctx, sealed.Anchor, gap.End)
			return start, archiveFault(gap.End, err)
		}
	}
	return archive.Anchor{}, nil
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

// errGone is errLost for an object that is not there.
var errGone = fmt.Errorf("%w: it is missing", errLost)

func archiveFault(index uint64, err error) error {
	if errors.Is(err, archive.ErrMissing) {
		return errors.Join(faultAt(index, "%v", err), errGone)
	} else if errors.Is(err, archive.ErrDamaged) {
		return errors.Join(faultAt(index, "%v", err), errLost)
	} else if disk.IsUnreadable(err) {
		return fmt.Errorf("at index %d: %w", index, err)
	}
	return err
}
