package retention

import (
	"errors"
	"time"

	"tally/internal/base/wait"
	"tally/internal/storage/archive"
	"tally/internal/storage/store"
)

const (
	// A step is the entries that are archived between two chances to prune. Steps start small, so that a node
	// that is restarted every few seconds still frees its disk, and double, so that many uploads are in flight.
	firstArchiveStep = 4 * archive.PackSize
	maxArchiveStep   = 32 * archive.PackSize
	maxArchiveBytes  = 256 << 20 // of a step, unless one pack is larger
	// minArchiveRate, in bytes a second, drains a backlog even when the log is idle.
	minArchiveRate = 32 << 20
	// archiveGrace is how long another node may take to save what this one cannot, and how long the archive may hang.
	archiveGrace = time.Minute
	// archiveReadTimeout bounds a look at the archive whose failure stops nothing.
	archiveReadTimeout = 30 * time.Second
	// labelGrace is how long a second host may take to find a new archive.
	labelGrace = 10 * time.Second
)

// rewind has the entries from an index on saved again.
func (k *Keeper) rewind(to uint64) {
	k.archived.Store(min(to, k.archived.Load()))
	k.rewound, k.stepped = true, 0
}

// keepArchive takes one step, and reports whether another is due at once.
func (k *Keeper) keepArchive(use Use) (more bool, err error) {
	if k.current != use.Archive {
		if k.current != nil {
			k.archived.Store(0)
		}
		k.current, k.identified, k.vanished, k.gaps, k.checkedAt = use.Archive, false, nil, nil, time.Time{}
		k.round, k.rewound, k.checkErr, k.resting = round{}, false, nil, nil
		k.rooted = map[uint64]time.Time{}
	}
	if k.options.Retain == 0 && !k.rewound { // It deletes nothing, so it need not compare its whole log after each start.
		k.archived.CompareAndSwap(0, use.Checked)
	}
	defer k.await()()
	from, to, limit := k.nextStep()
	began := time.Now()
	checkDue := began.Sub(k.checkedAt) >= k.checkPause(use) || k.rechecks()
	if !use.Keep && !checkDue && k.resting != nil {
		return false, k.resting
	}
	if to > from || checkDue || !k.identified {
		k.identified, err = k.identify(use)
	}
	if k.identified && to > from {
		var held uint64
		var afterLoss error
		source := archiveSource{Store: k.log, keeper: k, dated: k.stepped == 0 && k.followsGap(use.Archive, from)}
		if source.dated {
			to = min(to, packEnd(from)+archive.PackSize)
		}
		held, err = k.archive(use.Archive, source, from, to)
		if held > from {
			k.archived.Store(held)
			k.stepped, more = to-from, held < limit
			// The loss may be over, if this step has saved some of it, or could not be taken before.
			checkDue = checkDue || k.vanished != nil && (k.stalled || from < k.vanished.End && held > k.vanished.First)
		} else if errors.Is(err, archive.ErrNoStart) && from >= k.log.First()+archive.PackSize {
			k.rewind(from - archive.PackSize) // The next step saves the pack before again.
		} else if errors.Is(err, archive.ErrNoStart) {
			afterLoss = k.saveAfterLoss(use.Archive, from, limit)
		}
		if k.stalled = held <= from; unsavable(err) {
			err = errors.Join(err, k.takeDetour(&k.detour, use.Archive, held, limit), k.passLostPack(use.Archive, held, to))
		}
		err = errors.Join(err, afterLoss)
	}
	more, saved := more && err == nil, k.archived.Load()
	if k.identified && checkDue {
		k.checkErr = k.checkInTurn()
		k.round.count(began, k.archivedSize(), k.checkErr)
		more = more || k.rechecks()
	}
	if k.identified {
		k.checkBacked(use)
	}
	// What a check has met stands until the next, or an alarm would come and go with the steps.
	if err, k.resting = errors.Join(err, k.checkErr), nil; !more && k.archived.Load() >= saved {
		k.resting = err
	}
	return more, err
}

// followsGap reports whether the pack before the first whole one from an index on was given up.
func (k *Keeper) followsGap(a *archive.Archive, from uint64) bool {
	if from == 0 {
		return false
	}
	end, _ := a.GivenUpTo(k.ctx, packEnd(from)-1) // The save meets the same error.
	return end > 0
}

// nextStep returns the entries to archive next, and the end of the last whole pack on whose results two seats have agreed.
func (k *Keeper) nextStep() (from, to, limit uint64) {
	limit = min(max(k.floor.Load(), k.agreed.Load()), k.log.Size())
	from, limit = max(k.archived.Load(), k.log.First()), limit-limit%archive.PackSize
	return from, k.stepEnd(from, limit, k.stepped), limit
}

// stepEnd returns the end of a step from an index towards the end of a pack, given the length of the step before.
func (k *Keeper) stepEnd(from, limit, before uint64) uint64 {
	start := from - from%archive.PackSize
	to := min(limit, start+min(max(firstArchiveStep, 2*before), maxArchiveStep))
	for to > start+archive.PackSize && k.log.BytesBetween(from, to) > maxArchiveBytes {
		to -= archive.PackSize
	}
	return to
}

func (k *Keeper) archive(a *archive.Archive, source archiveSource, from, to uint64) (held uint64, err error) {
	if !k.options.Thin {
		held, err = a.Save(k.ctx, source, from, to)
		if unsealed, ok := errors.AsType[archive.UnsealedError](err); ok && (!k.archiveUse().Keep || k.isSealed(a, unsealed.Size)) {
			return unsealed.Size, nil // It only stands in for the voters, who seal these packs too, and it may have no right to write.
		}
		return held, err
	}
	anchor, err := k.log.Anchor(to)
	if err == nil {
		err = a.Confirm(k.ctx, anchor)
	}
	if err != nil {
		return from, err
	}
	return to, nil
}

// isSealed reports that some seal covers a size. A learner may keep the voters' archive under another spelling of its place.
func (k *Keeper) isSealed(a *archive.Archive, size uint64) bool {
	newest, err := a.Newest(k.ctx)
	return err == nil && newest.Anchor.Size() >= size
}

// archiveSource gives the archive the log at four times the rate of its growth, since each entry is read to be saved and
// again to be dropped. The floor moves in leaps, and following it at full speed would take the disk from the syncs.
type archiveSource struct {
	*store.Store
	keeper *Keeper
	// dated has the seal bear the earliest certificate, and so show that a gap before it is too old to have held a remembered id.
	// Any other bears the newest, which is the best witness against a disk that has gone back.
	dated bool
}

func (s archiveSource) Seal(size uint64) (archive.Seal, error) { return s.Store.Seal(size, s.dated) }

func (s archiveSource) Records(from, to uint64, yield func(archive.Record) error) error {
	const stride = 512 << 10
	bytes, since := 0, time.Now()
	s.keeper.waiting.Store(new(since))
	return s.Store.Records(from, to, func(_ uint64, r archive.Record) error {
		bytes += len(r.Entry.Command) + len(r.Entry.Attachment)
		if bytes >= stride {
			due := time.Duration(bytes) * time.Second / time.Duration(minArchiveRate+4*s.keeper.log.Growth())
			if !wait.Sleep(s.keeper.ctx, due-time.Since(since)) {
				return s.keeper.ctx.Err()
			}
			bytes, since = 0, time.Now()
			s.keeper.waiting.Store(new(since))
		}
		return yield(r)
	})
}
