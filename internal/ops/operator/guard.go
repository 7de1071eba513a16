package operator

import (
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

// signedSince reports whether the witness's certificate is later than another, and bears no signature of one voter.
func (w Witness) signedSince(earlier verify.Certificate, without string) bool {
	if w.Certificate == nil || !w.Certificate.After(earlier.Tail) {
		return false
	}
	seats := w.history.Eras()[w.Certificate.Epoch].Membership.Seats
	return !slices.ContainsFunc(w.Certificate.Signatures[:], func(s verify.Signature) bool { return seats[s.Seat].Identity == without })
}
