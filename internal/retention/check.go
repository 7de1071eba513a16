package retention

import (
	"cmp"
	"errors"
	"math/rand/v2"
	"time"

	"tally/internal/storage/archive"
)

const (
	// checkInterval is the shortest time between checks. Each looks at two groups of the archive, which take turns.
	checkInterval = 5 * time.Second
	// A server bills for each request, so the checks of an archive that does not grow slow down, to these limits.
	longestIdlePause = 5 * time.Minute
	longestRound     = 8 * time.Hour
	// longestHelpPause is that of a learner which looks for what the voters miss. There may be hundreds.
	longestHelpPause = 10 * time.Minute
)

// news is all that gives a reason to check the archive sooner, when it changes.
type news struct {
	keeps, doubted, failing bool
	givenUpAt, archived     uint64
	vanished                archive.VanishedError
}

// checkPause is the time from one check to the next. It grows while nothing changes. A prune makes its own check, so that delays only an alarm.
func (k *Keeper) checkPause(use Use) time.Duration {
	now := news{keeps: use.Keep, doubted: use.Doubted, failing: k.checkErr != nil, givenUpAt: use.GivenUpAt}
	if k.vanished != nil {
		now.vanished = *k.vanished
	}
	if use.Keep {
		now.archived = k.archivedSize()
	}
	if now != k.news || k.checkedAt.IsZero() {
		k.news, k.newsAt = now, time.Now()
	}
	quiet := time.Since(k.newsAt)
	switch {
	case !use.Keep:
		return max(checkInterval, min(quiet/2, longestHelpPause))
	case now.doubted || now.failing: // Every node waits for the voters to find that mended.
		return checkInterval
	}
	return max(checkInterval, min(quiet/30, longestIdlePause, longestRound/time.Duration(now.archived/archive.GroupSize+1)))
}

// round counts the checks in a row that have missed nothing.
type round struct {
	checks                  uint64
	began, wholeAt, foundAt time.Time
}

// count notes a check that began at a time, of an archive with some size.
func (r *round) count(at time.Time, size uint64, err error) {
	if r.checks++; r.checks == 1 {
		r.began = at
	}
	if err != nil {
		r.checks = 0
	} else if r.foundAt = at; r.checks > size/archive.GroupSize {
		r.checks, r.wholeAt = 0, r.began
	}
}

// checkInTurn checks the newest group and one other. It stays with a group that lacks objects, or cannot be read.
func (k *Keeper) checkInTurn() error {
	size := k.archivedSize()
	if size < archive.PackSize {
		k.checkedAt, k.vanished = time.Now(), nil
		return k.recheck()
	}
	if k.checkedAt.IsZero() {
		k.nextCheck = rand.Uint64N(size) //nolint:gosec // Nodes that often restart should still reach every group.
	}
	k.checkedAt = time.Now()
	newest := size - archive.PackSize
	if k.checkErr == nil {
		k.nextCheck += archive.GroupSize
	}
	if k.nextCheck/archive.GroupSize >= newest/archive.GroupSize {
		k.nextCheck = 0
	}
	if k.vanished != nil {
		k.nextCheck = k.vanished.First
	}
	err := k.check(k.nextCheck)
	if err == nil && newest/archive.GroupSize != k.nextCheck/archive.GroupSize {
		err = k.check(newest)
	}
	if err == nil {
		err = k.noteGaps()
	}
	if err == nil {
		err = k.recheck()
	}
	if err == nil {
		k.vanished = nil
		err = k.reseal()
	}
	if k.options.Voter { // That matters most while packs are missing.
		err = cmp.Or(err, k.addRoots(k.nextCheck, size), k.addRoots(newest, size))
	}
	return err
}

// addRoots gives the archive the roots that it lacks in the group of an index. A group that has them all is left alone for a round.
func (k *Keeper) addRoots(index, size uint64) error {
	group := index / archive.GroupSize
	if at, seen := k.rooted[group]; seen && time.Since(at) < longestRound {
		return nil
	}
	defer k.await()()
	done, err := k.current.AddRoots(k.ctx, k.log.PackRoots, index, size)
	if done {
		k.rooted[group] = time.Now()
	}
	return err
}

// reseal has a voter look for the newest seal. It covers all earlier packs, and without it the archive is no witness and cannot be audited.
func (k *Keeper) reseal() error {
	size := max(k.archived.Load(), packEnd(k.log.First())) // A snapshot is given only once the pack that it lies in is saved.
	if _, certified := k.log.Last(); !k.options.Voter || !certified || size == 0 || size > k.log.Size() {
		return nil
	}
	source := archiveSource{Store: k.log, keeper: k}
	_ = k.current.ResealInTurn(k.ctx, source, k.nextCheck, size, k.gaps) // Its proof may lead through lost packs, and only an audit needs it.
	return k.current.Reseal(k.ctx, source, size)
}

// check checks the group of an index, with what this node has saved again of its gaps.
func (k *Keeper) check(index uint64) error {
	defer k.await()()
	k.noteRegained(k.current, index-index%archive.GroupSize, k.archivedSize())
	err := k.current.Check(k.ctx, index, k.archivedSize())
	if err == nil {
		err = k.checkOwnPart(k.gaps, index, k.archived.Load(), k.current.CheckListed)
	}
	return k.noteVanished(err)
}

// noteVanished has what a check has missed saved again, if this node still holds it.
func (k *Keeper) noteVanished(err error) error {
	if gone, ok := errors.AsType[archive.VanishedError](err); ok {
		isNew := k.vanished == nil || *k.vanished != gone
		k.vanished = &gone
		if gone.First >= k.log.First() {
			k.rewind(gone.First)
		} else if isNew || time.Since(k.pastLossAt) >= listInterval {
			k.pastLossAt = time.Now()
			k.rewindPastLoss()
		}
	}
	return err
}
