package consensus

import (
	"fmt"
	"slices"
	"time"

	"tally/internal/recovery/rollback"
	"tally/verify"
)

// move is a proven voter's request for a new key, which a new address or a new notary needs. It travels as a Swap
// from the voter to itself. As a swap that is void, since no identity is seated twice.
//
// The voter has forgotten nothing meanwhile, so it is proven under the old key until the new one is listed, and then under that.
// The mark names both, so that holds through a restart too, which ends only the asking.
type move struct {
	Swap
	askedAt time.Duration
}

// MayMove reports whether this voter would take an AskMove, and has any need of one.
func (c *Core) MayMove(address string) (needed bool, err error) {
	if !c.settled() {
		return false, ErrUnavailable
	}
	next := c.members
	if next.Seats[c.me].Address == address || c.move != nil {
		return false, nil
	}
	for i, seat := range next.Seats {
		if s := c.statusOf(i); s == nil || !s.Ready || s.Key != seat.Key {
			return false, fmt.Errorf("%w: seat %q is unreachable, behind or unproven", ErrQuorum, seat.Name)
		}
	}
	next.Seats[c.me].Address = address
	return true, next.Check()
}

// PendingKey is the key of a move that is not listed yet, or zero. A proposal may still list it, even after a restart.
func (c *Core) PendingKey() verify.PublicKey {
	if c.nextKey == c.key {
		return verify.PublicKey{}
	}
	return c.nextKey
}

// MayRekey reports whether this voter would take an AskKey.
func (c *Core) MayRekey() bool { return c.settled() && c.move == nil }

// settled reports that this voter is proven, and that its mark has room for one further key.
func (c *Core) settled() bool { return c.voting() && c.proven() && c.guard.MarkedKey() == c.key }

// AskMove has this voter ask for an address until it is listed. The key must be PendingKey.
// If there is none, this very process must have just made it, and made it durable (R8).
func (c *Core) AskMove(address string, key rollback.Key) error {
	needed, err := c.MayMove(address)
	if err == nil && needed {
		c.beginMove(address, key)
	}
	return err
}

// AskKey is AskMove for the key alone, which is bound to the next notary. It need not be PendingKey if that one's record is gone.
func (c *Core) AskKey(key rollback.Key) error {
	if !c.MayRekey() {
		return ErrUnavailable
	}
	c.beginMove(c.members.Seats[c.me].Address, key)
	return nil
}

func (c *Core) beginMove(address string, key rollback.Key) {
	if !c.holdsKey(key.Public) {
		c.cfg.Keys = append(slices.Clip(c.cfg.Keys), key.Public)
		c.guard.AddKey(key)
	}
	c.nextKey = key.Public
	c.move = &move{Swap{Seat: c.members.Seats[c.me].Name, Outgoing: c.cfg.Identity, Identity: c.cfg.Identity, Address: address, Key: key.Public}, c.now.Mono}
}

// Outgrown reports that the log lists a key of this voter's next notary. The core has then stopped.
// The caller must store its commits, and start another.
func (c *Core) Outgrown() bool { return c.guard.Outgrown() }

// asks is the swap or move that this voter's statuses carry, or nil.
func (c *Core) asks() *Swap {
	if c.swap == nil && c.move != nil {
		return &c.move.Swap
	}
	return c.swap
}

// moveOverdue reports that the leader passes this voter's move over, as one whose build lists only unproven voters' moves does.
func (c *Core) moveOverdue() bool {
	return c.move != nil && c.swap == nil && c.ready() && c.since(max(c.move.askedAt, c.term.startedAt)) > c.cfg.Timing.Settle
}

// finishMove takes up the new key once the membership lists it. A request that any other key has overtaken is void.
func (c *Core) finishMove(wasProven bool) {
	switch {
	case c.proven():
	case c.Outgrown():
		c.displaced = true
	case c.seated() && c.members.Seats[c.me].Key == c.nextKey:
		c.key, c.move = c.nextKey, nil
	case wasProven:
		c.nextKey, c.move = verify.PublicKey{}, nil
	}
}

// rekeyed gives a seat the key and the address that its holder's status asks for. A request names the generation
// that it replaces, by its number or, if it is a proven voter's move, by its key. It is otherwise void (R8).
func rekeyed(members verify.Membership, i int, s *Status) verify.Membership {
	next := members
	seat := &next.Seats[i]
	moves := s.Swap != nil && s.Swap.Identity == seat.Identity && s.Swap.Outgoing == seat.Identity
	switch {
	case s.Key == seat.Key && moves:
		seat.Key = s.Swap.Key
	case s.Key != seat.Key && s.Generation == seat.Generation:
		seat.Key = s.Key
	}
	if moves && s.Swap.Key == seat.Key {
		seat.Address = s.Swap.Address
	}
	seat.Generation++
	if rollback.Lists(members, seat.Key) || next.Check() != nil {
		return members
	}
	return next
}
