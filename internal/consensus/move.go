package consensus

import "tally/verify"

// A voter asks for a new address by a Swap from itself to itself. As a swap that is void, since no identity is seated twice.

func (c *Core) askToMove() {
	if c.cfg.Address != "" && c.seated() {
		c.swap = &Swap{Seat: c.members.Seats[c.me].Name, Outgoing: c.cfg.Identity, Identity: c.cfg.Identity, Address: c.cfg.Address, Key: c.key}
	}
}

// moved gives a seat that is getting a new key the address that its holder asks for with it, if the result is a valid membership.
func moved(members verify.Membership, seat int, request *Swap) verify.Membership {
	next := members
	if request == nil || request.Identity != next.Seats[seat].Identity || request.Key != next.Seats[seat].Key {
		return members
	}
	next.Seats[seat].Address = request.Address
	if next.Check() != nil {
		return members
	}
	return next
}
