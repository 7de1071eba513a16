package store

import (
	"errors"
	"slices"

	"tally/verify"
)

// ErrNoCertificate means that the log starts at a snapshot, and no block has followed.
var ErrNoCertificate = errors.New("the node has just taken a snapshot, and holds no certificate yet; try again once it has caught up")

// ProveStart proves from a genesis that the place where the log starts is a prefix of the certified log.
// It is for a reader that believes nothing in the folder.
func (s *Store) ProveStart(genesis verify.Genesis) (verify.Trust, error) {
	history, err := verify.NewHistory(genesis)
	if err != nil || s.First() == 0 {
		return verify.NewTrust(history), err
	}
	last, ok := s.Last()
	if !ok {
		return verify.Trust{}, ErrNoCertificate
	}
	c := last.Certificate
	later := func(h verify.Handover) bool { return h.Membership.Epoch > c.Epoch }
	history, historyErr := history.Advance(slices.DeleteFunc(s.Handovers(), later)...)
	base, baseErr := s.Anchor(s.First())
	proof, proofErr := s.ProveConsistency(EntryTree, s.First(), c.Size)
	if err := errors.Join(historyErr, baseErr, proofErr); err != nil {
		return verify.Trust{}, err
	}
	trust, err := verify.Resume(history, base.Entries, proof, c)
	if !errors.Is(err, verify.ErrOldEpoch) || c.Size > genesis.Inherited() {
		return trust, err
	}
	// The copy ends inside what a successor inherits, so the membership of its own time vouches for it, as it does for a whole log.
	if err := verify.CheckConsistency(base.Size(), base.Entries.Root(), proof, c.Size, c.Root); err != nil {
		return verify.Trust{}, err
	}
	return verify.ReopenAt(history, base.Entries)
}
