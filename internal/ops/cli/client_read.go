package cli

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"tally/client"
)

// readByNumber completes a command that reads by one numeric argument.
func (a *app) readByNumber(command *cobra.Command, what string, get func(uint64) readFunc) *cobra.Command {
	f := new(readFlags)
	command.Args = cobra.ExactArgs(1)
	command.RunE = func(command *cobra.Command, args []string) error {
		number, err := parseNumber(what, args[0])
		if err != nil {
			return err
		}
		return a.read(command, f, get(number))
	}
	return f.add(command)
}

func (a *app) entryCommand() *cobra.Command {
	var receipt string
	command := a.readByNumber(&cobra.Command{
		Use:   "entry INDEX",
		Short: "Show and verify the entry at an index",
		Example: `  tally entry 7
  tally entry 7 --receipt entry-7.json`,
	}, "INDEX", func(index uint64) readFunc {
		return func(ctx context.Context, r *client.Reader, fresh client.Freshness) error {
			found, err := r.Entry(ctx, index, fresh)
			if err == nil {
				_, err = a.showRecord(ctx, r, found.Record, &found.Verified, receipt)
			}
			return err
		}
	})
	addReceiptFlag(command, &receipt)
	return command
}

func (a *app) lookupCommand() *cobra.Command {
	var f readFlags
	var receipt string
	command := f.add(&cobra.Command{
		Use:   "lookup ID",
		Short: "Find a command by its id",
		Long: `Find a command by its id. The exit code is 0 if it is saved and was not refused. It is 4 if the ledger refused it,
or if it never will be in the log. It is 5 if it is not there and may still be saved: send it again with the same --id.
It is 10 while it waits for its approver. Once it is approved, the approval's entry is shown.`,
		Example: "  tally lookup 01943b2e-7c10-7a55-9d0e-3f6f1c2b8a41",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			id, err := parseID(args[0])
			if err != nil {
				return err
			}
			return a.read(command, &f, func(ctx context.Context, r *client.Reader, fresh client.Freshness) error {
				found, err := r.Lookup(ctx, id, fresh)
				if errors.Is(err, client.ErrNotFound) && !errors.Is(err, client.ErrExpired) {
					return fmt.Errorf("%w: %w\nIt may still be saved. Send it again only with --id %v", client.ErrUnknown, err, id)
				} else if err != nil {
					return err
				}
				now := fateOf(ctx, r, found.Record, false, afterBarrier)
				verified := &found.Verified
				if now.record.Index != found.Index {
					verified = nil // That is of the entry that waited.
				}
				_, err = a.showRecord(ctx, r, now.record, verified, receipt)
				return errors.Join(now.unpaid, err)
			})
		},
	})
	addReceiptFlag(command, &receipt)
	return command
}
