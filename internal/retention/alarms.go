package retention

import (
	"errors"
	"fmt"
	"time"

	"tally/internal/storage/archive"
	"tally/internal/storage/archive/bucket"
)

const (
	alarmArchiveFailing    = "archive_failing"
	alarmArchiveUnknown    = "archive_unknown"
	alarmArchiveIncomplete = "archive_incomplete"
)

// mendAdvice says what to do about packs that have vanished.
func (k *Keeper) mendAdvice(gone *archive.VanishedError) string {
	advice := "Put the missing objects back from a copy or an older version; tally audit checks the archive. A full node that still holds those entries saves them again by itself, if it runs and may write there."
	if held := packEnd(k.log.First()); gone.First < held {
		advice += fmt.Sprintf(" If they are lost for good, run tally archive give-up with --from %d --to %d.", gone.First, min(gone.End, held))
		if gone.First > 0 && gone.End-gone.First > archive.PackSize {
			advice += " Without their heads, nodes may be unable to prove and serve earlier entries too."
		}
	}
	return advice
}

// reportArchive sets the alarms after a step. failing is how long steps have failed.
func (k *Keeper) reportArchive(err error, failing time.Duration) {
	alarms, vanished := k.options.Alarms, k.vanished
	if vanished != nil {
		detail := "No node prunes its log, since " + vanished.Error()
		if errors.Is(err, archive.ErrNoStart) && !k.passesLoss {
			detail += ". This node saves no later packs either, until the one before its log is back or given up"
		}
		alarms.Raise(alarmArchiveIncomplete, detail, k.mendAdvice(vanished))
	} else if k.doubts.stand() {
		alarms.Raise(alarmArchiveIncomplete, "This node does not prune its log, since the archive has missed objects, and it has yet to see that they are back.",
			"Make sure that this node can read the archive. It then ends this alarm, or names what is missing.")
	} else if dir, why := k.stranded(); why != nil {
		alarms.Raise(alarmArchiveIncomplete, fmt.Sprintf("%s holds entries that the archive lacks, and this node cannot save them: %v", dir, why),
			"Put the missing objects back from a copy, or let this node write to the archive. Failing that, the folder may be the last copy: move it elsewhere, and keep it.")
	} else {
		alarms.Clear(alarmArchiveIncomplete)
	}
	if unknown := errors.Is(err, archive.ErrUnlabelled); !unknown {
		alarms.Clear(alarmArchiveUnknown)
	} else if failing > labelGrace || k.archivedSize() > 0 {
		alarms.Raise(alarmArchiveUnknown, "This node keeps its whole log, since the place given may not be the archive: "+err.Error(),
			"Mount the archive there. If it is a new archive that no other host uses, run tally archive init on it.")
	}
	switch _, gone := errors.AsType[archive.VanishedError](err); {
	case err == nil || gone || errors.Is(err, archive.ErrUnlabelled):
		alarms.Clear(alarmArchiveFailing)
	case !errors.Is(err, archive.ErrMissing) || failing > archiveGrace:
		k.raiseArchiveFailing(err)
	}
}

func (k *Keeper) raiseArchiveFailing(err error) {
	advice := "Bring the archive back before the disk fills. The node then catches up by itself."
	if unsavable(err) {
		advice = "The archive lacks a pack, and this node's own copy of it is thin or damaged. Put the objects back from a copy. " +
			"Failing that, the data folder may have all that is left of the pack: move it elsewhere, keep it, and start the node on an empty one."
	} else if errors.Is(err, bucket.ErrInMemory) {
		advice = "Move the archive to a disk with tally archive move."
	} else if errors.Is(err, errOnlyCopy) {
		advice = "The archive cannot take that from this node, which still serves it. Put the objects back from a copy. " +
			"Failing that, move the data folder elsewhere before the disk fills, keep it, and start the node on an empty one."
	}
	k.options.Alarms.Raise(alarmArchiveFailing, "This node keeps its whole log, since it cannot archive it: "+err.Error(), advice)
}

// watchArchive speaks for the steps while one hangs, as it does on a network folder whose server is gone.
func (k *Keeper) watchArchive() {
	if since := k.waiting.Load(); since != nil && time.Since(*since) > archiveGrace {
		k.raiseArchiveFailing(fmt.Errorf("it has not answered for %v", time.Since(*since).Round(time.Second)))
	}
}
