package voter

import (
	"context"
	"slices"
	"time"

	"tally/internal/base/wait"
	"tally/verify"
)

const (
	// earlyLinkWait is enough for the handshakes of TCP and UDP between continents. Where UDP is blocked it is all spent.
	earlyLinkWait = 2 * time.Second
	// earlyLinkLife ends the link to a candidate whose swap never came.
	earlyLinkLife = time.Minute
)

// PrepareSwap opens the link to a candidate ahead of its swap, and returns once that works or has had its time.
// A link that was dialled only at the swap would drop the new term's first messages. The newcomer would then
// have to catch up by the feed, on top of its peers' lanes, while its region had no voter.
func (v *Voter) PrepareSwap(ctx context.Context, swap Swap) {
	l := v.links.openEarly(swap)
	if l == nil {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, earlyLinkWait)
	defer cancel()
	for !l.ready() && ctx.Err() == nil {
		wait.Sleep(ctx, 5*time.Millisecond)
	}
}

// ready reports that the link has the best connection that it can get.
func (l *peerLink) ready() bool {
	if l.cfg.Transport.Direct() {
		return l.working() != nil
	}
	return slices.ContainsFunc(l.tcp[:], func(p *path) bool { return p.connected() != nil })
}

// openEarly returns the link to a swap's candidate, or nil if this voter will need none. Nothing is sent on it before the swap.
func (ls *links) openEarly(swap Swap) *peerLink {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	next := ls.members
	place, known := next.SeatNamed(swap.Seat)
	_, seated := next.SeatOf(swap.Identity)
	if !known || seated || ls.closed {
		return nil
	}
	seat := &next.Seats[place]
	seat.Identity, seat.Address = swap.Identity, swap.Address
	if !ls.early.leadsTo(*seat) {
		ls.dropEarly()
		l := ls.open(*seat)
		ls.early = l
		time.AfterFunc(earlyLinkLife, func() {
			ls.mu.Lock()
			defer ls.mu.Unlock()
			if ls.early == l {
				ls.dropEarly()
			}
		})
	}
	return ls.early
}

func (l *peerLink) leadsTo(seat verify.Seat) bool {
	return l != nil && l.seat.Name == seat.Name && l.seat.Identity == seat.Identity && l.seat.Address == seat.Address
}

// linkTo takes up the early link if it is the seat's, and otherwise opens one. The caller holds mu.
func (ls *links) linkTo(seat verify.Seat) *peerLink {
	l := ls.early
	if !l.leadsTo(seat) {
		return ls.open(seat)
	}
	ls.early = nil
	return l
}

// dropEarly needs mu.
func (ls *links) dropEarly() {
	if ls.early != nil {
		ls.early.stop()
		ls.early = nil
	}
}
