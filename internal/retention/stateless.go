package retention

import (
	"context"
	"time"

	"tally/internal/storage/archive"
)

// saveStateless takes a step through the log of a node that has no state, and saves what the archive lacks. Such a node hears
// of no loss and no verdict. So it goes by its own note, or by a later head that matches, since that covers all results before it.
// It raises no alarm: a learner need have no access to the archive, and the node's own alarm says to keep the folder.
func (k *Keeper) saveStateless(a *archive.Archive) {
	d, began := &k.stateless, time.Now()
	if began.Before(d.due) {
		return
	}
	defer k.await()()
	ctx, cancel := context.WithTimeout(k.ctx, archiveReadTimeout)
	defer cancel()
	if a.Identify(ctx) == nil {
		_, _, agreed := k.nextStep()
		first, agreed := k.log.First(), max(agreed, k.notedAgreed())
		_ = k.takeDetour(d, a, first, max(agreed, a.SharedUpTo(ctx, archiveSource{Store: k.log, keeper: k}, max(first, agreed), k.log.Size())))
	}
	d.due = time.Now().Add(max(checkInterval, reviewRest*time.Since(began)))
}
