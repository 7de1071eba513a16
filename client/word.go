package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"time"

	"tally/internal/base/wait"
	"tally/verify"
)

// Learners may lie. So an answer that invites paying again, or skipping a payment, is proved or is a seated voter's word.

// askVoters runs a read against the holders of the seats, from the one at start. via, if set, is a node that may know of newer seats.
func askVoters[T any](ctx context.Context, r *Reader, via *node, start int, read reading[T]) (T, error) {
	asking, learned := context.WithTimeout(ctx, pingInterval)
	defer learned()
	go func() {
		defer learned()
		if via != nil {
			_ = r.learnHandovers(asking, via.log) // The seats that this process knows of may all have changed hands.
		}
	}()
	wait.Sleep(asking, readHedgeDelay) // It is the node in doubt, so it may not use up the caller's time.
	for {
		epoch := r.trust.epoch()
		value, _, err := race(ctx, r, course{targets: r.voters(), start: start}, func(ctx context.Context, n *node) (none T, _ error) {
			value, err := read(ctx, n)
			if !r.seated(n) { // Its own answer may have shown that.
				return none, fmt.Errorf("%w: %w", ErrUnavailable, errReplaced)
			}
			return value, err
		})
		if settled(err) {
			return value, err
		}
		if <-asking.Done(); r.trust.epoch() == epoch {
			return value, err
		}
	}
}

// wordOf marks an answer that n has not proved.
func (r *Reader) wordOf(n *node, v Verified) Verified {
	if !r.seated(n) {
		v.Unconfirmed = n.address
	}
	return v
}

// checks reports whether another node's answer may take the place of n's word.
func (r *Reader) checks(n *node) bool { return !r.alone && !r.seated(n) }

// askAgain puts to a voter a read that n has answered with said, which stands only if the reader takes its word.
func askAgain[T any](ctx context.Context, r *Reader, n *node, what string, said T, read reading[T]) (T, error) {
	asking, cancel := r.confirming(ctx)
	defer cancel()
	value, err := askSeated(asking, r, n, read)
	if errors.Is(err, ErrUnavailable) && r.takesWord(ctx, n, what) {
		return said, nil
	}
	return value, err
}

// hearsay is an [ErrNotFound] or [ErrForgotten] that nothing proves.
type hearsay struct {
	error
	from  *node
	final bool // the node says that the id never will be in the log
}

func (h hearsay) Unwrap() error { return h.error }

func (h hearsay) Error() string { return fmt.Sprintf("%v, on the word of %s", h.error, h.from.address) }

// vouched is the error once a seated voter has given it behind a barrier.
func (h hearsay) vouched() error {
	if h.final {
		return fmt.Errorf("%w; %w: it never will be", h.error, ErrExpired)
	}
	return h.error
}

// unheard is the error of a read that may not rest on this word, given why no voter has answered.
func (h hearsay) unheard(why error) error {
	return fmt.Errorf("%w: %s does not find it, which no voter has confirmed: %s", ErrUnavailable, h.from.address, why.Error())
}

// confirmPatience is how long a read that has a node's word waits for a voter's.
const confirmPatience = 6 * time.Second

// confirmAbsence puts a read to the voters, behind a barrier. If none answers, the first node's word is not final,
// and a read that asked for a barrier itself fails unless the reader takes that word.
func confirmAbsence[T any](ctx context.Context, r *Reader, fresh Freshness, value T, word hearsay, read freshReading[T]) (none T, _ error) {
	asking, cancel := r.confirming(ctx)
	defer cancel()
	if !fresh.Barrier {
		asking, cancel = context.WithTimeout(ctx, confirmPatience)
		defer cancel()
	}
	confirmed, err := askVoters(asking, r, word.from, r.anySeat, behind(r, Freshness{MinIndex: fresh.MinIndex, Barrier: true}, read))
	if again, absent := errors.AsType[hearsay](err); absent {
		return confirmed, again.vouched()
	}
	switch {
	case settled(err):
		return confirmed, err
	case ctx.Err() != nil, fresh.Barrier && !r.takesWord(ctx, word.from, "that it is not found"):
		return none, word.unheard(err)
	}
	return value, fmt.Errorf("%w, which no voter has confirmed", word)
}

// spareTime is how long a read waits for a confirmation that it can do without.
const spareTime = 2 * time.Second

// confirming is the context in which to ask for a confirmation.
func (r *Reader) confirming(ctx context.Context) (context.Context, context.CancelFunc) {
	if r.unconfirmed == nil {
		return ctx, func() {}
	}
	return context.WithTimeout(ctx, spareTime)
}

// takesWord reports whether a node's word may stand although no voter has confirmed it, and if so tells the caller.
func (r *Reader) takesWord(ctx context.Context, n *node, what string) bool {
	if r.unconfirmed == nil || ctx.Err() != nil || r.usable() != nil {
		return false
	}
	r.unconfirmed(fmt.Sprintf("%s is the word of %s, which no voter has confirmed", what, n.address))
	return true
}

var errOnlySaved = errors.New("is saved, but neither a state hash nor a voter confirms its result")

// needsWord reports whether nothing proves the record's result. Only commands and facts have one.
func (r *Record) needsWord() bool {
	return r.State == nil && (r.Entry.Kind == verify.KindCommand || r.Entry.Kind == verify.KindFacts || len(r.Result) > 0)
}

// confirmResult holds the result that a node has given to a state hash or, while there is none, to a voter's word.
func (r *Reader) confirmResult(ctx context.Context, n *node, record Found) (Found, error) {
	if !record.needsWord() || r.seated(n) {
		return record, nil
	}
	index := record.Index
	sources := []func(context.Context) (Found, error){
		func(ctx context.Context) (Found, error) { return r.proveResultAt(ctx, n, index, false) },
		func(ctx context.Context) (Found, error) {
			return askVoters(ctx, r, n, r.anySeat, func(ctx context.Context, voter *node) (Found, error) {
				return r.entryAt(ctx, voter, index, false, Freshness{MinIndex: index + 1})
			})
		},
		func(ctx context.Context) (Found, error) {
			ctx, cancel := context.WithTimeout(ctx, tailPatience) // No state hash comes while the voters are down.
			defer cancel()
			return r.awaitResultAt(ctx, n, index, false, func(error) {})
		},
	}
	asking, cancel := r.confirming(ctx)
	defer cancel()
	known, err := wait.Hedge(asking, len(sources), readHedgeDelay, func(err error) bool { return err == nil },
		func(ctx context.Context, i int) (Found, error) { return sources[i](ctx) })
	switch {
	case err != nil && !errors.Is(err, ErrUnverified) && r.takesWord(ctx, n, fmt.Sprintf("the result of entry %d", index)):
		record.Verified = r.wordOf(n, record.Verified)
	case err != nil:
		return Found{}, fmt.Errorf("%w: entry %d %w: %s", ErrUnavailable, index, errOnlySaved, err.Error())
	case !bytes.Equal(known.Result, record.Result):
		return Found{}, unverified(fmt.Errorf("the result of entry %d is not the true one", index))
	}
	return record, nil
}
