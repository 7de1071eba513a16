package backup

import (
	"context"
	"errors"
	"fmt"

	"tally/internal/retention"
	"tally/internal/storage/store"
	"tally/verify"
)

// The roots are the same without the attachments, so they do not show that a backup has all that the old log has.

// copiedUpTo returns the index before which the backup has every byte of the old log that lies in its range.
// A thin learner still has the attachments from when it was a full one.
func (to Target) copiedUpTo(ctx context.Context, dir string, m Manifest, old oldLog) (uint64, error) {
	if !m.Thin {
		return m.Size, nil
	} else if old.Store == nil || !store.RanThin(to.FS, to.Data) {
		return m.First, nil
	}
	copied, err := to.read(dir)
	if err != nil {
		return 0, err
	}
	defer copied.Close()
	next := max(m.First, old.First())
	if old.Records(next, min(m.Size, old.Size()), func(index uint64, r store.Record) error {
		if len(r.Entry.Attachment) > 0 {
			if theirs, err := copied.Record(index); err != nil || theirs.Entry.Withheld != nil {
				return errors.Join(ErrLastCopy, err)
			}
		}
		next++
		return ctx.Err()
	}) == nil {
		next = m.Size
	}
	return next, ctx.Err()
}

// checkUnique keeps a log with an attachment that a successor was founded without, unless the backup or the archive has that too.
func (to Target) checkUnique(ctx context.Context, dir string, m Manifest) error {
	if to.RiskLoss || len(to.Genesis.Lost()) == 0 {
		return nil
	}
	old := to.openOld()
	defer old.close()
	if old.Store == nil { // All its files are kept.
		return nil
	}
	copied, err := to.read(dir)
	if err != nil {
		return err
	}
	defer copied.Close()
	others := []retention.Complete{func(_ context.Context, index uint64, thin verify.Entry) (verify.Entry, error) {
		if index < m.First || index >= m.Size {
			return thin, nil
		}
		r, err := copied.Record(index)
		return r.Entry, err
	}}
	places, err := to.archivePlaces(dir, m)
	if err != nil {
		return err
	}
	for _, place := range places {
		if a, err := to.OpenArchive(place); err == nil { // Any other is no copy.
			others = append(others, retention.FromArchive(a))
		}
	}
	err = retention.CheckUnique(ctx, old.Store, old.First(), old.Size(), others...)
	// The other copies are looked for apart. This asks what may become of the log if they are there.
	if retention.Decide(retention.Evidence{Purpose: retention.Requested, Kind: old.kind, Archive: retention.Bytes, Unique: err != nil}) == retention.Keep {
		return fmt.Errorf("%w, so nothing was changed: %w", ErrLastCopy, err)
	}
	return nil
}
