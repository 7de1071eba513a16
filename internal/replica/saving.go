package replica

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"time"

	"tally/internal/replica/snapshot"
	"tally/internal/state"
	"tally/internal/storage/disk"
	"tally/verify"
)

// A small state is saved whole. A large one is saved whole once, and then as deltas, so that a start replays little.
// Now and then those are folded into the next whole snapshot from the disk, which holds no checkpoint in memory for so long.

const alarmSnapshot = "snapshot_failed"

const (
	// A snapshot is due after this much log, or three times its own size if that is more.
	// So it adds at most a third to what the disk writes.
	minSnapshotEvery = 256 << 20
	logPerSnapshot   = 3
	// smallSnapshot costs the disk little even at every checkpoint, which is once a second.
	smallSnapshot = 8 << 20
	// shortRoom, in snapshots, holds the next one and the log that comes until that is written and archived.
	shortRoom = 3

	// A delta is due after this much log, or a sixteenth of the state's size if that is more. That bounds what a start replays.
	minDeltaEvery = 128 << 20
	deltasPerSize = 16
	// A few entries may write much, as in opening accounts. Each byte counts as this much log.
	workPerWritten = 2
	// maxDeltas is a chain that is worth folding, however small they are.
	maxDeltas = 64

	// takeRate is the bytes a second that a snapshot is written at, unless it would take over takeSeconds.
	takeRate    = 64 << 20
	takeSeconds = 10
)

// snapshotEvery is the bytes of log between snapshots of a size. A limit, unless zero, brings them closer only as
// far as is cheap, unless the disk's free bytes run short: retention frees nothing until the next one is written.
func snapshotEvery(size, limit int64, free uint64) int64 {
	every := min(minSnapshotEvery, cmp.Or(limit, minSnapshotEvery))
	if size <= smallSnapshot {
		return every
	}
	every = max(every, logPerSnapshot*size)
	if limit > 0 && isShort(size, free) {
		return min(every, limit)
	}
	return every
}

func isShort(size int64, free uint64) bool { return free < uint64(shortRoom*size) }

func deltaEvery(size, limit int64) int64 {
	return max(min(minDeltaEvery, cmp.Or(limit, minDeltaEvery)), size/deltasPerSize)
}

// saved is what the disk has of an instance. It is for whoever has set snapshots.taking.
type saved struct {
	size            uint64 // the checkpoint that was saved last, or that it was restored from; or zero
	work, wholeWork int64  // instance.work there, and at the last whole snapshot
	badTrees        bool   // the hashes that were saved with it are unusable, so the next is saved whole
	// since is what has been written from there up to the last checkpoint that was to be saved.
	since state.Unsaved
}

// plan is how to save a checkpoint. With both a delta and a whole snapshot, that is folded.
type plan struct{ delta, whole, trees bool }

// reserve decides whether to save the checkpoint that has just been hashed. If so, the caller clears taking when it has finished.
func (s *instance) reserve(f *frozen) (p plan, due bool) {
	folder := s.r.snapshots
	s.r.store.KeepRoomFor(f.snapshot.Size(), folder.freeable)
	if f.size <= folder.newest.Load() || !folder.taking.CompareAndSwap(false, true) {
		return p, false
	}
	if p = s.plan(f); !p.delta && !p.whole {
		folder.taking.Store(false)
		return p, false
	}
	written := s.tables.TakeUnsaved()
	written.Add(s.saved.since)
	s.saved.since = written
	return p, true
}

func (s *instance) plan(f *frozen) plan {
	folder, stored, size, limit := s.r.snapshots, s.r.store.Status(), f.snapshot.Size(), s.r.cfg.SnapshotEvery
	folding, lost := folder.folding.Load(), folder.lost.Load() || s.saved.badTrees
	due := func(work, every int64) bool { return float64(work) >= folder.stagger*float64(every) }
	// Under light traffic most of the log is empty blocks, which are no work to replay but still take room.
	grown := max(f.work-s.saved.wholeWork, int64(stored.Written-folder.written.Load())*3/4)
	whole := !folding && (lost || due(grown, snapshotEvery(size, limit, stored.Space.Free)))
	written, tracked := s.tables.UnsavedBytes()
	mayGoBack := s.r.Facts().Rules() < verify.SixthRules // The release of rules 5 knows no deltas.
	if !tracked || mayGoBack || size <= smallSnapshot || isShort(size, stored.Space.Free) {
		return plan{whole: whole}
	}
	delta := s.saved.since != nil || due(max(f.work-s.saved.work, workPerWritten*written), deltaEvery(size, limit))
	if !whole && !delta {
		return plan{}
	}
	chain, err := folder.folder.Chain(folder.newest.Load(), s.saved.size)
	if lost || err != nil || chain.Base == 0 || chain.End != s.saved.size {
		return plan{whole: !folding, trees: true}
	}
	// While the deltas are small, only retention gains by a whole snapshot.
	worthFolding := chain.Bytes() >= size/2 || limit > 0 && due(grown, limit)
	whole = whole && worthFolding || !folding && chain.Len() >= maxDeltas
	if f.size == s.saved.size { // A replay begins with the checkpoint that it was restored from.
		return plan{}
	}
	return plan{delta: delta || whole, whole: whole, trees: true}
}

