package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	"tally/internal/api/gen/tallyv1"
)

// A learner may lie, and any one node's state may have gone wrong. So each read of the state is a question, which checks
// one node's proofs and says what they leave open, and believe alone decides what the caller gets.

// question puts a read to one node. Its error is the node's failure, never an answer.
type question[T any] func(context.Context, *node, demand) (reply[T], error)

// demand is what a question asks of a node. Its barrier has been checked, and is an index by now.
type demand struct {
	Freshness
	unproved bool  // the node's word will do, so it need not wait for proofs
	atTime   int64 // the log time at which to answer a query, or zero
}

// atOnce is the freshness of a request whose answer the reader proves or confirms itself.
func (d demand) atOnce() *tallyv1.Freshness {
	m := d.message()
	if m == nil {
		m = new(tallyv1.Freshness)
	}
	m.Unproved = true
	return m
}

// reply is what one node says, with the evidence for it.
type reply[T any] struct {
	value  T
	absent error // an ErrNotFound or ErrForgotten, which is an answer too
	// open is what the proofs leave to the node's word, or nil if they cover all.
	open *claim
	// ofVoters, if it is set, is the question to put to the voters in place of the one that was asked.
	ofVoters question[T]

	from  *node
	asked demand
}

// verifiedAnswer is a value that says which prefix of the log it is of.
type verifiedAnswer[T any] interface {
	*T
	verified() *Verified
}

// spareTime is how long a read waits for what it can do without.
const spareTime = 2 * time.Second

// believe returns an answer that is proved, or on which two voters agree, or else fails. Only a reader that
// has asked for it gets one node's word, and the answer then names that node.
func believe[T any, P verifiedAnswer[T]](ctx context.Context, r *Reader, fresh Freshness, q question[T]) (none T, _ error) {
	if err := fresh.check(); err != nil {
		return none, err
	}
	var doubt error
	if !r.unproved {
		a, err := put(ctx, r, fresh, false, q)
		if refusal(err) {
			a, err = confirmRefusal(ctx, r, fresh, q, err)
		}
		if err == nil && a.open != nil {
			a, err = confirm(ctx, r, a, q)
		}
		if err == nil {
			return a.value, a.absent
		}
		// A lie is never a reason to take a node's word.
		if doubt = err; r.unconfirmed == nil || ctx.Err() != nil || !passing(err) && !errors.Is(err, ErrUnproved) {
			return none, err
		}
	}
	a, err := put(ctx, r, fresh, true, q)
	if err != nil {
		return none, err
	}
	if a.open != nil {
		P(&a.value).verified().Unconfirmed = a.from.address
		if a.absent != nil {
			a.absent = fmt.Errorf("%w, on the word of %s", a.absent, a.from.address)
		}
		if doubt != nil {
			r.unconfirmed(fmt.Sprintf("%s is the word of %s, which two voters have not confirmed", a.open.what, a.from.address))
		}
	}
	return a.value, a.absent
}

// put returns the first answer of the reader's own nodes.
func put[T any](ctx context.Context, r *Reader, fresh Freshness, unproved bool, q question[T]) (reply[T], error) {
	return ask(ctx, r, asking(r, demand{Freshness: fresh, unproved: unproved}, q))
}

// asking is one node's part in a question.
func asking[T any](r *Reader, d demand, q question[T]) reading[reply[T]] {
	return behind(r, d.Freshness, func(ctx context.Context, n *node, checked Freshness) (reply[T], error) {
		d := demand{checked, d.unproved, d.atTime}
		a, err := q(ctx, n, d)
		a.from, a.asked = n, d
		return a, err
	})
}

// confirm replaces an answer that is not proved by that of two voters.
func confirm[T any](ctx context.Context, r *Reader, said reply[T], q question[T]) (reply[T], error) {
	ctx, cancel := r.timeForVoters(ctx)
	defer cancel()
	if said.ofVoters != nil {
		q = said.ofVoters
	}
	agreed, err := askTwoVoters(ctx, r, said.asked, q)
	if err != nil && !settled(err) {
		err = fmt.Errorf("no proof covers %s, so it takes two voters: %w", said.open.what, err)
	}
	return agreed, err
}

// confirmRefusal gives the refusal of two voters, or else the reply of one that does not refuse.
func confirmRefusal[T any](ctx context.Context, r *Reader, fresh Freshness, q question[T], refused error) (reply[T], error) {
	ctx, cancel := r.timeForVoters(ctx)
	defer cancel()
	read := asking(r, demand{Freshness: fresh}, q)
	p := poll[reply[T]]{Reader: r, read: func(ctx context.Context, n *node) (reply[reply[T]], error) {
		a, err := read(ctx, n)
		return reply[reply[T]]{value: a}, err
	}}
	a, err := p.run(ctx)
	if !settled(err) {
		err = fmt.Errorf("%w: two voters do not confirm this refusal: %s; %s", ErrUnavailable, refused.Error(), err.Error())
	}
	return a.value, err
}

// timeForVoters is short for a reader that can do without them.
func (r *Reader) timeForVoters(ctx context.Context) (context.Context, context.CancelFunc) {
	if r.unconfirmed == nil {
		return ctx, func() {}
	}
	return context.WithTimeout(ctx, spareTime)
}
