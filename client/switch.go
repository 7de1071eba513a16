package client

import (
	"context"
	"errors"
	"fmt"

	"tally/internal/api/gen/tallyv1"
)

// Switched reports whether the cluster is known to be past the switch, so that every node can prove balances and barriers.
func (t *Trust) Switched() bool { return t.sawSwitch.Load() || t.History().Genesis().BornSwitched() }

// votersBarrier stands in for the barrier of a node that has none to prove, as those of the second release do.
func (r *Reader) votersBarrier(ctx context.Context, n *node, fresh Freshness) (Freshness, error) {
	size, err := askSeated(ctx, r, n, func(ctx context.Context, voter *node) (uint64, error) {
		response, err := voter.log.GetCertificate(ctx, &tallyv1.GetCertificateRequest{Freshness: fresh.message()})
		return response.GetVerified().GetIndex(), err
	})
	return Freshness{MinIndex: max(fresh.MinIndex, size)}, err
}

// learnSwitch is for when a node has given no proof of an account. Nothing proves that a log has no switch, and a learner
// could hide it, so only a voter's word behind a barrier excuses the node. That word is good for one read.
func (r *Reader) learnSwitch(ctx context.Context, n *node, account uint64, barrier bool) error {
	if r.trust.Switched() {
		return nil
	}
	request := &tallyv1.GetBalanceRequest{Freshness: Freshness{Barrier: true}.message(), Account: &account, Prove: true, ProvedIndex: 1, Wait: true}
	asking, cancel := ctx, context.CancelFunc(func() {})
	if !barrier {
		asking, cancel = r.confirming(ctx)
	}
	defer cancel()
	switched, err := askSeated(asking, r, n, func(ctx context.Context, voter *node) (bool, error) {
		response, err := voter.ledger.GetBalance(ctx, request)
		return response.GetState().GetLayout() != nil, err
	})
	if switched {
		r.trust.sawSwitch.Store(true)
	}
	if !barrier && errors.Is(err, ErrUnavailable) && r.takesWord(ctx, n, "that balances cannot be proved yet") {
		return nil
	}
	return err
}

// askSeated returns the first answer of a voter to what n cannot prove.
func askSeated[T any](ctx context.Context, r *Reader, n *node, read reading[T]) (T, error) {
	value, err := askVoters(ctx, r, n, r.anySeat, read)
	if !settled(err) {
		err = fmt.Errorf("%w: it gives no proof, and no voter answers in its place: %s", ErrUnavailable, err.Error())
	}
	return value, err
}
