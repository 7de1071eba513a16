package replica

import (
	"context"
	"errors"
	"fmt"
	"math/bits"
	"slices"

	"tally/internal/replica/snapshot"
	"tally/internal/storage/archive"
	"tally/internal/storage/store"
	"tally/verify"
)

// A snapshot skips the blocks that would show another history (R11). So a node exposes nothing after one
// until a consistency proof joins it to what the node held or exposed before.

const alarmUnjoined = "snapshot_unjoined"

// prefix is the first entries of a log. The zero value is the empty one.
type prefix struct {
	size uint64
	root verify.Hash
}

// ownPrefix is the longer of the node's log and what it exposed in an earlier run. It needs r.writing.
func (r *Replica) ownPrefix() prefix {
	view, floor := r.View(), r.exposure.gate.Floor()
	switch {
	case floor.Size > view.Size:
		return prefix{floor.Size, floor.Root}
	case view.Size == 0:
		return prefix{}
	}
	return prefix{view.Size, view.Trust.Frontier().Root()}
}

// join compares a fetched snapshot with the node's own prefix before anything is dropped, and returns the prefix that
// it continues. With no proof to be had, a learner stays as it is. A voter goes on, and exposes nothing until joinLate.
func (r *Replica) join(ctx context.Context, got *snapshot.Fetched, source string) (prefix, error) {
	r.writing.Lock()
	own, view := r.ownPrefix(), r.View()
	r.writing.Unlock()
	if own.size == 0 || own.size > got.Manifest.Size { // checkFloor compares a longer one once the log is there.
		return own, nil
	}
	later := got.Proof.Certificate
	theirs, err := r.askPrefix(ctx, slices.Insert(r.otherSeats(), 0, source), own.size, prefix{later.Size, later.Root})
	if err != nil && ctx.Err() == nil {
		lossErr := r.joinBeforeLoss(ctx, own, view, got)
		if lossErr == nil {
			r.cfg.Alarms.Clear(alarmUnjoined)
			return own, nil
		} else if halted := r.haltError(); halted != nil {
			return prefix{}, halted
		}
		err = errors.Join(err, lossErr)
	}
	switch {
	case err != nil && r.cfg.Voter && ctx.Err() == nil:
		return prefix{}, nil
	case err != nil:
		r.cfg.Retention.Stranded()
		r.reportUnjoined(own, err)
		r.snapshots.stayedAt.Store(&view.Size)
		return prefix{}, err
	case theirs.Root == own.root:
		r.cfg.Alarms.Clear(alarmUnjoined)
		return own, nil
	}
	if view.Certificate.Size == own.size {
		r.convict(verify.Conflict{Shorter: view.Certificate, Longer: later, Root: theirs.Root, Proof: theirs.Proof, Handovers: got.Handovers})
	}
	return prefix{}, r.haltUnjoinable(own, theirs.Root)
}

// joinBeforeLoss is for a log that ends inside a pack which the archive has lost. Voters keep only the roots of whole packs, so nobody
// can prove the rest. Once the operator has given that pack up, the whole packs before it must do, if a voter rules out a fork inside it.
func (r *Replica) joinBeforeLoss(ctx context.Context, own prefix, view *View, got *snapshot.Fetched) error {
	later := got.Proof.Certificate
	if conflict, found := verify.Contradiction(view.Certificate, later); found && view.Certificate.Size > 0 {
		conflict.Handovers = got.Handovers
		r.convict(conflict)
		return errors.New("the two certificates cannot be of one log")
	}
	return r.joinWholePacks(ctx, own, view.Trust.Frontier(), prefix{later.Size, later.Root}, got.Trust.History().Membership())
}

// joinSetAside is joinBeforeLoss for a node that has taken the snapshot already, and so has set its log aside.
func (r *Replica) joinSetAside(ctx context.Context, own prefix) error {
	logs, err := r.store.SkippedLogs()
	if err != nil {
		return err
	}
	// Each later snapshot has set aside a log that starts past the prefix.
	if logs = slices.DeleteFunc(logs, func(l store.Skipped) bool { return l.First > own.size }); len(logs) == 0 {
		return errors.New("the log that the snapshot replaced is gone")
	}
	old := logs[len(logs)-1]
	held := old.End
	if held.Size() > own.size { // It had not exposed the end of its log.
		opened, err := r.store.OpenSetAside(old.Dir)
		if err != nil {
			return err
		}
		held, err = opened.Anchor(own.size)
		if err = errors.Join(err, opened.Close()); err != nil {
			return err
		}
	}
	if held.Size() == own.size && held.Entries.Root() != own.root {
		return fmt.Errorf("%s is not the log that this node has served", old.Dir)
	}
	now := r.View()
	return r.joinWholePacks(ctx, own, held.Entries, prefix{now.Size, now.Trust.Frontier().Root()}, now.Trust.History().Membership())
}

