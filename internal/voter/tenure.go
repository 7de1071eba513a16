package voter

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tally/internal/base/wait"
	"tally/internal/consensus"
	"tally/internal/notary"
	"tally/internal/recovery/rollback"
	"tally/verify"
)

// tenure is what an operator or another node has changed about this voter's hold on its seat.
type tenure struct {
	retiredBy atomic.Pointer[verify.History]
	moving    sync.Mutex
}

// Disarm erases this voter's signing keys at once, even if Run is stuck. The history proves that its seat has gone to another.
func (v *Voter) Disarm(history *verify.History) error {
	v.tenure.retiredBy.Store(history)
	v.sayRetired()
	return v.keys.erase()
}

// Retire ends the part of a disarmed voter for good, once Run has returned.
func (v *Voter) Retire() {
	v.intake.set(ErrRetired, 0)
	v.sayRetired() // the last session has cleared its alarms
	v.mark.Erase()
}

func (v *Voter) sayRetired() {
	epoch := v.tenure.retiredBy.Load().Membership().Epoch
	v.cfg.Alarms.Raise("voter_retired", fmt.Sprintf("this voter's seat has gone to another machine, and the voters of epoch %d go on without it", epoch),
		"Stop this node, and revoke its credential.")
}

// Move has the voters list the address in this voter's settings. A membership takes a new address only with a new key,
// so this voter asks for one, and votes under its present key until that is listed.
func (v *Voter) Move() error {
	return v.rekey(
		func(c *consensus.Core) (bool, error) { return c.MayMove(v.cfg.Address) },
		func(c *consensus.Core, key rollback.Key) error { return c.AskMove(v.cfg.Address, key) })
}

// EndEpoch has a proven voter ask for a new key under its present record, unless the epoch is over.
func (v *Voter) EndEpoch(epoch verify.Epoch) error {
	return v.rekey(
		func(c *consensus.Core) (bool, error) { return c.MayRekey() && c.Membership().Epoch == epoch, nil },
		(*consensus.Core).AskKey)
}

// rekey asks for the pending key or a new one, if that is needed.
func (v *Voter) rekey(isNeeded func(*consensus.Core) (bool, error), askFor func(*consensus.Core, rollback.Key) error) error {
	v.tenure.moving.Lock()
	defer v.tenure.moving.Unlock()
	s := v.session.Load()
	var needed bool
	var key rollback.Key
	err := s.ask(func(c *consensus.Core) (err error) {
		needed, err = isNeeded(c)
		key = s.pendingKey()
		return err
	})
	if err != nil || !needed {
		return err
	}
	if key == (rollback.Key{}) {
		if key, err = s.makeKey(s.binding); err != nil {
			return err
		}
	}
	return s.ask(func(c *consensus.Core) error { return askFor(c, key) })
}

// pendingKey needs the session's lock.
func (s *session) pendingKey() rollback.Key {
	key := s.core.PendingKey()
	return rollback.Key{Public: key, Binding: s.voter.keys.ring().BindingOf(key)}
}

// makeKey is for a running core. The next start waits for it, so that the keys stay in the order of their use.
func (s *session) makeKey(binding notary.Binding) (rollback.Key, error) {
	s.keying.Lock()
	defer s.keying.Unlock()
	if s.voter.session.Load() != s {
		return rollback.Key{}, ErrUnavailable
	}
	key, err := s.voter.keys.add(binding)
	return rollback.Key{Public: key, Binding: binding}, err
}

// vacancy is for how long both peers send to a displaced process before it takes the seat's holder for gone.
// They turn back to a holder that they hear within about twice linkSilence.
const vacancy = 4 * linkSilence

// awaitVacancy ends the session of a displaced process once the holder has gone. The next one asks for a new key, as after a restart.
func (s *session) awaitVacancy(ctx context.Context) error {
	for since := time.Now(); wait.Sleep(ctx, watchEvery); {
		r := s.voter.Status().Report
		if r.State != consensus.StateDisplaced || slices.ContainsFunc(r.Seats[:], func(seat consensus.SeatReport) bool { return !seat.Heard }) {
			since = time.Now()
		}
		if time.Since(since) > vacancy {
			return fmt.Errorf("%w: %s", ErrReload, rollback.CauseReplaced)
		}
	}
	return nil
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
