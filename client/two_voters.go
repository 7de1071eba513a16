package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"tally/verify"
)

// claim is the part of an answer that no proof covers, in a form that can be held against another node's.
type claim struct {
	what string // for people
	text string // two nodes agree if this is equal
	at   Verified

	// lasting says that two answers need not be of one index: if the later is true, so is the earlier.
	lasting bool
	// partial says that a node may have stopped early, so a text agrees with one that it starts.
	partial bool
	// final says that an id which is not found never will be. It counts only if both say so.
	final bool
}

func (c *claim) agrees(other *claim) bool {
	same := c.text == other.text || c.partial && (strings.HasPrefix(c.text, other.text) || strings.HasPrefix(other.text, c.text))
	return same && (c.lasting || other.lasting || c.at.Index == other.at.Index && c.at.Root == other.at.Root)
}

// common is what two answers that agree both vouch for.
func common[T any](a, b reply[T]) reply[T] {
	final := a.open.final && b.open.final
	if cmp.Or(cmp.Compare(len(b.open.text), len(a.open.text)), cmp.Compare(b.open.at.Index, a.open.at.Index)) < 0 {
		a = b
	}
	if a.open = nil; final {
		a.absent = fmt.Errorf("%w; %w: it never will be", a.absent, ErrExpired)
	}
	return a
}

// maxRounds bounds the attempts to catch two voters at one index. Nearly all reads need one or two.
const maxRounds = 10

// askTwoVoters returns an answer that a voter proves, or on which two agree.
func askTwoVoters[T any](ctx context.Context, r *Reader, d demand, q question[T]) (reply[T], error) {
	var lead time.Duration
	var silent bool
	for round := range maxRounds {
		began, epoch := time.Now(), r.trust.epoch()
		p := poll[T]{Reader: r, read: asking(r, d, q), everyone: round > 1 && !silent}
		agreed, err := p.run(ctx)
		silent = silent || p.silent
		switch {
		case errors.Is(agreed.absent, ErrExpired) && !d.Barrier: // Only voters that hold their seats now can say what will never be.
			d.Barrier = true
			continue
		case settled(err) || ctx.Err() != nil || errors.Is(err, errDisagree):
			return agreed, err
		case len(p.heard) < 2: // The seats that this process knows of may have changed hands.
			asking, cancel := context.WithTimeout(ctx, pingInterval)
			_, _ = r.askHandovers(asking, r.candidates(), int(r.favourite.Load()))
			if cancel(); r.trust.epoch() == epoch {
				return agreed, err
			}
			continue
		}
		// A busy log is never at one index in two places. So name a log time that neither will have reached when it is asked.
		if lead == 0 {
			lead = time.Since(began) + 5*time.Millisecond
		} else {
			lead = min(lead*3/2, spareTime)
		}
		for _, a := range p.heard {
			d.MinIndex, d.atTime = max(d.MinIndex, a.open.at.Index), max(d.atTime, a.open.at.LogTime.Add(lead).UnixMilli())
		}
	}
	return reply[T]{}, fmt.Errorf("%w: in %d attempts no two voters gave one answer at one index", ErrUnavailable, maxRounds)
}

var errDisagree = fmt.Errorf("%w: two voters give different answers at one index, and no third agrees with either", ErrUnverified)

// poll is one attempt to hear the same from two voters. The third is asked if one fails or is slow, or if they differ.
type poll[T any] struct {
	*Reader
	read     reading[reply[T]]
	everyone bool // is asked at once

	silent   bool // a third voter was waited for in vain
	heard    []reply[T]
	failures []error
	refusals []error
	lesser   *reply[T] // agreed, but a third voter may make it final
}

