package operator

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"tally/verify"
)

// syncWatch tells a voter that signs from one that only hears what the other two certify. It holds each one's count of syncs at the first look.
type syncWatch map[string]uint64

// check fails unless each voter votes, and has finished a sync that began after the first look at it.
func (first syncWatch) check(voters ...Node) (failure error) {
	for _, voter := range voters {
		status := voter.Status.GetVoter()
		if before, seen := first[voter.Name]; status != nil && (!seen || status.GetSyncs() < before) {
			first[voter.Name] = status.GetSyncs()
		}
		synced := status.GetSyncs() >= first[voter.Name]+2
		switch {
		case failure != nil:
		case voter.State != Voting:
			failure = fmt.Errorf("%s is %s: %s", voter.Name, voter.State, voter.Detail)
		case !synced:
			failure = fmt.Errorf("%s has not been seen to finish a sync; check its disk, and its notary if it has one", voter.Name)
		}
	}
	return failure
}

// AwaitOthersVoting waits until the two seats that a stopped voter does not hold are ready, and have signed a certificate since the call.
// It takes the role of a voter or a watcher.
func (o *Operator) AwaitOthersVoting(ctx context.Context, membership verify.Membership, voter string) error {
	var first *verify.Certificate
	return Await(ctx, func() error {
		var failures []error
		var newest Witness
		for _, seat := range membership.Seats {
			if seat.Identity == voter {
				continue
			}
			w := Witness{Address: seat.Address}
			if w.Err = o.probe(ctx, seat.Address, Ready, seat.Identity); w.Err == nil {
				o.askWitness(ctx, &w, nil, false)
			}
			if w.Err != nil {
				failures = append(failures, w.Err)
			} else if w.Certificate != nil && (newest.Certificate == nil || w.Certificate.After(newest.Certificate.Tail)) {
				newest = w
			}
		}
		if _, seated := membership.SeatOf(voter); len(failures) > 1 || seated && len(failures) > 0 {
			return errors.Join(failures...)
		}
		if first == nil {
			first = newest.Certificate
		}
		if first == nil || !newest.signedSince(*first, voter) {
			return fmt.Errorf("%w: the other two voters have signed nothing since this command began", ErrUnreachable)
		}
		return nil
	})
}

// signedSince reports whether the witness's certificate is later than another, and bears no signature of one voter.
func (w Witness) signedSince(earlier verify.Certificate, without string) bool {
	if w.Certificate == nil || !w.Certificate.After(earlier.Tail) {
		return false
	}
	seats := w.history.Eras()[w.Certificate.Epoch].Membership.Seats
	return !slices.ContainsFunc(w.Certificate.Signatures[:], func(s verify.Signature) bool { return seats[s.Seat].Identity == without })
}
