package replica

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tally/internal/snapshot"
	"tally/internal/store"
	"tally/machine"
	"tally/verify"
)

const alarmSnapshot = "snapshot_failed"

const (
	// A snapshot is due after this much log, or three times its own size if that is more.
	// So it adds at most a third to what the disk writes, and a restart replays a bounded stretch.
	minSnapshotEvery = 256 << 20
	logPerSnapshot   = 3

	// takeRate is the bytes a second that a snapshot is written at, unless it would take over takeSeconds.
	takeRate    = 64 << 20
	takeSeconds = 10

	// loanGrace is how long a peer has, after a transfer, to start on the log that follows the snapshot.
	loanGrace = 15 * time.Second
)

// snapshots decides when to take one, lends one to peers, and keeps the log after it.
type snapshots struct {
	r      *Replica
	folder *snapshot.Folder
	server *snapshot.Server

	taking  atomic.Bool
	damaged atomic.Bool   // the newest must be replaced
	newest  atomic.Uint64 // its index, or zero; changed only under mu
	// stagger shortens this node's interval, so that the nodes of a cluster do not all write at once.
	stagger float64

	mu    sync.Mutex
	loans []uint64 // indexes that peers are reading from
	// lendable is the newest snapshot whose earlier entries are all in the archive, or zero. A peer that starts at a
	// snapshot never holds those, so with a later one, replacing the nodes in turn would leave them nowhere.
	lendable  uint64
	skippable atomic.Uint64 // what the store said when lendable was chosen

	fetching   sync.Mutex
	lastSource string      // guarded by fetching
	installs   []time.Time // likewise: the recent ones
	held, want atomic.Int64
}

func openSnapshots(r *Replica) (s *snapshots, err error) {
	s = &snapshots{r: r, stagger: 1 - 0.3*rand.Float64()} //nolint:gosec // It only spreads load.
	if r.cfg.Voter {
		s.server = snapshot.NewServer(s, 2, 200<<20)
	} else {
		s.server = snapshot.NewServer(s, 4, 400<<20)
	}
	s.folder, err = snapshot.OpenFolder(r.cfg.FS, r.cfg.Dir)
	return s, err
}

// reserve reports whether to keep this checkpoint's snapshot. If so, the caller clears taking when it has finished.
func (s *snapshots) reserve(f *frozen) bool {
	every := max(minSnapshotEvery, logPerSnapshot*f.snapshot.Size())
	if limit := s.r.cfg.SnapshotEvery; limit > 0 {
		every = min(every, limit)
	}
	due := float64(f.work) >= s.stagger*float64(every) || s.damaged.Load()
	return due && f.size > s.newest.Load() && s.taking.CompareAndSwap(false, true)
}

// take writes a snapshot whose hash has been agreed.
func (s *snapshots) take(m snapshot.Manifest, state machine.Snapshot) {
	r := s.r
	draft, err := s.folder.Take(r.life, m, state, max(takeRate, m.Bytes/takeSeconds))
	if err == nil {
		// The log must be durable up to the snapshot, or a restart could not use it.
		if err = r.store.Sync(); err != nil {
			err = errors.Join(err, draft.Discard())
		} else if err = draft.Commit(m); err == nil {
			err = s.adopt(m.Size)
		}
	}
	if err == nil && s.fetching.TryLock() { // A node that takes its own snapshots has caught up without the rest of a peer's.
		err = s.folder.DropFetched()
		s.fetching.Unlock()
	}
	switch {
	case err == nil:
		r.cfg.Alarms.Clear(alarmSnapshot)
		r.cfg.Alarms.Clear(alarmOutrun)
		r.cfg.Logger.Debug("snapshot taken", "index", m.Size, "bytes", m.Bytes)
	case r.life.Err() == nil:
		r.cfg.Alarms.Raise(alarmSnapshot, fmt.Sprintf("the snapshot at index %d: %v", m.Size, err),
			"Free space on the data disk. Until a snapshot succeeds, restarts take longer and retention deletes nothing.")
	}
}

// adopt makes a snapshot the newest, unless there is a later one.
func (s *snapshots) adopt(size uint64) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if size >= s.newest.Load() {
		s.newest.Store(size)
		s.damaged.Store(false)
		s.r.store.SetAgreed(size)
	}
	return s.settle()
}

