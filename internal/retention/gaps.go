package retention

import (
	"context"
	"errors"
	"slices"
	"time"

	"tally/internal/storage/archive"
)

// A check passes over what was given up, though a node may hold some of it. So each full node watches its own part of those gaps,
// and keepers mark what is whole again.

// noteGaps has a keeper save its part of each new gap again.
func (k *Keeper) noteGaps() error {
	held := packEnd(k.log.First())
	gaps, err := k.current.Gaps(k.ctx)
	if err != nil {
		return err
	}
	for _, gap := range gaps {
		if gap.End > held && !slices.Contains(k.gaps, gap) {
			k.rewind(max(gap.First, held))
		}
	}
	k.gaps = gaps
	return nil
}

// noteRegained has checks watch the whole packs of the gaps in a range, also once no node holds them.
// A learner need have no right to write, so a failure stops nothing. The group's next check tries again.
func (k *Keeper) noteRegained(a *archive.Archive, from, to uint64) {
	if len(k.gaps) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(k.ctx, archiveReadTimeout)
	defer cancel()
	_ = a.NoteRegained(ctx, from, to)
}

// checkOwnPart checks the whole packs before size that this node holds of some gaps, within the group of an index.
func (k *Keeper) checkOwnPart(gaps []archive.Gap, index, size uint64, check func(ctx context.Context, from, to uint64) error) error {
	if k.options.Thin {
		return nil
	}
	group := index - index%archive.GroupSize
	for _, gap := range gaps {
		from, to := max(gap.First, group, packEnd(k.log.First())), min(gap.End, group+archive.GroupSize, packStart(size))
		if from < to {
			if err := check(k.ctx, from, to); err != nil {
				return err
			}
		}
	}
	return nil
}

// gapWatch is the passes of a node that does not keep the archive through its part of the gaps, a group at a time.
type gapWatch struct {
	archive *archive.Archive
	gaps    []archive.Gap
	next    uint64 // an index in the group whose turn it is
	passed  bool   // one pass has asked each head for its parts, so listings are enough
	due     time.Time
}

// watchGaps takes a step, and reports whether the archive lacks a pack that was given up and that this node holds.
// It raises no alarm, since a learner need have no access to the archive.
func (k *Keeper) watchGaps(use Use) (lacks bool) {
	w := &k.watch
	if w.archive != use.Archive {
		*w = gapWatch{archive: use.Archive}
	}
	if use.Keep || k.options.Thin || use.GivenUpAt == 0 && !use.Unlogged || time.Now().Before(w.due) {
		return false
	}
	began := time.Now()
	err := k.stepThroughGaps(w)
	_, lacks = errors.AsType[archive.VanishedError](err)
	rest := listInterval
	if lacks {
		rest /= 2 // So the help does not lapse in between.
	} else if err == nil && !w.passed {
		rest = reviewRest * time.Since(began)
	}
	w.due = time.Now().Add(rest)
	return lacks
}

// stepThroughGaps stays with a group that it cannot find whole.
func (k *Keeper) stepThroughGaps(w *gapWatch) error {
	ctx, cancel := context.WithTimeout(k.ctx, archiveReadTimeout)
	defer cancel()
	gaps, err := w.archive.Gaps(ctx)
	if err != nil {
		return err
	}
	if !slices.Equal(gaps, w.gaps) {
		*w = gapWatch{archive: w.archive, gaps: gaps}
	}
	check := w.archive.CheckRange
	if w.passed {
		check = w.archive.CheckListed
	}
	if at, found := k.nextInGaps(gaps, w.next); found {
		if err := k.checkOwnPart(gaps, at, k.log.Size(), check); err != nil {
			return err
		}
		w.next = at - at%archive.GroupSize + archive.GroupSize
	}
	if _, found := k.nextInGaps(gaps, w.next); !found {
		w.next, w.passed = 0, true
	}
	return nil
}

// nextInGaps returns the start of the first whole pack, from an index on, that this node holds of some gaps.
func (k *Keeper) nextInGaps(gaps []archive.Gap, from uint64) (at uint64, found bool) {
	for _, gap := range gaps {
		if at = max(gap.First, from, packEnd(k.log.First())); at < min(gap.End, packStart(k.log.Size())) {
			return at, true
		}
	}
	return 0, false
}
