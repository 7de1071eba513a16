package replica

import (
	"errors"
	"math"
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
	unarchived := s.skippable == retention.Unarchived
	if s.lendable == 0 {
		s.mu.Unlock()
		return nil, snapshot.Offer{}, nil, errors.New("it has no snapshot to lend yet")
	}
	chain := s.chainToLend()
	file, err := s.folder.OpenChain(chain)
	s.loans = append(s.loans, chain.End)
	s.mu.Unlock()
	if err != nil {
		s.giveBack(chain, err, 0)
		return nil, snapshot.Offer{}, nil, err
	}
	offer, err := s.offer(file.Manifest, unarchived)
	if err != nil {
		s.giveBack(chain, nil, 0)
		return nil, snapshot.Offer{}, nil, errors.Join(err, file.Close())
	}
	return file, offer, func(damage error) {
		_ = file.Close() // It was only read.
		s.giveBack(chain, damage, loanGrace)
	}, nil
}

// chainToLend goes as far as the archive has come, so that the peer has little log to catch up on. While a loan lasts it
// goes no further than that one, since a transfer that has broken keeps only the parts that are still the same. It needs mu.
func (s *snapshots) chainToLend() snapshot.Chain {
	limit := min(s.skippable, s.r.View().Size)
	if s.awaitsSuccessor() {
		limit = s.lendable
	} else if len(s.loans) > 0 {
		limit = min(limit, slices.Max(s.loans))
	}
	if chain, err := s.folder.Chain(s.lendable, limit); err == nil && chain.End > chain.Base {
		return chain
	}
	return snapshot.Chain{Base: s.lendable, End: s.lendable}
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

func (s *snapshots) giveBack(chain snapshot.Chain, damage error, grace time.Duration) {
	if snapshot.Lost(damage) {
		s.discard(chain, damage)
	}
	time.AfterFunc(grace, func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		i := slices.Index(s.loans, chain.End)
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

// discard sets a damaged snapshot aside, so that neither a peer nor a backup meets it again. Its deltas are suspected first.
func (s *snapshots) discard(chain snapshot.Chain, damage error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if chain.Len() > 0 {
		s.lost.Store(true)
		damage = errors.Join(damage, s.folder.RemoveDeltas(math.MaxUint64))
	} else {
		damage = errors.Join(damage, s.folder.SetAside(chain.Base), s.settle())
	}
	s.r.cfg.Alarms.Raise(alarmSnapshot, damage.Error(), "The node replaces it by itself. Check the data disk.")
}