// settle chooses the snapshot to lend. Of the older ones it keeps only that, and the one that the archive reaches next. It needs mu.
func (s *snapshots) settle() error {
	sizes, err := s.folder.List()
	if err != nil {
		return err
	}
	newest, first := s.newest.Load(), s.r.store.First()
	now, soon := s.r.store.Skippable()
	s.skippable.Store(now)
	if first > 0 {
		// A log is only ever cut at or before a lendable snapshot, and that is then the oldest one kept. So after a
		// start there is one to lend at once, though the store takes hours to compare a long log with the archive.
		for _, size := range slices.Backward(sizes) {
			if size >= first {
				now = max(now, size)
				break
			}
		}
	}
	newestUpTo := func(limit uint64) uint64 {
		if i := slices.IndexFunc(sizes, func(size uint64) bool { return size <= min(limit, newest) }); i >= 0 && sizes[i] >= first {
			return sizes[i]
		}
		return 0
	}
	s.lendable = newestUpTo(now)
	s.setFloor()
	for _, size := range sizes {
		if size < newest && size != s.lendable && size != newestUpTo(soon) {
			err = errors.Join(err, s.folder.Remove(size))
		}
	}
	return err
}

// followArchive settles again once the archive has moved on.
func (s *snapshots) followArchive() {
	if now, _ := s.r.store.Skippable(); now == s.skippable.Load() {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if err := s.settle(); err != nil {
		s.r.cfg.Logger.Debug("old snapshots are left for the next try", "error", err)
	}
}

// forget says that no snapshot in the folder is usable.
func (s *snapshots) forget() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.newest.Store(0)
	s.lendable = 0
	s.setFloor()
}

func (s *snapshots) setFloor() {
	s.r.store.SetFloor(slices.Min(append(slices.Clip(s.loans), s.lendable)))
}

// ServeSnapshot answers one peer's request for a snapshot, or for the ids before one. The caller closes conn.
func (r *Replica) ServeSnapshot(conn net.Conn) {
	if err := r.snapshots.server.Serve(conn); err != nil {
		r.cfg.Logger.Debug("a snapshot transfer ended early", "peer", conn.RemoteAddr(), "error", err)
	}
}

// Lend implements snapshot.Source.
func (s *snapshots) Lend() (*snapshot.File, snapshot.Offer, func(error), error) {
	s.mu.Lock()
	size := s.lendable
	if size == 0 || size == s.newest.Load() && s.damaged.Load() {
		s.mu.Unlock()
		return nil, snapshot.Offer{}, nil, errors.New("it has no snapshot to lend yet")
	}
	file, err := s.folder.Open(size)
	s.loans = append(s.loans, size)
	s.mu.Unlock()
	if err != nil {
		s.giveBack(size, err, 0)
		return nil, snapshot.Offer{}, nil, err
	}
	offer, err := s.offer(file.Manifest)
	if err != nil {
		s.giveBack(size, nil, 0)
		return nil, snapshot.Offer{}, nil, errors.Join(err, file.Close())
	}
	return file, offer, func(damage error) {
		_ = file.Close() // It was only read.
		s.giveBack(size, damage, loanGrace)
	}, nil
}

func (s *snapshots) offer(m snapshot.Manifest) (snapshot.Offer, error) {
	view := s.r.View()
	o := snapshot.Offer{Manifest: m, Handovers: view.Trust.History().Handovers()}
	state, err := m.State()
	if err != nil {
		return o, err
	}
	if o.Proof, err = s.r.prove(view, verify.StateProof{State: state, Witnesses: m.Witnesses}); err != nil {
		return o, err
	}
	o.Consistency, err = s.r.store.ProveConsistency(store.EntryTree, m.Size, view.Size)
	return o, err
}

func (s *snapshots) giveBack(size uint64, damage error, grace time.Duration) {
	if damage != nil && size == s.newest.Load() {
		s.damaged.Store(true)
		s.r.cfg.Alarms.Raise(alarmSnapshot, damage.Error(), "The node replaces it at the next checkpoint. Check the data disk.")
	} else if damage != nil {
		s.r.cfg.Logger.Warn("peers must ask other nodes until the archive reaches a later snapshot", "index", size, "error", damage)
	}
	time.AfterFunc(grace, func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		i := slices.Index(s.loans, size)
		s.loans = slices.Delete(s.loans, i, i+1)
		s.setFloor()
	})
}

// RecentIDs implements snapshot.Source.
func (s *snapshots) RecentIDs(before uint64, each func(store.Known)) error {
	r, view := s.r, s.r.View()
	if !r.cfg.Voter || r.store.LacksIDs() || view.Certificate.Size < before {
		return fmt.Errorf("it is not a voter that knows all recent ids before index %d", before)
	}
	return r.store.IDsAfter(view.Certificate.Forgotten, func(k store.Known) error {
		if k.Index < before {
			each(k)
		}
		return nil
	})
}
