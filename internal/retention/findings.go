package retention

import (
	"context"
	"time"

	"tally/internal/storage/archive"
)

// Use is how a node uses an archive.
type Use struct {
	Archive *archive.Archive
	// Keep has the node save its log there and check it. Any other node goes by Checked, and checks only what it drops.
	Keep bool
	// Known says that the place has had a label before, so one that has none is not the archive.
	Known bool
	// KnownNow, if set, is asked before a place is labelled, since Known comes from a log that may be behind.
	// It fails while the node cannot tell, and the place is then left alone.
	KnownNow func(context.Context) (bool, error)
	// Checked is the size up to which voters have found the archive whole. Doubted says that one misses objects.
	Checked uint64
	Doubted bool
	// GivenUpAt is the index of the last entry in which a voter told of a give-up, or zero.
	GivenUpAt uint64
	// Unlogged says that the place is only the node's own setting, so the log tells of no give-up there.
	Unlogged bool
	// Stateless says that the node has no state, and so knows nothing of what the log says.
	Stateless bool

	unopened error
}

// Report is what a node that keeps an archive has found.
type Report struct {
	Archive    *archive.Archive
	Identified bool   // it had its label at the last look
	Size       uint64 // it holds all before this index
	Incomplete bool   // objects have vanished
	Settled    bool   // it has been through all that a logged loss can mean, so it may take its own back
	GivenUpTo  uint64 // the end of the last range that was given up
	GapsSum    uint64 // changes with each give-up
	// WholeAt is when the last round of all groups began that missed nothing.
	WholeAt time.Time
	// FoundAt is when the last check began, of those that missed nothing.
	FoundAt time.Time
}

// Archive is the archive in use, or nil.
func (k *Keeper) Archive() *archive.Archive { return k.archiveUse().Archive }

// UseArchive changes the archive, or what the cluster says of it.
func (k *Keeper) UseArchive(use Use) {
	k.log.UseArchive(use.Archive, use.Known)
	k.use.Store(&use)
	if use.Doubted { // After a restart, the log could take that room before the first step.
		k.log.KeepRoomToExtract(listInterval)
	}
}

// LackArchive says why the archive that the node should keep cannot be opened. That stands until UseArchive.
func (k *Keeper) LackArchive(why error) {
	use := k.archiveUse()
	use.unopened = why
	k.use.Store(&use)
}

// Report describes the archive that the node keeps.
func (k *Keeper) Report() Report { return *k.report.Load() }

func (k *Keeper) archiveUse() Use { return *k.use.Load() }

// KeepsArchive reports whether the node is meant to check an archive.
func (k *Keeper) KeepsArchive() bool {
	use := k.archiveUse()
	return use.Keep || use.unopened != nil
}

// await starts the watch on a call to the archive. What it returns ends that, and publishes what was found.
func (k *Keeper) await() (done func()) {
	k.waiting.Store(new(time.Now()))
	return func() {
		k.waiting.Store(nil)
		report := Report{k.current, k.identified, k.archived.Load(), k.vanished != nil, k.doubts.settled(), 0, 0, k.round.wholeAt, k.round.foundAt}
		for _, gap := range k.gaps {
			report.GivenUpTo = max(report.GivenUpTo, gap.End)
			report.GapsSum += gap.First + gap.End
		}
		k.report.Store(&report)
	}
}

// Archived is how far this node, or the voters whose word it takes, have found the archive whole.
func (k *Keeper) Archived() uint64 {
	if use := k.archiveUse(); !use.Keep {
		return max(k.archived.Load(), use.Checked)
	}
	return k.archived.Load()
}

// archivedSize is the index before which the archive must hold every entry.
func (k *Keeper) archivedSize() uint64 { return max(k.Archived(), k.log.First()) }
