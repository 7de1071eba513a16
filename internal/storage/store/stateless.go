package store

import (
	"context"
	"time"

	"tally/internal/storage/archive"
)

// saveStateless takes a step through the log of a node that has no state, and saves what the archive lacks. Such a node hears
// of no loss and no verdict. So it goes by its own note, or by a later head that matches, since that covers all results before it.
// It raises no alarm: a learner need have no access to the archive, and the node's own alarm says to keep the folder.
func (s *Store) saveStateless(a *archive.Archive) {
	d, began := &s.archiving.stateless, time.Now()
	if began.Before(d.due) {
		return
	}
	defer s.archiving.await()()
	ctx, cancel := context.WithTimeout(s.ctx, archiveReadTimeout)
	defer cancel()
	if a.Identify(ctx) == nil {
		_, _, agreed := s.nextStep()
		first, agreed := s.First(), max(agreed, s.notedAgreed())
		_ = s.takeDetour(d, a, first, max(agreed, a.SharedUpTo(ctx, archiveSource{s}, max(first, agreed), s.Size())))
	}
	d.due = time.Now().Add(max(checkInterval, reviewRest*time.Since(began)))
}
