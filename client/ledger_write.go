package client

import (
	"cmp"
	"context"
	"fmt"

	"tally/internal/api/readin"
	"tally/ledger"
	"tally/verify"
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

// checkForLedger stops what would do harm once it is logged. Under rules 1 the ledger takes any text as an owner,
// and it never knows which holds a successor has lost.
func (r *Reader) checkForLedger(c Command) error {
	if !c.forLedger {
		return nil
	}
	if err := cmp.Or(ledger.CheckOwner(c.Data), readin.CheckHold(r.trust.History(), c.Data, c.ReadIn, "Command.ReadIn")); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	return r.requireLedger()
}

// Booking is the receipt of a ledger command, with its result decoded. With an error its Outcome.Code is [ledger.Unknown].
type Booking struct {
	Receipt
	Outcome ledger.Result
}

// Book submits a command of the ledger under a new id, and waits until two voters agree on its outcome. A refusal is no error: see Outcome.Code.
// [ledger.Waiting] is no refusal: that command is booked if its approver approves it.
//
// After [ErrUnknown], call [Client.BookAs] with the Booking's ID. A [ledger.Referenced] command is booked at most once under
// any ids, and its refusal also ends every try that was made before. To try a refused reference again, set
// [ledger.Referenced.After] to the refused Booking's Index. Book never does that for you.
func (c *Client) Book(ctx context.Context, command ledger.Command, memo string) (Booking, error) {
	return c.BookAs(ctx, NewID(), command, memo)
}

// BookAs is [Client.Book] under a given id. With an earlier try's id, command and memo, it gives that try's one outcome.
func (c *Client) BookAs(ctx context.Context, id verify.ID, command ledger.Command, memo string) (Booking, error) {
	unknown := ledger.Result{Code: ledger.Unknown}
	if err := ledger.Check(command); err != nil {
		return Booking{Receipt{ID: id}, unknown}, fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	saved := LedgerCommand(command, memo)
	saved.ID, saved.Data, saved.Confirm = id, ledger.NameOwner(saved.Data, c.Name()), true
	receipt, err := c.Submit(ctx, saved)
	if err != nil {
		receipt.ID = id
		return Booking{receipt, unknown}, err
	}
	outcome, err := ledger.ResultOf(saved.Data, receipt.Result)
	if err != nil {
		return Booking{receipt, unknown}, fmt.Errorf("%w: entry %d is saved, but: %w", ErrUnknown, receipt.Index, err)
	}
	return Booking{receipt, outcome}, nil
}
