package retention

import (
	"context"
	"errors"
	"fmt"

	"tally/internal/storage/archive"
	"tally/internal/storage/archive/bucket"
	"tally/internal/storage/store"
	"tally/verify"
)

// errOnlyCopy means that a node holds something which was declared lost, and which the archive cannot take from it.
var errOnlyCopy = errors.New("this node may have the only copy")

// Complete returns a thin entry with its attachment from some other copy, or as it is if that has none.
type Complete func(ctx context.Context, index uint64, thin verify.Entry) (verify.Entry, error)

// FromArchive completes entries from an archive's medium. A nil archive completes none.
func FromArchive(a *archive.Archive) Complete {
	if a == nil {
		return func(_ context.Context, _ uint64, thin verify.Entry) (verify.Entry, error) { return thin, nil }
	}
	stored := a.Salvage()
	return func(ctx context.Context, index uint64, thin verify.Entry) (verify.Entry, error) {
		return stored.Complete(bucket.FromMedium(ctx), index, thin)
	}
}

// CheckUnique gathers Evidence.Unique, which any error sets. A successor may have inherited entries without their attachments,
// and its voters and archive then pass every comparison without those bytes. A log that has some needs another copy of just them.
func CheckUnique(ctx context.Context, log *store.Store, from, to uint64, others ...Complete) error {
	for _, lost := range log.Options().Genesis.Lost() {
		err := log.Records(max(from, lost.First, log.First()), min(to, lost.Last+1, log.Size()), func(index uint64, r store.Record) error {
			if len(r.Entry.Attachment) == 0 {
				return ctx.Err()
			}
			var failures error
			for _, complete := range others {
				found, err := complete(ctx, index, r.Entry.Thin())
				if failures = errors.Join(failures, err); err == nil && found.Withheld == nil {
					return nil
				}
			}
			if failures != nil {
				return failures
			}
			return fmt.Errorf("%w of the attachment of entry %d, without which a successor was founded", errOnlyCopy, index)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// checkUniqueAside is CheckUnique for a log that is set aside.
func checkUniqueAside(ctx context.Context, log *store.Store, dir string, from, to uint64, a *archive.Archive) error {
	if len(log.Options().Genesis.Lost()) == 0 {
		return nil
	}
	old, err := log.OpenSetAside(dir)
	if err != nil {
		return err
	}
	defer func() { _ = old.Close() }() // It is only read.
	return CheckUnique(ctx, old, from, to, FromArchive(a))
}
