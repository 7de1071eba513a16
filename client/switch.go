package client

import (
	"context"
	"errors"
	"fmt"
	"net"

	"connectrpc.com/connect/v2"

	"tally/internal/api/gen/tallyv1"
	"tally/internal/api/gen/tallyv1/tallyv1connect"
	"tally/internal/base/wait"
	"tally/internal/net/framedrpc"
	"tally/internal/net/transport"
	"tally/verify"
)

// Switched reports whether the cluster is known to be past the switch, so that every node can prove balances and barriers.
func (t *Trust) Switched() bool { return t.sawSwitch.Load() || t.History().Genesis().BornSwitched() }

// votersBarrier stands in for the barrier of a node that has none to prove, as those of the second release do.
func (r *Reader) votersBarrier(ctx context.Context, n *node, fresh Freshness) (Freshness, error) {
	size, err := askSeated(ctx, r, n, func(ctx context.Context, voter *connect.Client) (uint64, error) {
		response, err := tallyv1connect.NewLogServiceClient(voter).GetCertificate(ctx, &tallyv1.GetCertificateRequest{Freshness: fresh.message()})
		return response.GetVerified().GetIndex(), err
	})
	return Freshness{MinIndex: max(fresh.MinIndex, size)}, err
}

// learnSwitch is for when a node has given no proof of an account. Nothing proves that a log has no switch, and a learner
// could hide it, so only a voter's word behind a barrier excuses the node. That word is good for one read.
func (r *Reader) learnSwitch(ctx context.Context, n *node, account uint64) error {
	if r.trust.Switched() {
		return nil
	}
	request := &tallyv1.GetBalanceRequest{Freshness: Freshness{Barrier: true}.message(), Account: &account, Prove: true, ProvedIndex: 1, Wait: true}
	switched, err := askSeated(ctx, r, n, func(ctx context.Context, voter *connect.Client) (bool, error) {
		response, err := tallyv1connect.NewLedgerServiceClient(voter).GetBalance(ctx, request)
		return response.GetState().GetLayout() != nil, err
	})
	if switched {
		r.trust.sawSwitch.Store(true)
	}
	return err
}

// askSeated returns the first answer of a voter to what n cannot prove.
func askSeated[T any](ctx context.Context, r *Reader, n *node, read func(context.Context, *connect.Client) (T, error)) (T, error) {
	_ = r.learnHandovers(ctx, n) // The seats that this process knows of may all have changed hands.
	seats := r.trust.History().Membership().Seats
	value, err := wait.Hedge(ctx, len(seats), readHedgeDelay, settled, func(ctx context.Context, turn int) (T, error) {
		frames := framedrpc.NewTransport(func(ctx context.Context) (net.Conn, error) { return r.dialSeat(ctx, seats[turn]) })
		defer frames.Close()
		value, err := read(ctx, connect.NewClient(frames))
		if err != nil {
			err = explain(ctx, seats[turn].Address, err)
		}
		return value, err
	})
	if !settled(err) {
		err = fmt.Errorf("%w: it gives no proof, and no voter answers in its place: %s", ErrUnavailable, err.Error())
	}
	return value, err
}

func (r *Reader) dialSeat(ctx context.Context, seat verify.Seat) (net.Conn, error) {
	conn, err := r.transport.Dial(ctx, seat.Address, transport.Read)
	if err != nil {
		return nil, err
	}
	if conn.Peer.Name != seat.Identity {
		return nil, errors.Join(fmt.Errorf("%q answers there, not %q", conn.Peer.Name, seat.Identity), conn.Close())
	}
	return conn, nil
}
