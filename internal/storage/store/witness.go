package store

import (
	"context"

	"tally/internal/storage/archive"
)

// NewestArchived asks the archive, which the store must have, for its longest sealed prefix.
func (s *Store) NewestArchived(ctx context.Context) (archive.Sealed, error) {
	use := s.archiveUse()
	sealed, err := use.Archive.Newest(ctx)
	if err == nil && sealed.History == nil && (use.Known || s.First() > 0) {
		err = use.Archive.Identify(ctx) // A mount point with nothing mounted has no seal either.
	}
	return sealed, err
}
