package replica

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"tally/internal/base/wait"
	"tally/internal/replica/snapshot"
)

const (
	// replaceEvery is the pause after no voter has given a snapshot to lend.
	replaceEvery = 5 * time.Second
	// lookEvery is how soon a snapshot that was removed is missed.
	lookEvery = 2 * time.Second
)

// tend keeps a snapshot ready to lend, until ctx ends.
func (s *snapshots) tend(ctx context.Context) {
	for wait.Tick(ctx, retryEvery) {
		s.r.forgetUnjoined()
		s.r.joinLate(ctx)
		if s.r.state.Load() == nil || s.r.haltError() != nil || !s.followArchive() {
			continue
		}
		if err := s.replace(ctx); err != nil {
			s.r.cfg.Logger.Debug("no snapshot to lend yet", "error", err)
			wait.Sleep(ctx, replaceEvery)
		}
	}
}

// followArchive settles again now and then, and once the archive has moved on. It reports whether the node needs a peer's snapshot.
// One whose log is cut does if it has none, and a voter also if it has none to lend: on an idle log none would come.
func (s *snapshots) followArchive() (lacking bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if reach, _ := s.r.cfg.Retention.Skippable(); reach != s.skippable || time.Since(s.settled) >= lookEvery {
		s.settled = time.Now()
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
		got, err := s.r.fetchFrom(ctx, address, snapshot.Request{MinSize: s.r.store.First()}, s.refuseReplacement)
		if err == nil {
			return s.keep(got)
		}
		failures = errors.Join(failures, fmt.Errorf("%s: %w", address, err))
	}
	return failures
}

func (s *snapshots) refuseReplacement(_ context.Context, _ string, o snapshot.Offer) error {
	if size := s.r.View().Size; o.Manifest.Size > size {
		return fmt.Errorf("its snapshot at index %d is past this node's %d entries", o.Manifest.Size, size)
	} else if o.Unarchived && s.r.store.HasArchive() {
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
