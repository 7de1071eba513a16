package replica

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync/atomic"
	"time"

	"tally/internal/base/wait"
	"tally/internal/net/transport"
	"tally/internal/replica/snapshot"
	"tally/internal/storage/store"
)

// idPatience is how long borrowed ids wait for a log that stands still.
// Their lender may be gone with its last certificates, while the third voter waits for this one.
const idPatience = time.Second

// nextLenderAfter is how long a loan may take before the next seat is asked too.
const nextLenderAfter = time.Second

const alarmIDsMissing = "ids_missing"

// archiveAfter is how long the other voters have to lend the ids. Reading them from the archive takes whole entries.
const archiveAfter = 2 * time.Second

// RecentIDs implements snapshot.Source.
func (s *snapshots) RecentIDs(before uint64, each func(store.Known)) (forgotten int64, err error) {
	r, view := s.r, s.r.View()
	unfit := fmt.Errorf("it is not a voter that knows all recent ids before index %d", before)
	if !r.cfg.Voter || r.store.LacksIDs() || view.Certificate.Size < before {
		return 0, unfit
	}
	// Reading the later ids would send nothing, and IDsAfter reads ahead of what it yields.
	err = r.store.IDsUpTo(before, view.Certificate.Forgotten, func(k store.Known) error {
		each(k)
		return nil
	})
	// Since the view was taken, retention may have dropped more ids, or a snapshot all of them.
	if r.store.LacksIDs() {
		return 0, unfit
	}
	last, ok := r.store.Last()
	if !ok {
		return 0, unfit
	}
	return last.Certificate.Forgotten, err
}

// FetchIDs gives a voter whose log starts at a snapshot the ids from before that which are still
// remembered (R7). It returns once the store has them all, at once if it lacks none.
//
// A lender has only the ids after its own forgotten boundary. They are stored once this log has
// forgotten as much, so the caller must go on giving the replica blocks.
func (r *Replica) FetchIDs(ctx context.Context) error {
	defer r.cfg.Alarms.Clear(alarmIDsMissing)
	for began := time.Now(); r.store.LacksIDs(); {
		failures := r.fetchIDsFromSeats(ctx)
		if failures == nil {
			return nil
		}
		if time.Since(began) >= archiveAfter {
			err := r.readArchivedIDs(ctx)
			if err == nil {
				return nil
			}
			failures = errors.Join(failures, fmt.Errorf("the archive: %w", err))
			if ctx.Err() == nil {
				r.cfg.Alarms.Raise(alarmIDsMissing, "this voter started from a snapshot, and cannot vote until it has the recent ids from before that: "+failures.Error(),
					"Let it reach another voter that has them, or the archive.")
			}
		}
		r.cfg.Logger.Debug("no voter has given the recent ids yet", "error", failures)
		if !wait.Sleep(ctx, retryEvery) {
			return errors.Join(context.Cause(ctx), failures)
		}
	}
	return nil
}

// readArchivedIDs is for when no voter has the ids, as when all three have started from snapshots.
func (r *Replica) readArchivedIDs(ctx context.Context) error {
	r.snapshots.fetching.Lock()
	defer r.snapshots.fetching.Unlock()
	// A successor that was founded around a hole may have forgotten every id that it inherits.
	if g := r.cfg.Genesis; g.Base != nil && g.Base.Certificate.Forgotten >= g.Base.Certificate.Time+g.HorizonMS && r.store.First() <= g.Inherited() {
		return r.store.AddIDs(nil, true)
	}
	last, ok := r.store.Last()
	if !ok {
		return errors.New("no certificate says yet which ids are forgotten")
	}
	ids, err := r.store.ArchivedIDs(ctx, last.Certificate.Forgotten)
	if err != nil {
		return err
	}
	return r.store.AddIDs(ids, true)
}

// fetchIDsFromSeats asks each other seat once. The log may be waiting for this voter because one of them is silent or slow.
func (r *Replica) fetchIDsFromSeats(ctx context.Context) error {
	seats, succeeded := r.otherSeats(), func(err error) bool { return err == nil }
	_, err := wait.Hedge(ctx, len(seats), nextLenderAfter, succeeded, func(ctx context.Context, i int) (none struct{}, _ error) {
		if err := r.fetchIDsFrom(ctx, seats[i]); err != nil {
			return none, fmt.Errorf("%s: %w", seats[i], err)
		}
		return none, nil
	})
	return err
}

func (r *Replica) fetchIDsFrom(ctx context.Context, address string) error {
	spool, err := r.snapshots.folder.Scratch()
	if err != nil {
		return err
	}
	defer func() { _ = spool.Discard() }() // The next start deletes what is left.
	conn, err := r.dialSeat(ctx, address)
	if err != nil {
		return err
	}
	r.snapshots.fetching.Lock()
	before, jumps := r.store.First(), r.snapshots.jumps
	loan := &idLoan{Conn: conn, done: r.snapshots.loansFrom, furthest: &r.snapshots.borrowed}
	r.snapshots.fetching.Unlock()
	window, err := snapshot.FetchIDs(ctx, loan, before, spool)
	if err != nil {
		return err
	}
	if err := r.awaitBoundary(ctx, window.Forgotten); err != nil {
		return err
	}
	r.snapshots.fetching.Lock() // No other snapshot may be installed meanwhile.
	defer r.snapshots.fetching.Unlock()
	switch {
	case !r.store.LacksIDs():
		return nil
	case r.snapshots.jumps != jumps:
		return errors.New("the log has moved to another snapshot meanwhile")
	}
	err = window.Drain(func(ids []store.Known) error {
		loan.advance(len(ids))
		return r.store.AddIDs(ids, false)
	})
	if err != nil {
		return err
	}
	// This record follows the blocks on the disk, so no crash can leave it with an older boundary.
	return r.store.AddIDs(nil, true)
}

// idLoan counts one loan's work: the bytes that have come, and the ids that are stored.
type idLoan struct {
	net.Conn
	done     uint64
	furthest *atomic.Uint64 // of all loans, so one that keeps failing shows no progress
}

func (l *idLoan) Read(p []byte) (int, error) {
	n, err := l.Conn.Read(p)
	l.advance(n)
	return n, err
}

func (l *idLoan) advance(by int) {
	l.done += uint64(by)
	for most := l.furthest.Load(); most < l.done; most = l.furthest.Load() {
		l.furthest.CompareAndSwap(most, l.done)
	}
}

func (r *Replica) dialSeat(ctx context.Context, address string) (*transport.Conn, error) {
	conn, err := r.cfg.Dial(ctx, address)
	if err != nil {
		return nil, err
	}
	if _, seated := r.Trust().History().Membership().SeatOf(conn.Peer.Name); !seated {
		return nil, errors.Join(fmt.Errorf("%q answered there, and holds no seat", conn.Peer.Name), conn.Close())
	}
	return conn, nil
}

// awaitBoundary returns once the log has forgotten the ids up to a time.
func (r *Replica) awaitBoundary(ctx context.Context, forgotten int64) error {
	for view := r.View(); view.Certificate.Forgotten < forgotten; view = r.View() {
		select {
		case <-view.Next:
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-time.After(idPatience):
			return fmt.Errorf("it has forgotten the ids up to %d, and the log here stands at %d", forgotten, view.Certificate.Forgotten)
		}
	}
	return nil
}
