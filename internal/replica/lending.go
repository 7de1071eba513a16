package replica

import (
	"errors"
	"net"
	"slices"
	"time"

	"tally/internal/replica/snapshot"
	"tally/internal/retention"
	"tally/internal/storage/store"
	"tally/verify"
)

// loanGrace is how long a peer has, after a transfer, to start on the log that follows the snapshot.
const loanGrace = 15 * time.Second

var errUnarchived = errors.New("it has no archive, so the entries before its snapshot may be in none")

// ServeSnapshot answers one peer's request for a snapshot, or for the ids before one. The caller closes conn.
func (r *Replica) ServeSnapshot(conn net.Conn) {
	if err := r.snapshots.server.Serve(conn); err != nil {
		r.cfg.Logger.Debug("a snapshot transfer ended early", "peer", conn.RemoteAddr(), "error", err)
	}
}

// Lend implements snapshot.Source.
func (s *snapshots) Lend() (*snapshot.File, snapshot.Offer, func(error), error) {
	s.mu.Lock()
	if s.skippable == retention.Unarchived && s.r.store.HasArchive() { // The node has just learned of the archive.
		_ = s.settle() // If it fails, the offer says that the snapshot is not archived.
	}
	size, unarchived := s.lendable, s.skippable == retention.Unarchived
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
	offer, err := s.offer(file.Manifest, unarchived)
	if err != nil {
		s.giveBack(size, nil, 0)
		return nil, snapshot.Offer{}, nil, errors.Join(err, file.Close())
	}
	return file, offer, func(damage error) {
		_ = file.Close() // It was only read.
		s.giveBack(size, damage, loanGrace)
	}, nil
}

func (s *snapshots) offer(m snapshot.Manifest, unarchived bool) (snapshot.Offer, error) {
	view := s.r.View()
	o := snapshot.Offer{Manifest: m, Handovers: view.Trust.History().Handovers(), Unarchived: unarchived}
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

// Prove implements snapshot.Source.
func (s *snapshots) Prove(old, size uint64) (p snapshot.Prefix, err error) {
	if p.Root, err = s.r.store.Root(store.EntryTree, 0, old); err == nil {
		p.Proof, err = s.r.store.ProveConsistency(store.EntryTree, old, size)
	}
	return p, err
}

// discard sets a damaged snapshot aside, so that neither a peer nor a backup meets it again.
func (s *snapshots) discard(size uint64, damage error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	damage = errors.Join(damage, s.folder.SetAside(size), s.settle())
	s.r.cfg.Alarms.Raise(alarmSnapshot, damage.Error(), "The node replaces it by itself. Check the data disk.")
}
