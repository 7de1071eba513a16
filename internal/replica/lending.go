package replica

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net"
	"slices"
	"time"

	"tally/internal/snapshot"
	"tally/internal/store"
	"tally/internal/wait"
	"tally/verify"
)

const (
	// loanGrace is how long a peer has, after a transfer, to start on the log that follows the snapshot.
	loanGrace = 15 * time.Second
	// replaceEvery is the pause after no voter has given a snapshot to lend.
	replaceEvery = 5 * time.Second
)

var errUnarchived = errors.New("it has no archive, so the entries before its snapshot may be in none")

func (s *snapshots) hasArchive() bool {
	reach, _ := s.r.store.Skippable()
	return reach < math.MaxUint64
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
	if size == 0 {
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
	o := snapshot.Offer{Manifest: m, Handovers: view.Trust.History().Handovers(), Unarchived: !s.hasArchive()}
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
	if snapshot.Lost(damage) {
		s.discard(size, damage)
	}
	time.AfterFunc(grace, func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		i := slices.Index(s.loans, size)
		s.loans = slices.Delete(s.loans, i, i+1)
		s.setFloor()
	})
}

// discard deletes a snapshot that cannot be read, so that neither a peer nor a backup meets it again.
func (s *snapshots) discard(size uint64, damage error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	damage = errors.Join(damage, s.folder.Remove(size), s.settle())
	s.r.cfg.Alarms.Raise(alarmSnapshot, damage.Error(), "The node replaces it by itself. Check the data disk.")
}

// tend keeps a snapshot ready to lend, until ctx ends.
func (s *snapshots) tend(ctx context.Context) {
	for wait.Sleep(ctx, retryEvery) {
		if s.r.state.Load() == nil || s.r.haltError() != nil || !s.followArchive() {
			continue
		}
		if err := s.replace(ctx); err != nil {
			s.r.cfg.Logger.Debug("no snapshot to lend yet", "error", err)
			wait.Sleep(ctx, replaceEvery)
		}
	}
}

// followArchive settles again once the archive has moved on. It reports whether the node needs a peer's snapshot.
// One whose log is cut does if it has none, and a voter also if it has none to lend: on an idle log none would come.
func (s *snapshots) followArchive() (lacking bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if reach, _ := s.r.store.Skippable(); reach != s.skippable {
		if err := s.settle(); err != nil {
			s.r.cfg.Logger.Debug("old snapshots are left for the next try", "error", err)
		}
	}
	return s.r.store.First() > 0 && (s.newest.Load() == 0 || s.r.cfg.Voter && s.lendable == 0)
}

// replace takes the snapshot that another voter lends, and leaves the log and the state as they are.
func (s *snapshots) replace(ctx context.Context) (failures error) {
	s.fetching.Lock()
	defer s.fetching.Unlock()
	for _, address := range s.r.otherSeats() {
		got, err := s.r.fetchFrom(ctx, address, snapshot.Request{MinSize: s.r.store.First(), Refuse: s.refuseReplacement})
		if err == nil {
			return s.keep(got)
		}
		failures = errors.Join(failures, fmt.Errorf("%s: %w", address, err))
	}
	return failures
}

func (s *snapshots) refuseReplacement(o snapshot.Offer) error {
	if size := s.r.View().Size; o.Manifest.Size > size {
		return fmt.Errorf("its snapshot at index %d is past this node's %d entries", o.Manifest.Size, size)
	} else if o.Unarchived && s.hasArchive() {
		return errUnarchived
	}
	return nil
}

// keep adds a snapshot from within the node's log. A voter lends only what the archive has reached.
func (s *snapshots) keep(got *snapshot.Fetched) error {
	m := got.Manifest
	own, err := s.r.store.Anchor(m.Size)
	if err == nil && (!slices.Equal(own.Entries.Peaks(), m.Log) || !slices.Equal(own.Results.Peaks(), m.Results)) {
		err = fmt.Errorf("the snapshot at index %d is not of this node's log and results", m.Size)
	}
	if err = errors.Join(err, s.r.store.Sync()); err != nil {
		return errors.Join(err, got.Draft.Discard())
	}
	if err := got.Draft.Commit(m); err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.newest.Store(max(s.newest.Load(), m.Size))
	if err := errors.Join(s.cover(m.Size), s.settle()); err != nil {
		return err
	}
	s.r.cfg.Alarms.Clear(alarmSnapshot)
	return nil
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
