package voter

import (
	"context"
	"fmt"

	"tally/internal/base/wait"
	"tally/internal/consensus"
	"tally/internal/notary"
	"tally/internal/recovery/rollback"
)

// This file takes the steps of a change of notary, which ring.go of package rollback states.

var errNextNotary = fmt.Errorf("%w: the log has come to its next notary", ErrReload)

// SetNotary gives a running voter its way to its notary. If that does not know Record, the voter gives up its key, and is unproven
// until it is readmitted. So a caller that leads to a new notary must lead to the old one for that record, unless MayGiveUpKey.
// The caller must first make sure that the next start has it in its Config, and that the log is under rules 4.
func (v *Voter) SetNotary(caller notary.Caller) {
	v.notary.set(caller)
	if s := v.session.Load(); s != nil {
		s.endIfWithoutItsNotary()
	}
}

// OpenFirstRecord comes before the first SetNotary, so that a proven voter keeps its key. That record is then its Record.
func (v *Voter) OpenFirstRecord(ctx context.Context, first notary.Caller) (notary.Binding, error) {
	ctx, cancel := context.WithTimeout(ctx, attemptTime)
	defer cancel()
	binding, err := v.openRecord(ctx, newRecordID(), first.Call)
	if err == nil {
		v.notary.prepare(binding)
	}
	return binding, err
}

// Record is the one that this voter uses, or that its start asks about. It is zero with no notary.
func (v *Voter) Record() notary.Binding { return *v.record.Load() }

// ChangeNotary has a proven voter that uses one record ask for a key under the next notary. It votes as before until that is listed.
// Repeat it until Record is another.
func (v *Voter) ChangeNotary(ctx context.Context, from notary.Binding, next notary.Caller) error {
	ctx, cancel := context.WithTimeout(ctx, attemptTime)
	defer cancel()
	v.tenure.moving.Lock()
	defer v.tenure.moving.Unlock()
	s := v.session.Load()
	var due bool
	var key rollback.Key
	_ = s.ask(func(c *consensus.Core) error { // Nothing is due while no core runs.
		due, key = s.binding == from && c.MayRekey(), s.pendingKey()
		return nil
	})
	if !due {
		return nil
	}
	key, err := s.nextKey(ctx, key, next)
	if err != nil {
		return err
	}
	return s.ask(func(c *consensus.Core) error { return c.AskKey(key) })
}

// nextKey prefers the pending key, which a proposal may still list, unless its record is gone.
func (s *session) nextKey(ctx context.Context, pending rollback.Key, next notary.Caller) (rollback.Key, error) {
	switch {
	case pending == rollback.Key{}:
	case pending.Binding == s.binding:
		return pending, nil
	default:
		answer, err := next.Call(ctx, notary.Request{Cluster: s.voter.cluster(), Binding: pending.Binding})
		if answer.Verdict != notary.Unknown {
			return pending, err
		}
	}
	binding, err := s.voter.openRecord(ctx, s.nextRecord, next.Call)
	if err != nil {
		return pending, err
	}
	key, err := s.makeKey(binding)
	if err == nil {
		s.nextRecord = newRecordID()
	}
	return key, err
}

// endIfOutgrown ends the session once both the core and the stored log have come to the next key's listing.
func (s *session) endIfOutgrown() {
	stored := s.voter.cfg.Replica.Trust().History().Membership().Epoch
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.core.Outgrown() && stored >= s.core.Membership().Epoch {
		s.outgrow()
	}
}

// endIfWithoutItsNotary ends a session that has no notary once the voter is given one, or its log lists one.
func (s *session) endIfWithoutItsNotary() {
	if s.notarised || !s.voter.notary.appointed() && !s.voter.logListsNotary() {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.outgrow()
}

// outgrow silences the core at once. It needs the session's lock.
func (s *session) outgrow() {
	s.ended = true
	s.outgrown.Store(true)
	wait.Nudge(s.nudges)
}

// MayGiveUpKey returns ErrQuorum unless this voter would be readmitted with no operator: by two peers that carry the log,
// or by two that are assured (R17).
func (v *Voter) MayGiveUpKey() error {
	r := v.Status().Report
	if r.Seat < 0 {
		return nil // It is a candidate, or already waits for a notary, so no quorum has it to lose.
	}
	for i, seat := range r.Seats {
		if i != r.Seat && (!seat.Assured || seat.SyncTime >= consensus.StuckSync) {
			return checkSigning(r, r.Membership.Seats[r.Seat].Name)
		}
	}
	return nil
}
