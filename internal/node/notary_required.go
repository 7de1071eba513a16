package node

import (
	"fmt"

	"tally/internal/base/hostport"
	"tally/internal/node/config"
	"tally/verify"
)

// A voter refuses each step that would leave a cluster off loopback, under rules 6 and without notaries, whichever program asks for it.

// checkNotariesListed fails if seats at these addresses need notaries, and the log lists none for one of the voters.
func (n *node) checkNotariesListed(seats []verify.Seat, more ...string) error {
	for _, seat := range seats {
		more = append(more, seat.Address)
	}
	for _, seat := range seats {
		if config.NeedNotaries(more...) && len(n.replica.Facts().Get(verify.FactNotary, seat.Identity).Value) == 0 {
			return fmt.Errorf("%w, and the log lists none for %s; first run: tally notary replace %s --with HOST:PORT", config.ErrNeedNotaries, seat.Identity, seat.Name)
		}
	}
	return nil
}

// checkNotariesForUpgrade passes a cluster from before rules 4, which can take notaries only once it has left those.
func (n *node) checkNotariesForUpgrade() error {
	if rules := n.rules(); rules < verify.FourthRules || rules >= verify.SixthRules {
		return nil
	}
	seats := n.replica.Trust().History().Membership().Seats
	return n.checkNotariesListed(seats[:])
}

// checkMayLeaveLoopback comes before an address is listed for a seat. The voter that it replaces, if any, needs no notary.
func (n *node) checkMayLeaveLoopback(address, outgoing string) error {
	var staying []verify.Seat
	for _, seat := range n.replica.Trust().History().Membership().Seats {
		if config.NeedNotaries(seat.Address) || n.rules() < verify.SixthRules {
			return nil // A refusal would only keep such a cluster from mending a seat, without which it can take no notary.
		}
		if seat.Identity != outgoing {
			staying = append(staying, seat)
		}
	}
	return n.checkNotariesListed(staying, address)
}

// checkStaysOnLoopback refuses a start elsewhere without a notary, since a voter votes at a new address before that is listed.
func (n *node) checkStaysOnLoopback() error {
	members := n.replica.Trust().History().Membership()
	i, seated := members.SeatOf(n.name)
	if !seated || !hostport.IsLoopback(members.Seats[i].Address) || !config.NeedNotaries(n.Settings.Address) ||
		n.rules() < verify.SixthRules || n.notary.caller() != nil || !n.voter.HoldsListedKey() {
		return nil
	}
	return fmt.Errorf("%w; start this voter at %s, give each seat one with tally notary replace, and move it then", config.ErrNeedNotaries, members.Seats[i].Address)
}
