package keeper

import (
	"context"
	"encoding/binary"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"tally/internal/references"
	"tally/internal/references/runs"
	"tally/verify"
)

// A voter keeps asking the others how far they can search, and believes an answer for a short time.
const (
	soundEvery = 250 * time.Millisecond
	believed   = 1500 * time.Millisecond
)

// peer is what this voter knows of another seat's runs.
type peer struct {
	last   atomic.Pointer[sounding] // nil before the first
	asking chan struct{}            // bounds the searches that it is asked for at once
}

type sounding struct {
	reached bool
	reach   uint64 // zero if it did not say, as no voter of the sixth release does
	at      time.Time
}

func (k *Keeper) sound(ctx context.Context, c *references.Catalog, place int) {
	seat := k.cfg.View().Trust.History().Membership().Seats[place]
	if seat.Identity == k.cfg.Name || len(c.Runs) == 0 {
		return
	}
	answer, reached := k.askVoter(ctx, seat, askReach, binary.BigEndian.AppendUint64(nil, c.First))
	s := &sounding{reached: reached, at: time.Now()}
	if len(answer) == 8 {
		s.reach = binary.BigEndian.Uint64(answer)
	}
	k.peers[place].last.Store(s)
}

// reach is the first run from a number on that this voter cannot search, for lack of its index or its file.
func (k *Keeper) reach(from uint64) uint64 {
	c := k.cfg.View().Runs
	if c == nil {
		return from
	}
	next := max(from, c.First)
	for indexed := min(k.folder.Next(next), c.Next()); next < indexed && k.folder.Has(runs.IDOf(c.Runs[next-c.First])); {
		next++
	}
	return next
}

// reaches gives what each other seat has lately said of its own, and zero for one that has said nothing.
func (k *Keeper) reaches(yield func(uint64) bool) {
	for place, seat := range k.cfg.View().Trust.History().Membership().Seats {
		var reach uint64
		if s := k.peers[place].last.Load(); s != nil && time.Since(s.at) < believed {
			reach = s.reach
		}
		if seat.Identity != k.cfg.Name && !yield(reach) {
			return
		}
	}
}

// sharedReach is how far a search may go, so that every voter which can repeat the least that is needed can repeat all of it.
func (k *Keeper) sharedReach(least uint64) uint64 {
	shared := uint64(math.MaxUint64)
	for reach := range k.reaches {
		if reach >= least {
			shared = min(shared, reach)
		}
	}
	if shared == math.MaxUint64 {
		return least
	}
	return shared
}

// NeedsSecond implements voter.Searcher. A silent voter counts as one that lacks runs, since it will when it has restarted.
func (k *Keeper) NeedsSecond(entries []verify.Entry) bool {
	view := k.cfg.View()
	c := view.Runs
	if c == nil {
		return false
	}
	least, lacked := needed(view, usualLifeMS), false
	for reach := range k.reaches {
		lacked = lacked || max(reach, c.First) < least
	}
	return lacked && slices.ContainsFunc(entries, func(e verify.Entry) bool {
		return e.Kind == verify.KindCommand && references.Concerns(e.Command) && len(c.Keys.OfCommand(nil, verify.Owner(e.Submitter), e.Command)) > 0
	})
}

// SearchWithSecond implements voter.Searcher.
func (k *Keeper) SearchWithSecond(ctx context.Context, entries []byte) (search, repeated []byte, refused []error) {
	d := k.draft(entries)
	if len(d.Prefixes) > 0 && d.First < d.Next {
		repeated = k.repeatedElsewhere(ctx, &d.Search, "")
		if repeated == nil || !d.IfClaimed && d.shortLived(k.cfg.View()) {
			repeated, d.made, d.why = nil, false, errNoSecond // With no search, the batch's other commands cannot expire.
		}
	}
	search, refused = d.finish()
	return search, repeated, refused
}

// repeatedElsewhere asks the other voters, but for one seat, to make a search. It gives the first that is the same, as that voter encodes it.
func (k *Keeper) repeatedElsewhere(ctx context.Context, s *references.Search, except string) (repeated []byte) {
	ctx, cancel := context.WithTimeout(ctx, askPatience)
	defer cancel()
	wanted, made, asked := *s, make(chan []byte, verify.Seats), 0
	for place, seat := range k.cfg.View().Trust.History().Membership().Seats {
		if last := k.peers[place].last.Load(); seat.Identity != k.cfg.Name && seat.Name != except && (last == nil || last.reached) {
			asked++
			go func() { made <- k.repeatAt(ctx, place, seat, &wanted) }()
		}
	}
	for ; asked > 0 && repeated == nil; asked-- {
		select {
		case repeated = <-made:
		case <-ctx.Done():
			return nil
		}
	}
	return repeated
}

func (k *Keeper) repeatAt(ctx context.Context, place int, seat verify.Seat, wanted *references.Search) (repeated []byte) {
	asking := k.peers[place].asking
	select {
	case asking <- struct{}{}:
		defer func() { <-asking }()
	case <-ctx.Done():
		return nil
	}
	s := k.searchAt(context.WithoutCancel(ctx), seat, wanted) // The slower is left to finish, or it would lose its connection at every search.
	if !answers(&s, wanted) {
		return nil
	}
	if !slices.Equal(s.Found, wanted.Found) {
		k.repeat(seat.Name, s, queryPatience) // That raises the alarm, unless this voter lacks the runs or agrees.
		return nil
	}
	return s.Append(nil)
}
