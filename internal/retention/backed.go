package retention

import (
	"errors"
	"time"

	"tally/internal/storage/archive"
)

// A voter that starts from a snapshot, a pruned backup or another node's folder lacks entries that it has never seen in the archive.
// The other voters may hold their last copies. Whoever replaces disks in turn waits for each voter to be ready, so until it has looked it is not.

// BackAs gives a voter's keeper its name. It comes before Start.
func (k *Keeper) BackAs(name string) { k.voter = name }

// Unbacked reports that a voter has yet to find the entries before its log in the archive, or given up there.
func (k *Keeper) Unbacked() bool {
	return k.voter != "" && k.log.First() > 0 && k.log.BackedBy() != k.voter
}

// checkBacked follows a step in an archive that has its label. It lists the group before the log, and takes the voters' word for the others.
func (k *Keeper) checkBacked(use Use) {
	first := k.log.First()
	if k.voter == "" || k.log.BackedBy() == k.voter {
		return
	} else if first > 0 && (k.vanished != nil || k.doubts.stand() || time.Since(k.unbackedAt) < checkInterval) {
		return
	}
	if first > 0 && (use.Archive.Check(k.ctx, first-1, packEnd(first)) != nil || k.awaitsGivenUp(use.Archive, first)) { // The checks in turn report the cause.
		k.unbackedAt = time.Now()
		return
	}
	k.log.NoteBacked(k.voter, first)
}

// awaitsGivenUp reports that another voter may hold a pack before an index which was given up, and has yet to save it again.
func (k *Keeper) awaitsGivenUp(a *archive.Archive, before uint64) bool {
	gaps, err := a.Gaps(k.ctx)
	for _, gap := range gaps {
		for from, end := gap.First, min(gap.End, packEnd(before)); from < end; {
			err := a.CheckListed(k.ctx, from, end)
			if err == nil {
				from = groupEnd(from)
			} else if gone, lost := errors.AsType[archive.VanishedError](err); lost && !k.log.AVoterMayHoldAPack(gone.First, gone.End) {
				from = gone.End
			} else {
				return true
			}
		}
	}
	return err != nil
}