func (p *poll[T]) run(ctx context.Context) (none reply[T], _ error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type outcome struct {
		reply[T]
		err  error
		seat int
	}
	voters, first, outcomes := p.voters(), int(p.firstSeat.Load()), make(chan outcome, verify.Seats)
	var asked int
	var running []int
	askNext := func() {
		if asked == len(voters) {
			return
		}
		seat := (first + asked) % len(voters)
		asked, running = asked+1, append(running, seat)
		go func() {
			n := p.node(voters[seat])
			a, err := whileSeated(ctx, p.Reader, n, p.read)
			if err != nil {
				err = explain(ctx, n.address, err)
			}
			outcomes <- outcome{a, err, seat}
		}()
	}
	passOver := func(seat int) { p.firstSeat.Store(int32((seat + 1) % len(voters))) } //nolint:gosec // one of three
	for askNext(); asked < 2 || p.everyone && asked < len(voters); {
		askNext()
	}
	slow := time.NewTimer(readHedgeDelay)
	defer slow.Stop()
	for len(running) > 0 {
		select {
		case <-slow.C:
			if p.silent = p.apart(); p.silent {
				passOver(running[0])
				return none, errApart
			}
			if asked < len(voters) && len(running) == 1 {
				passOver(running[0])
			}
			askNext()
		case got := <-outcomes:
			running = slices.DeleteFunc(running, func(seat int) bool { return seat == got.seat })
			if err := p.usable(); err != nil {
				return none, err
			}
			if got.err = p.weigh(got.err); got.err != nil && settled(got.err) {
				return none, got.err
			}
			if got.err != nil {
				p.failures = append(p.failures, got.err)
				passOver(got.seat)
				askNext()
			} else if agreed, done := p.hear(got.reply); done {
				return agreed, nil
			} else if p.apart() && !p.everyone {
				return none, errApart
			} else if len(p.heard) > 1 {
				askNext()
				slow.Reset(readHedgeDelay)
			}
		}
	}
	if p.lesser != nil {
		return *p.lesser, nil
	}
	return none, p.failure()
}

// weigh lets a refusal stand only if another voter has given the same kind. Callers act on one as on any answer.
func (p *poll[T]) weigh(err error) error {
	same := func(other error) bool { return errors.Is(other, ErrDenied) == errors.Is(err, ErrDenied) }
	if !refusal(err) || slices.ContainsFunc(p.refusals, same) {
		return err
	}
	p.refusals = append(p.refusals, err)
	return unsettled(err)
}

// hear takes one voter's answer, and returns what it settles.
func (p *poll[T]) hear(a reply[T]) (_ reply[T], done bool) {
	if a.open == nil {
		return a, true
	}
	for _, other := range p.heard {
		if !a.open.agrees(other.open) {
			continue
		}
		agreed := common(other, a)
		if a.open.final == other.open.final {
			return agreed, true
		}
		p.lesser = &agreed
	}
	p.heard = append(p.heard, a)
	return a, false
}

var errApart = fmt.Errorf("%w: the voters answer at different indexes", ErrUnavailable)

// apart reports whether two answers cannot be compared. A third would be of yet another index.
func (p *poll[T]) apart() bool {
	return len(p.heard) == 2 && !p.heard[0].open.lasting && p.heard[0].open.at.Index != p.heard[1].open.at.Index
}

func (p *poll[T]) failure() error {
	if len(p.heard) == 2 && p.heard[0].open.at.Index == p.heard[1].open.at.Index {
		return errDisagree
	}
	if len(p.heard) > 1 {
		return errApart
	}
	// It is pruned only if no voter that may yet answer could be the second.
	kind, away := ErrUnavailable, slices.DeleteFunc(slices.Clone(p.failures), func(err error) bool { return errors.Is(err, ErrPruned) })
	if len(p.heard)+len(away) < 2 {
		kind = ErrPruned
	}
	err := errors.Join(p.failures...)
	if errors.Is(err, context.Canceled) || errors.Is(err, context.DeadlineExceeded) {
		return fmt.Errorf("%d of the voters answered: %w", len(p.heard), errors.Join(away...))
	}
	return fmt.Errorf("%w: %d of the voters answered: %s", kind, len(p.heard), err.Error())
}

// whileSeated runs a read against a voter, and drops its answer if that has shown it to have lost its seat.
func whileSeated[T any](ctx context.Context, r *Reader, n *node, read reading[T]) (none T, _ error) {
	value, err := read(ctx, n)
	if !r.seated(n) {
		return none, fmt.Errorf("%w: %w", ErrUnavailable, errReplaced)
	}
	return value, err
}

// askAVoter returns the first answer of a voter that holds its seat. That is one node's word, so it may only guide a read.
func askAVoter[T any](ctx context.Context, r *Reader, read reading[T]) (T, error) {
	value, _, err := race(ctx, r, course{targets: r.voters(), start: int(r.firstSeat.Load())}, func(ctx context.Context, n *node) (T, error) {
		return whileSeated(ctx, r, n, read)
	})
	return value, err
}