// joinWholePacks has a voter prove that a later prefix begins with the whole packs of a log. That the rest of own is given up is its word.
func (r *Replica) joinWholePacks(ctx context.Context, own prefix, held verify.Frontier, later prefix, voters verify.Membership) (failures error) {
	whole := held.Size() - held.Size()%archive.PackSize
	packs, err := verify.NewFrontier(whole, held.Peaks()[:bits.OnesCount64(whole)])
	if err != nil {
		return err
	}
	root := packs.Root()
	for _, seat := range voters.Seats {
		if seat.Identity == r.cfg.Name {
			continue
		}
		var theirs snapshot.Prefix
		conn, err := r.cfg.Dial(ctx, seat.Address)
		if err == nil && conn.Peer.Name != seat.Identity {
			err = errors.Join(fmt.Errorf("%q answered there", conn.Peer.Name), conn.Close())
		} else if err == nil {
			theirs, err = snapshot.FetchPrefixBeforeLoss(ctx, conn, whole, own.size, later.size, later.root)
		}
		if err == nil && theirs.Root != root {
			return r.haltUnjoinable(prefix{whole, root}, theirs.Root)
		} else if err == nil {
			r.cfg.Logger.Warn("the entries that were given up cannot be compared with the snapshot's log; all before them match", "from", whole, "to", own.size)
			return nil
		}
		failures = errors.Join(failures, fmt.Errorf("%s: %w", seat.Address, err))
	}
	return failures
}

// askPrefix returns the first proof of what a later prefix was at a size. A peer may need its archive to give one.
func (r *Replica) askPrefix(ctx context.Context, peers []string, size uint64, later prefix) (snapshot.Prefix, error) {
	failures := fmt.Errorf("no peer has proved what the log was at %d entries", size)
	for _, address := range peers {
		conn, err := r.cfg.Dial(ctx, address)
		if err == nil {
			var p snapshot.Prefix
			if p, err = snapshot.FetchPrefix(ctx, conn, size, later.size, later.root); err == nil {
				return p, nil
			}
		}
		failures = errors.Join(failures, fmt.Errorf("%s: %w", address, err))
	}
	return snapshot.Prefix{}, failures
}

// isJoined reports whether the log is known to continue all that the node has exposed. It needs r.writing.
func (r *Replica) isJoined() bool {
	s := r.snapshots
	s.findStart.Do(func() {
		if floor := r.exposure.gate.Floor(); floor.Size > 0 && floor.Size < r.store.First() {
			s.unjoined.Store(&prefix{floor.Size, floor.Root})
		}
	})
	return s.unjoined.Load() == nil
}

// joinLate tries once to join the log to a prefix from before its start. The next block then opens the node to reads.
func (r *Replica) joinLate(ctx context.Context) {
	own := r.snapshots.unjoined.Load()
	if own == nil || r.haltError() != nil {
		return
	}
	root, err := r.store.Root(store.EntryTree, 0, own.size)
	if first := r.store.First(); errors.Is(err, store.ErrPruned) {
		var theirs snapshot.Prefix
		if root, err = r.store.Root(store.EntryTree, 0, first); err == nil {
			theirs, err = r.askPrefix(ctx, r.otherSeats(), own.size, prefix{first, root})
		}
		if root = theirs.Root; err != nil {
			if lossErr := r.joinSetAside(ctx, *own); lossErr == nil {
				root, err = own.root, nil
			} else {
				err = errors.Join(err, lossErr)
			}
		}
	}
	switch {
	case errors.Is(err, store.ErrAhead) || ctx.Err() != nil || r.haltError() != nil:
	case err != nil:
		r.reportUnjoined(*own, err)
	case root != own.root:
		_ = r.haltUnjoinable(*own, root)
	default:
		r.snapshots.unjoined.Store(nil)
		r.cfg.Alarms.Clear(alarmUnjoined)
	}
}

// forgetUnjoined clears the alarm of a learner whose log has gone on without the snapshot.
func (r *Replica) forgetUnjoined() {
	s := r.snapshots
	if at := s.stayedAt.Load(); at != nil && r.View().Size > *at && s.stayedAt.CompareAndSwap(at, nil) && s.unjoined.Load() == nil {
		r.cfg.Alarms.Clear(alarmUnjoined)
	}
}

func (r *Replica) reportUnjoined(own prefix, err error) {
	r.cfg.Alarms.Raise(alarmUnjoined, fmt.Sprintf("nothing from a snapshot is served until it is proved to continue this node's first %d entries: %v", own.size, err),
		"Check that this node can reach the voters, that they run this release, and that they can read the archive. "+
			"If the archive has lost the pack in which those entries end, put it back, or give it up with tally archive give-up. "+
			"If the voters had no notaries then, add --never-restored, unless one went back to a snapshot of its memory. The node then goes on by itself. "+
			"Should this alarm outlast that, move the data folder elsewhere, keep it, reboot the host so that the node forgets what it served, and start it on an empty one.")
}

func (r *Replica) haltUnjoinable(own prefix, theirs verify.Hash) error {
	return r.halt("conflict", fmt.Errorf("this node verified %d entries with root %v, and a snapshot's certified log has %v there", own.size, own.root, theirs),
		"There are two histories. Stop submitting, keep this data folder as evidence, and see docs/successor.md.")
}
