package voter

import (
	"context"
	"fmt"
	"sync/atomic"

	"tally/internal/base/wait"
	"tally/internal/consensus"
	"tally/verify"
)

// tenure is what an operator or another node has changed about this voter's hold on its seat.
type tenure struct {
	retiredBy atomic.Pointer[verify.History]
	renew     atomic.Bool // the next session asks for a new key, and has this voter's own address listed with it
	moves     chan struct{}
}

// Retire ends this voter's part for good, once Run has returned. The history proves that its seat has gone to another.
func (v *Voter) Retire(history *verify.History) error {
	v.tenure.retiredBy.Store(history)
	v.intake.set(ErrRetired, 0)
	v.cfg.Alarms.Raise("voter_retired", fmt.Sprintf("this voter's seat has gone to another machine, and the voters of epoch %d go on without it", history.Membership().Epoch),
		"Stop this node, and revoke its credential.")
	v.mark.Erase()
	return v.keys.save(nil)
}

// Move has the other two voters list the address in this voter's settings. A membership takes a new address only
// with a new key, so this voter is unproven for a moment.
func (v *Voter) Move(ctx context.Context) error {
	r := v.Status().Report
	if r.Seat < 0 {
		return ErrUnavailable
	}
	moved := r.Membership
	if moved.Seats[r.Seat].Address == v.cfg.Address {
		return nil
	}
	moved.Seats[r.Seat].Address = v.cfg.Address
	if err := moved.Check(); err != nil {
		return fmt.Errorf("%w; move the seat that is listed at this address first", err)
	}
	for i, seat := range r.Seats {
		if !seat.Heard || !seat.Proven || !seat.Current {
			return fmt.Errorf("%w: seat %q is unreachable, behind or unproven", ErrQuorum, r.Membership.Seats[i].Name)
		}
	}
	v.Leave(ctx)
	v.tenure.renew.Store(true)
	wait.Nudge(v.tenure.moves)
	return nil
}

// awaitMove ends the session when the voter is to move.
func (s *session) awaitMove(ctx context.Context) error {
	select {
	case <-ctx.Done():
		return nil
	case <-s.voter.tenure.moves:
		return fmt.Errorf("%w: %s", ErrReload, consensus.CauseMoved)
	}
}

// addressConditions tells of a voter that runs at another address than the one that clients and learners know.
func (v *Voter) addressConditions(r consensus.Report) []condition {
	if r.Seat < 0 || r.Membership.Seats[r.Seat].Address == v.cfg.Address {
		return nil
	}
	seat := r.Membership.Seats[r.Seat]
	return []condition{{"voter_moved", fmt.Sprintf("this voter's address is %s, and the membership sends clients and learners to %s", v.cfg.Address, seat.Address),
		fmt.Sprintf("Run `tally move %s=%s`, or correct \"address\" in its node.json.", seat.Name, v.cfg.Address)}}
}
