package store

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"tally/internal/storage/archive"
)

const (
	// A step is the entries that are archived between two chances to prune. Steps start small, so that a node
	// that is restarted every few seconds still frees its disk, and double, so that many uploads are in flight.
	firstArchiveStep = 4 * archive.PackSize
	maxArchiveStep   = 32 * archive.PackSize
	maxArchiveBytes  = 256 << 20 // of a step, unless one pack is larger
	// minArchiveRate, in bytes a second, drains a backlog even when the log is idle.
	minArchiveRate = 32 << 20
	// checkInterval is the time between looks at two groups of the archive, which take turns.
	checkInterval = 5 * time.Second
	// archiveGrace is how long another node may take to save what this one cannot, and how long the archive may hang.
	archiveGrace = time.Minute
	// labelGrace is how long a second host may take to find a new archive.
	labelGrace = 10 * time.Second

	alarmArchiveFailing    = "archive_failing"
	alarmArchiveUnknown    = "archive_unknown"
	alarmArchiveIncomplete = "archive_incomplete"
)

// ArchiveUse is how a store uses an archive.
type ArchiveUse struct {
	Archive *archive.Archive
	// Keep has the store save its log there and check it. Any other store goes by Checked, and checks only what it drops.
	Keep bool
	// Known says that the place has had a label before, so one that has none is not the archive.
	Known bool
	// KnownNow, if set, is asked before a place is labelled, since Known comes from a log that may be behind.
	// It fails while the node cannot tell, and the place is then left alone.
	KnownNow func(context.Context) (bool, error)
	// Checked is the size up to which voters have found the archive whole. Doubted says that one misses objects.
	Checked uint64
	Doubted bool
	// Watched, if known, is where the voters' logs started a moment ago. They compare what follows, so a listing of it is enough.
	Watched *uint64
	// GivenUpAt is the index of the last entry in which a voter told of a give-up, or zero.
	GivenUpAt uint64
	// Unlogged says that the place is only the node's own setting, so the log tells of no give-up there.
	Unlogged bool
	// Stateless says that the node has no state, and so knows nothing of what the log says.
	Stateless bool

	unopened error
}

// ArchiveReport is what a store that keeps an archive has found.
type ArchiveReport struct {
	Archive    *archive.Archive
	Identified bool   // it had its label at the last look
	Size       uint64 // it holds all before this index
	Incomplete bool   // objects have vanished
	GivenUpTo  uint64 // the end of the last range that was given up
	GapsSum    uint64 // changes with each give-up
	// WholeAt is when the last round of all groups began that missed nothing.
	WholeAt time.Time
	// FoundAt is when the last check began, of those that missed nothing.
	FoundAt time.Time
}

// archiving is the state of saving to the archive and of checking it.
type archiving struct {
	use        atomic.Pointer[ArchiveUse]
	report     atomic.Pointer[ArchiveReport]
	archived   atomic.Uint64             // this store has itself found that the archive holds all before this index
	waiting    atomic.Pointer[time.Time] // since when a call to the archive has made no progress, or nil
	strandedAt atomic.Uint64             // the size from which the log could not go on

	readingSkipped sync.Mutex // Readers open one skipped log at a time.

	// These are keepBounded's own.
	current    *archive.Archive
	identified bool
	rewound    bool   // archived was set back, so a zero there no longer means that it is unset
	stepped    uint64 // the last step
	checkedAt  time.Time
	nextCheck  uint64 // an index in the group whose turn it is
	vanished   *archive.VanishedError
	gaps       []archive.Gap
	round      round
	detour     detour
	stateless  detour
	agreedNote agreedNote
	retention
}

