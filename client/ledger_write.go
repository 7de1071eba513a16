package client

import (
	"context"
	"fmt"

	"tally/ledger"
)

// LedgerCommand returns a command of the ledger with its memo, under a new id.
// A [Client] refuses it if its cluster runs another state machine.
func LedgerCommand(command ledger.Command, memo string) Command {
	c := NewCommand(command.Encode(), []byte(memo))
	c.forLedger = true
	return c
}

func (r *Reader) requireLedger() error {
	if name := r.trust.History().Genesis().Machine; name != ledger.Name {
		return fmt.Errorf("%w: this cluster runs the state machine %q, and not the ledger", ErrInvalid, name)
	}
	return nil
}

// checkForLedger stops what would do harm once it is logged. Under rules 1 the ledger takes any text as an owner.
func (r *Reader) checkForLedger(c Command) error {
	if !c.forLedger {
		return nil
	}
	if err := ledger.CheckOwner(c.Data); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	return r.requireLedger()
}

// Booking is the receipt of a ledger command, with its result decoded.
type Booking struct {
	Receipt
	Outcome ledger.Result
}

// Book submits a command of the ledger under a new id, and waits until two voters agree on its outcome. A refusal is no error: see Outcome.Code.
// After [ErrUnknown] only a [ledger.Referenced] command is safe to book again.
func (c *Client) Book(ctx context.Context, command ledger.Command, memo string) (Booking, error) {
	if err := ledger.Check(command); err != nil {
		return Booking{}, fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	saved := LedgerCommand(command, memo)
	saved.Data, saved.Confirm = ledger.NameOwner(saved.Data, c.Name()), true
	receipt, err := c.Submit(ctx, saved)
	if err != nil {
		receipt.ID = saved.ID
		return Booking{Receipt: receipt}, err
	}
	outcome, err := ledger.ResultOf(saved.Data, receipt.Result)
	if err != nil {
		return Booking{Receipt: receipt}, unknownf("entry %d is saved, but: %w", receipt.Index, err)
	}
	return Booking{receipt, outcome}, nil
}
