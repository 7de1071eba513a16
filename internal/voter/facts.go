package voter

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"time"

	"tally/internal/state"
	"tally/verify"
)

// ownRoom is the backlog that a voter's own entries may fill, so that clients cannot crowd them out.
const ownRoom = MaxBacklog + verify.MaxPayload

// Amend logs changes of facts, and returns once this voter's replica shows them. The caller has checked
// that the asker may make them. They take effect together, or else the error is state.ErrConflict,
// state.ErrInvalid or state.ErrNotSwitched. After any other error they may yet, and sending them again is harmless.
func (v *Voter) Amend(ctx context.Context, asker string, changes ...verify.Change) (index uint64, err error) {
	view := v.cfg.Replica.View()
	// A voter that lags may not know the row that a change replaces, so only the log can find a conflict.
	_, _, refusal := view.Facts.Amend(view.Size, changes)
	if refusal != nil && !view.Facts.Switched() {
		return 0, state.ErrNotSwitched
	}
	e, err := v.ownEntry(verify.KindFacts, verify.Amendment{Asker: asker, Changes: changes}.Append(nil))
	if err != nil {
		return 0, err
	}
	placed := make(chan Outcome, 1)
	if err := v.take([]verify.Entry{e}, nil, func(o []Outcome) { placed <- o[0] }, ownRoom); err != nil {
		return 0, err
	}
	select {
	case o := <-placed:
		// The core keeps the places of clients' ids only, and reports any other that it has ordered as unknown.
		if o.Err != nil && !errors.Is(o.Err, ErrUnknown) {
			return 0, o.Err
		}
		return v.verdictOn(e.Leaf(), view.Size)
	case <-ctx.Done():
		return 0, fmt.Errorf("the change is not certified yet, and may still be: %w", context.Cause(ctx))
	}
}

// verdictOn finds a facts entry that the replica has applied, at or after an index.
func (v *Voter) verdictOn(leaf verify.Hash, from uint64) (uint64, error) {
	store := v.cfg.Replica.Store()
	for index, size := from, v.cfg.Replica.View().Size; index < size; index++ {
		found, err := store.Leaf(index)
		if err != nil {
			return 0, fmt.Errorf("%w: %w", ErrUnavailable, err)
		}
		if found == leaf {
			result, err := store.Result(index)
			return index, cmp.Or(err, state.Verdict(result))
		}
	}
	return 0, ErrUnavailable
}

// ownEntry makes an entry under the name of this voter's seat.
func (v *Voter) ownEntry(kind verify.Kind, command []byte) (verify.Entry, error) {
	members := v.cfg.Replica.Trust().History().Membership()
	seat, seated := members.SeatOf(v.identity)
	if !seated {
		return verify.Entry{}, ErrUnavailable
	}
	var random [10]byte
	_, _ = rand.Read(random[:]) // It never fails.
	return verify.Entry{ID: verify.NewID(time.Now().UnixMilli(), random), Kind: kind, Submitter: members.Seats[seat].Name, Command: command}, nil
}

func (v *Voter) checkCommands() error {
	if v.cfg.Replica == nil {
		return nil
	}
	if v.outpaced.Load() {
		return ErrUnavailable
	}
	if err := v.cfg.Replica.CheckCommands(); err != nil {
		return fmt.Errorf("%w: %w", ErrUnavailable, err)
	}
	return nil
}
