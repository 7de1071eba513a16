package node

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"connectrpc.com/connect/v2"

	"tally/internal/api/gen/tallyv1"
	"tally/internal/consensus"
	"tally/internal/credentials/pki"
	"tally/internal/node/config"
	"tally/internal/voter"
	"tally/verify"
)

// voterControl carries out an admin's requests on a voter.
type voterControl struct{ *node }

func (c voterControl) Swap(ctx context.Context, request *tallyv1.SwapRequest) (uint64, error) {
	swap, err := swapOf(request)
	if err != nil {
		return 0, err
	}
	if err := c.api.Vouch(ctx); err != nil {
		return 0, err
	}
	if err := c.checkMayLeaveLoopback(swap.Address, swap.Outgoing); err != nil {
		return 0, refusal(ctx, err)
	}
	c.Logger.Info("asked to swap a seat", "by", pki.IdentityFrom(ctx).Name, "seat", swap.Seat, "to", swap.Identity)
	// A swap may be what mends a log that takes no entry, so it goes on without its record, which then follows it.
	members := c.replica.Trust().History().Membership()
	seat, exists := members.SeatNamed(swap.Seat)
	unrecorded := exists && members.Seats[seat].Identity == swap.Outgoing && c.recordRequest(ctx, swap) != nil
	index, err := c.voter.Swap(ctx, swap)
	if unrecorded && err == nil {
		if err := c.recordRequest(ctx, swap); err != nil {
			c.Logger.Warn("the log may not say who asked for a swap", "index", index, "error", err)
		}
	}
	return index, refusal(ctx, err)
}

// recordPatience is how long a swap waits for the record of its request.
const recordPatience = 2 * time.Second

// recordRequest logs who asks for a swap, which a membership cannot say. A request that is repeated is logged once.
func (c voterControl) recordRequest(ctx context.Context, swap voter.Swap) error {
	facts, asker := c.replica.Facts(), pki.IdentityFrom(ctx).Name
	row, request := facts.Get(verify.FactSwap, swap.Seat), strings.Join([]string{swap.Outgoing, swap.Identity, swap.Address, asker}, " ")
	if facts.Rules() < verify.SixthRules || string(row.Value) == request {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, recordPatience)
	defer cancel()
	_, err := c.voter.Amend(ctx, asker, row.Set([]byte(request)))
	return err
}

func (c voterControl) PrepareSwap(ctx context.Context, request *tallyv1.SwapRequest) error {
	swap, err := swapOf(request)
	if err == nil {
		c.voter.PrepareSwap(ctx, swap)
	}
	return err
}

func swapOf(request *tallyv1.SwapRequest) (voter.Swap, error) {
	err := errors.Join(pki.CheckName(request.GetIdentity()), config.CheckAddress(request.GetAddress()))
	if len(request.GetKey()) != len(verify.PublicKey{}) {
		err = errors.Join(err, errors.New("the key must be the 32 bytes that the candidate's status gives"))
	}
	if err != nil {
		return voter.Swap{}, connect.NewError(connect.CodeInvalidArgument, err.Error())
	}
	return voter.Swap{
		Seat: request.GetSeat(), Outgoing: request.GetOutgoing(),
		Identity: request.GetIdentity(), Address: request.GetAddress(), Key: verify.PublicKey(request.GetKey()),
	}, nil
}

// refusal tells the caller whether asking again can help.
func refusal(ctx context.Context, err error) error {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, voter.ErrQuorum), errors.Is(err, voter.ErrUnavailable), errors.Is(err, consensus.ErrPermit), ctx.Err() != nil:
		return connect.NewError(connect.CodeUnavailable, err.Error())
	}
	return connect.NewError(connect.CodeFailedPrecondition, err.Error())
}

func (c voterControl) Move(ctx context.Context) error {
	if err := c.api.Vouch(ctx); err != nil {
		return err
	}
	if n := c.notary.notaries.Load(); n != nil {
		if err := config.CheckNotary(n.appointed.Status().Address, c.Settings.Address); err != nil {
			return refusal(ctx, fmt.Errorf("first give this voter another notary with tally notary replace: %w", err))
		}
	}
	if err := c.checkMayLeaveLoopback(c.Settings.Address, ""); err != nil {
		return refusal(ctx, err)
	}
	c.Logger.Info("asked to list this voter's address", "by", pki.IdentityFrom(ctx).Name, "address", c.Settings.Address)
	return refusal(ctx, c.voter.Move())
}
