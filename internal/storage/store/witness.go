package store

import (
	"context"

	"tally/internal/storage/archive"
)

// NewestArchived asks the archive, which the store must have, for its longest sealed prefix.
func (s *Store) NewestArchived(ctx context.Context) (archive.Sealed, error) {
	return s.archiveUse().Archive.Newest(ctx)
}
