package replica

import (
	"crypto/ed25519"
	"errors"

	"tally/internal/storage/store"
	"tally/verify"
)

// Signer signs a statement with one of a voter's keys, unless it does not hold that key.
type Signer func(key verify.PublicKey, s verify.Statement, cluster verify.ClusterID) (signature [ed25519.SignatureSize]byte, held bool)

// SignWith lets a voter's replica endorse statements.
func (r *Replica) SignWith(sign Signer) { r.signer.Store(&sign) }

// Endorse signs what this voter has made of its log up to a size, with the rows there or without. It fails if the voter may vouch for nothing now.
func (r *Replica) Endorse(size uint64, rows bool) (_ verify.Statement, _ verify.Endorsement, ok bool) {
	s, v := r.state.Load(), r.View()
	if s == nil || size > v.Size || !r.Attests() {
		return verify.Statement{}, verify.Endorsement{}, false
	}
	own, err := r.statementAt(size)
	if err != nil {
		return own, verify.Endorsement{}, false
	}
	own.Epoch = v.Trust.History().Membership().Epoch
	if rows {
		// For a voter that is catching up under a new key, that would be a fifth of its work. A candidate keeps up, to be ready for its swap.
		_, seated := v.Trust.History().Membership().SeatOf(r.cfg.Name)
		if by, signs := s.sign(own, 0); seated && !signs {
			return own, by, false
		}
		own.Spans = s.changes.At(size, 0).Spans()
	}
	by, ok := s.sign(own, len(own.Spans))
	return own, by, ok
}

// statementAt has no epoch or spans yet.
func (r *Replica) statementAt(size uint64) (s verify.Statement, err error) {
	if size <= r.store.First() { // The archive could answer, but not quickly.
		return s, store.ErrPruned
	}
	last, lastErr := r.store.Outcome(size - 1)
	log, logErr := r.store.Root(store.EntryTree, 0, size)
	results, resultsErr := r.store.Root(store.ResultTree, 0, size)
	return verify.Statement{Size: size, Time: last.Time, Log: log, Results: results}, errors.Join(lastErr, logErr, resultsErr)
}

// sign holds a voter to the rule for a state hash: its state must be shown to continue all that was proved before.
func (s *instance) sign(statement verify.Statement, spans int) (by verify.Endorsement, ok bool) {
	history, signer := s.r.Trust().History(), s.r.signer.Load()
	membership := history.Membership()
	seat, seated := membership.SeatOf(s.r.cfg.Name)
	if signer == nil || !seated || membership.Epoch != statement.Epoch || !s.continuity.shown() || s.retired.Load() || s.r.haltError() != nil {
		return by, false
	}
	by.Seat, by.Spans = uint8(seat), uint8(spans)
	by.Bytes, ok = (*signer)(membership.Seats[seat].Key, statement.Cut(spans), history.Cluster())
	return by, ok
}