// save writes a checkpoint whose hash has been agreed.
func (s *instance) save(p plan, m snapshot.Manifest, f *frozen) {
	folder := s.r.snapshots
	if p.whole {
		s.saved.wholeWork = f.work
	}
	var err error
	if p.delta {
		err = folder.folder.TakeDelta(s.r.life, s.saved.size, m, f.checkpoint, s.saved.since, hurriedRate(m))
		folder.report(m, err)
	} else {
		err = folder.take(m, f.checkpoint, p.trees, hurriedRate(m))
	}
	if err != nil {
		return
	}
	s.saved.size, s.saved.work, s.saved.since, s.saved.badTrees = m.Size, f.work, nil, false
	if !p.trees { // No delta may build on it.
		s.saved.size = 0
	}
	if p.delta && p.whole {
		folder.folding.Store(true)
		s.r.background.Go(func() { folder.fold(m.Size) })
	}
}

// hurriedRate is for what is written from memory, which keeps every page that changes meanwhile.
func hurriedRate(m snapshot.Manifest) int64 { return max(takeRate, m.Bytes/takeSeconds) }

// fold makes a whole snapshot of the newest and its deltas up to an index. If it fails, the next is taken from memory.
func (s *snapshots) fold(size uint64) {
	defer s.folding.Store(false)
	chain, err := s.folder.Chain(s.newest.Load(), size)
	var file *snapshot.File
	if err == nil {
		file, err = s.folder.OpenChain(chain)
	}
	if err == nil {
		err = errors.Join(s.take(file.Manifest, file, true, takeRate), file.Close())
	}
	if err != nil {
		s.lost.Store(true)
	}
}

// take writes a whole snapshot.
func (s *snapshots) take(m snapshot.Manifest, source state.Arrays, trees bool, bytesPerSecond int64) (err error) {
	r := s.r
	defer r.times.snapshot.add(time.Now())
	defer func() { s.report(m, err) }()
	if trees && len(m.Tables) > 0 { // They come first, so that no crash leaves the snapshot without them.
		if err := s.folder.TakeTrees(r.life, m, source, bytesPerSecond); err != nil {
			return err
		}
	}
	draft, err := s.folder.Take(r.life, m, source.Array(state.MachineArray), bytesPerSecond)
	if err != nil {
		return err
	}
	// The log must be durable up to the snapshot, or a restart could not use it.
	if err := r.store.Sync(); err != nil {
		return errors.Join(err, draft.Discard())
	}
	if err = draft.Commit(m); err == nil {
		err = s.adopt(m.Size)
	}
	if err == nil && s.fetching.TryLock() { // A node that takes its own snapshots has caught up without the rest of a peer's.
		err = s.folder.DropFetched()
		s.fetching.Unlock()
	}
	if err == nil {
		s.written.Store(r.store.Status().Written)
	}
	return err
}

// report follows the writing of a snapshot or a delta.
func (s *snapshots) report(m snapshot.Manifest, err error) {
	r := s.r
	if disk.IsFull(err) {
		err = errors.Join(err, s.folder.RemoveDeltas(math.MaxUint64)) // A whole snapshot may fit without them.
	}
	switch {
	case err == nil:
		r.cfg.Alarms.Clear(alarmSnapshot)
		r.cfg.Alarms.Clear(alarmOutrun)
		r.cfg.Logger.Debug("snapshot taken", "index", m.Size, "bytes", m.Bytes)
	case r.life.Err() == nil:
		r.cfg.Alarms.Raise(alarmSnapshot, fmt.Sprintf("the snapshot at index %d: %v", m.Size, err),
			"Check the data disk, and free space if it is full. Until a snapshot succeeds, restarts take longer and retention deletes nothing.")
	}
}
