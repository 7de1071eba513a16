package voter

import (
	"context"
	"slices"
	"time"

	"tally/internal/base/wait"
	"tally/verify"
)

// A link that was dialled only at the swap would drop the new term's first messages. The newcomer would then have to catch up
// by the feed, on top of its peers' lanes, while its region had no voter. And the handshakes take eight round trips, where a swap
// takes two. So a voter keeps an idle link to each candidate that has called it.

const (
	// earlyLinkWait is enough for the handshakes of TCP and UDP between continents. Where UDP is blocked it is all spent.
	earlyLinkWait = 2 * time.Second
	// earlyLinkLife ends the link to a candidate that does not call, and whose swap never came.
	earlyLinkLife = time.Minute
	// maxEarlyLinks is one for each seat. Any further candidate is dialled when its swap is prepared.
	maxEarlyLinks = verify.Seats
)

// earlyLink leads to a candidate. Nothing is sent on it, and it raises no alarm.
type earlyLink struct {
	*peerLink
	opened time.Time
	asked  time.Time // for a swap, most recently
}

// PrepareSwap returns once the link to a candidate works, or has had its time. It opens that link if there is none.
func (v *Voter) PrepareSwap(ctx context.Context, swap Swap) {
	l := v.links.expect(swap)
	if l == nil {
		return
	}
	ctx, cancel := context.WithDeadline(ctx, l.opened.Add(earlyLinkWait))
	defer cancel()
	for !l.ready() && ctx.Err() == nil {
		wait.Sleep(ctx, 5*time.Millisecond)
	}
}

// ready reports that the link has the best connection that it can get.
func (l *peerLink) ready() bool {
	if l.triesUDP() {
		return l.working() != nil
	}
	return slices.ContainsFunc(l.tcp[:], func(p *path) bool { return p.connected() != nil })
}

// expect returns the link to a swap's candidate, or nil if this voter will need none.
func (ls *links) expect(swap Swap) *earlyLink {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	if _, known := ls.members.SeatNamed(swap.Seat); !known || !ls.mayJoin(swap.Identity) {
		return nil
	}
	if l := ls.early[swap.Identity]; l == nil || l.seat.Address != swap.Address {
		ls.openEarly(swap.Identity, swap.Address)
	}
	l := ls.early[swap.Identity]
	l.asked = time.Now()
	time.AfterFunc(earlyLinkLife, func() {
		ls.mu.Lock()
		defer ls.mu.Unlock()
		ls.tendEarly()
	})
	return l
}

// mayJoin reports whether an identity could become this voter's peer. It needs mu, as do the functions below.
func (ls *links) mayJoin(identity string) bool {
	_, seated := ls.members.SeatOf(ls.self)
	_, peer := ls.members.SeatOf(identity)
	return seated && !peer && !ls.closed
}

// tendEarly keeps links to just the candidates that call this voter, or whose swap is near.
func (ls *links) tendEarly() {
	for identity, l := range ls.early {
		calls := slices.ContainsFunc(ls.incoming[identity], func(c *caller) bool { return c.waitsAt == l.seat.Address })
		if !ls.mayJoin(identity) || !calls && time.Since(l.asked) >= earlyLinkLife {
			ls.dropEarly(identity)
		}
	}
	for identity, callers := range ls.incoming {
		for _, c := range callers {
			if c.waitsAt != "" && ls.early[identity] == nil && ls.mayJoin(identity) && len(ls.early) < maxEarlyLinks {
				ls.openEarly(identity, c.waitsAt)
			}
		}
	}
}

func (ls *links) openEarly(identity, address string) {
	ls.dropEarly(identity)
	ls.cfg.Logger.Info("linking to a candidate", "name", identity, "address", address)
	ls.early[identity] = &earlyLink{peerLink: ls.open(verify.Seat{Identity: identity, Address: address}), opened: time.Now()}
}

func (ls *links) dropEarly(identity string) {
	if l := ls.early[identity]; l != nil {
		l.stop()
		delete(ls.early, identity)
	}
}

// linkTo takes up the early link to a seat's holder, or else opens one.
func (ls *links) linkTo(seat verify.Seat) (l *peerLink) {
	if early := ls.early[seat.Identity]; early != nil && early.seat.Address == seat.Address {
		l = early.peerLink
		delete(ls.early, seat.Identity)
	} else {
		l = ls.open(seat)
	}
	l.name.Store(&seat.Name)
	return l
}

// seatName is empty while the link is an early one.
func (l *peerLink) seatName() string {
	if name := l.name.Load(); name != nil {
		return *name
	}
	return ""
}