// rewind has the entries from an index on saved again.
func (k *archiving) rewind(to uint64) {
	k.archived.Store(min(to, k.archived.Load()))
	k.rewound = true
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

// UseArchive changes the archive, or what the cluster says of it.
func (s *Store) UseArchive(use ArchiveUse) { s.archiving.use.Store(&use) }

// LackArchive says why the archive that the store should keep cannot be opened. That stands until UseArchive.
func (s *Store) LackArchive(why error) {
	use := s.archiveUse()
	use.unopened = why
	s.archiving.use.Store(&use)
}

// ArchiveReport describes the archive that the store keeps.
func (s *Store) ArchiveReport() ArchiveReport { return *s.archiving.report.Load() }

func (s *Store) archiveUse() ArchiveUse { return *s.archiving.use.Load() }

// KeepsArchive reports whether the store is meant to check an archive.
func (s *Store) KeepsArchive() bool {
	use := s.archiveUse()
	return use.Keep || use.unopened != nil
}

// HasArchive reports whether an archive is set, whether or not this store writes to it.
func (s *Store) HasArchive() bool { return s.archiveUse().Archive != nil }

// await starts the watch on a call to the archive. What it returns ends that, and publishes what was found.
func (k *archiving) await() (done func()) {
	k.waiting.Store(new(time.Now()))
	return func() {
		k.waiting.Store(nil)
		report := ArchiveReport{k.current, k.identified, k.archived.Load(), k.vanished != nil, 0, 0, k.round.wholeAt, k.round.foundAt}
		for _, gap := range k.gaps {
			report.GivenUpTo = max(report.GivenUpTo, gap.End)
			report.GapsSum += gap.First + gap.End
		}
		k.report.Store(&report)
	}
}

// keepArchive takes one step, and reports whether another is due at once.
func (s *Store) keepArchive(use ArchiveUse) (more bool, err error) {
	k := &s.archiving
	if k.current != use.Archive {
		if k.current != nil {
			k.archived.Store(0)
		}
		k.current, k.identified, k.vanished, k.gaps, k.checkedAt = use.Archive, false, nil, nil, time.Time{}
		k.round, k.rewound = round{}, false
	}
	if s.options.Retain == 0 && !k.rewound { // It deletes nothing, so it need not compare its whole log after each start.
		k.archived.CompareAndSwap(0, use.Checked)
	}
	defer k.await()()
	from, to, limit := s.nextStep()
	began := time.Now()
	checkDue := time.Since(k.checkedAt) >= checkInterval || k.vanished != nil
	if to > from || checkDue || !k.identified {
		k.identified, err = s.identify(use)
	}
	if k.identified && to > from {
		var held uint64
		held, err = s.archive(use.Archive, from, to)
		if held > from {
			k.archived.Store(held)
			k.stepped, more = to-from, held < limit
		} else if errors.Is(err, archive.ErrNoStart) && from >= s.First()+archive.PackSize {
			k.rewind(from - archive.PackSize) // The next step saves the pack before again.
		}
		if unsavable(err) {
			err = errors.Join(err, s.takeDetour(&k.detour, use.Archive, held, limit))
		}
	}
	if k.identified && checkDue {
		checkErr := s.checkInTurn()
		k.round.count(began, s.archivedSize(), checkErr)
		err = errors.Join(err, checkErr)
	}
	return more && err == nil, err
}

func (s *Store) identify(use ArchiveUse) (identified bool, err error) {
	err = use.Archive.Identify(s.ctx)
	if !errors.Is(err, archive.ErrUnlabelled) || use.Known {
		return err == nil, err
	}
	if use.KnownNow != nil {
		known, behind := use.KnownNow(s.ctx)
		if behind != nil && !s.Full() { // A full disk stops the log until the place is labelled, so the operator must do that.
			return false, nil //nolint:nilerr // That is no fault of the archive, and has its own alarms.
		}
		if known || behind != nil {
			return false, err
		}
	}
	err = s.label(use.Archive)
	return err == nil, err
}

// label labels a place that the cluster has not logged, if it is new or holds this log.
func (s *Store) label(a *archive.Archive) error {
	base := s.view.Load().base.Anchor
	if base.Size() == 0 && s.archiving.archived.Load() == 0 {
		return a.Claim(s.ctx, s.options.Host)
	}
	// The second release wrote no label. Its archive is known by holding what this node has dropped.
	if base.Size() == 0 {
		return archive.ErrUnlabelled
	}
	if _, missing := a.Records(s.ctx, base, base.Size()-1, 1); missing != nil {
		return errors.Join(archive.ErrUnlabelled, missing)
	}
	return a.Label(s.ctx)
}

// nextStep returns the entries to archive next, and the end of the last whole pack on whose results two seats have agreed.
func (s *Store) nextStep() (from, to, limit uint64) {
	v := s.view.Load()
	limit = min(max(s.floor.Load(), s.agreed.Load()), v.size)
	from, limit = max(s.archiving.archived.Load(), v.first()), limit-limit%archive.PackSize
	return from, s.stepEnd(v, from, limit, s.archiving.stepped), limit
}

// stepEnd returns the end of a step from an index towards the end of a pack, given the length of the step before.
func (s *Store) stepEnd(v *view, from, limit, before uint64) uint64 {
	start := from - from%archive.PackSize
	to := min(limit, start+min(max(firstArchiveStep, 2*before), maxArchiveStep))
	for to > start+archive.PackSize && s.bytesBetween(v, from, to) > maxArchiveBytes {
		to -= archive.PackSize
	}
	return to
}

// bytesBetween estimates the log from an index to the end of a pack, or gives zero.
func (s *Store) bytesBetween(v *view, from, to uint64) Position {
	first, firstErr := s.child(v, 0, from/tileWidth)
	last, lastErr := s.child(v, 0, to/tileWidth-1)
	if firstErr != nil || lastErr != nil {
		return 0
	}
	return max(last.block, first.lowest) - first.lowest
}

func (s *Store) archive(a *archive.Archive, from, to uint64) (held uint64, err error) {
	if !s.options.Thin {
		held, err = a.Save(s.ctx, archiveSource{s}, from, to)
		if unsealed, ok := errors.AsType[archive.UnsealedError](err); ok && (!s.archiveUse().Keep || s.isSealed(a, unsealed.Size)) {
			return unsealed.Size, nil // It only stands in for the voters, who seal these packs too, and it may have no right to write.
		}
		return held, err
	}
	anchor, err := s.Anchor(to)
	if err == nil {
		err = a.Confirm(s.ctx, anchor)
	}
	if err != nil {
		return from, err
	}
	return to, nil
}

// isSealed reports that some seal covers a size. A learner may keep the voters' archive under another spelling of its place.
func (s *Store) isSealed(a *archive.Archive, size uint64) bool {
	newest, err := a.Newest(s.ctx)
	return err == nil && newest.Anchor.Size() >= size
}

// foundSize is how far this store, or the voters whose word it takes, have found the archive whole.
func (s *Store) foundSize() uint64 {
	if use := s.archiveUse(); !use.Keep {
		return max(s.archiving.archived.Load(), use.Checked)
	}
	return s.archiving.archived.Load()
}

// archivedSize is the index before which the archive must hold every entry.
func (s *Store) archivedSize() uint64 { return max(s.foundSize(), s.First()) }

// checkInTurn checks the newest group and one other. It stays with a group that lacks objects.
func (s *Store) checkInTurn() error {
	k, size := &s.archiving, s.archivedSize()
	if size < archive.PackSize {
		k.checkedAt, k.vanished = time.Now(), nil
		return nil
	}
	if k.checkedAt.IsZero() {
		k.nextCheck = rand.Uint64N(size) //nolint:gosec // Nodes that often restart should still reach every group.
	}
	k.checkedAt = time.Now()
	newest := size - archive.PackSize
	k.nextCheck += archive.GroupSize
	if k.nextCheck/archive.GroupSize >= newest/archive.GroupSize {
		k.nextCheck = 0
	}
	if k.vanished != nil {
		k.nextCheck = k.vanished.First
	}
	err := s.check(k.nextCheck)
	if err == nil && newest/archive.GroupSize != k.nextCheck/archive.GroupSize {
		err = s.check(newest)
	}
	if err == nil {
		err = s.noteGaps()
	}
	if err == nil {
		k.vanished = nil
	}
	return err
}

// check checks the group of an index, with what this store has saved again of its gaps.
func (s *Store) check(index uint64) error {
	k := &s.archiving
	defer k.await()()
	s.noteRegained(k.current, index-index%archive.GroupSize, s.archivedSize())
	err := k.current.Check(s.ctx, index, s.archivedSize())
	if err == nil {
		err = s.checkOwnPart(k.gaps, index, k.archived.Load(), k.current.CheckListed)
	}
	return s.noteVanished(err)
}

// noteVanished has what a check has missed saved again, if this store still holds it.
func (s *Store) noteVanished(err error) error {
	if gone, ok := errors.AsType[archive.VanishedError](err); ok {
		k := &s.archiving
		k.vanished = &gone
		if gone.First >= s.First() {
			k.rewind(gone.First)
		}
	}
	return err
}

// mendAdvice says what to do about packs that have vanished.
func (s *Store) mendAdvice(gone *archive.VanishedError) string {
	advice := "Put the missing objects back from a copy or an older version; tally audit checks the archive. A full node that still holds those entries saves them again by itself, if it runs and may write there."
	if held := packEnd(s.First()); gone.First < held {
		advice += fmt.Sprintf(" If they are lost for good, run tally archive give-up with --from %d --to %d.", gone.First, min(gone.End, held))
		if gone.First > 0 && gone.End-gone.First > archive.PackSize {
			advice += " Without their heads, nodes may be unable to prove and serve earlier entries too."
		}
	}
	return advice
}

// reportArchive sets the alarms after a step. failing is how long steps have failed.
func (s *Store) reportArchive(err error, failing time.Duration) {
	alarms, vanished := s.options.Alarms, s.archiving.vanished
	if vanished != nil {
		alarms.Raise(alarmArchiveIncomplete, "No node prunes its log, since "+vanished.Error(), s.mendAdvice(vanished))
	} else if dir, why := s.archiving.stranded(); why != nil {
		alarms.Raise(alarmArchiveIncomplete, fmt.Sprintf("%s holds entries that the archive lacks, and this node cannot save them: %v", dir, why),
			"Put the missing objects back from a copy, or let this node write to the archive. Failing that, the folder may be the last copy: move it elsewhere, and keep it.")
	} else {
		alarms.Clear(alarmArchiveIncomplete)
	}
	if unknown := errors.Is(err, archive.ErrUnlabelled); !unknown {
		alarms.Clear(alarmArchiveUnknown)
	} else if failing > labelGrace || s.archivedSize() > 0 {
		alarms.Raise(alarmArchiveUnknown, "This node keeps its whole log, since the place given may not be the archive: "+err.Error(),
			"Mount the archive there. If it is a new archive that no other host uses, run tally archive init on it.")
	}
	switch _, gone := errors.AsType[archive.VanishedError](err); {
	case err == nil || gone || errors.Is(err, archive.ErrUnlabelled):
		alarms.Clear(alarmArchiveFailing)
	case !errors.Is(err, archive.ErrMissing) || failing > archiveGrace:
		s.raiseArchiveFailing(err)
	}
}

func (s *Store) raiseArchiveFailing(err error) {
	advice := "Bring the archive back before the disk fills. The node then catches up by itself."
	if unsavable(err) {
		advice = "The archive lacks a pack, and this node's own copy of it is thin or damaged. Put the objects back from a copy. " +
			"Failing that, the data folder may have all that is left of the pack: move it elsewhere, keep it, and start the node on an empty one."
	}
	s.options.Alarms.Raise(alarmArchiveFailing, "This node keeps its whole log, since it cannot archive it: "+err.Error(), advice)
}

// watchArchive speaks for keepBounded while that hangs, as it does on a network folder whose server is gone.
func (s *Store) watchArchive() {
	if since := s.archiving.waiting.Load(); since != nil && time.Since(*since) > archiveGrace {
		s.raiseArchiveFailing(fmt.Errorf("it has not answered for %v", time.Since(*since).Round(time.Second)))
	}
}

// archiveSource gives the archive the log at four times the rate of its growth, since each entry is read to be saved and
// again to be dropped. The floor moves in leaps, and following it at full speed would take the disk from the syncs.
type archiveSource struct{ *Store }

func (s archiveSource) Records(from, to uint64, yield func(Record) error) error {
	const stride = 512 << 10
	bytes, since := 0, time.Now()
	s.archiving.waiting.Store(new(since))
	return s.Store.Records(from, to, func(_ uint64, r Record) error {
		bytes += len(r.Entry.Command) + len(r.Entry.Attachment)
		if bytes >= stride {
			due := time.Duration(bytes) * time.Second / time.Duration(minArchiveRate+4*s.growth.Load())
			if !s.pause(due-time.Since(since), nil) {
				return ErrClosed
			}
			bytes, since = 0, time.Now()
			s.archiving.waiting.Store(new(since))
		}
		return yield(r)
	})
}

func (s archiveSource) Seal(size uint64) (archive.Seal, error) {
	v := s.view.Load()
	if v.last == nil {
		return archive.Seal{}, v.pruned()
	}
	proof, err := s.ProveConsistency(EntryTree, size, v.size)
	return archive.Seal{Certificate: v.last.Certificate, Consistency: proof, Handovers: v.handovers}, err
}
