package cli

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"tally/client"
	"tally/verify"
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
or if it never will be in the log. It is 5 if it is not there and may still be saved: send it again with the same --id.`,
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
				view, err := a.showRecord(ctx, r, found.Record, &found.Verified, receipt)
				if view.refused() {
					return errors.Join(view.refusal(), err)
				}
				return err
			})
		},
	})
	addReceiptFlag(command, &receipt)
	return command
}

func (a *app) tailCommand() *cobra.Command {
	var f readFlags
	var query client.TailQuery
	var until uint64
	command := &cobra.Command{
		Use:   "tail",
		Short: "Follow the log, verifying every entry",
		Long: `Print each entry on a line, as text or as JSON Lines. It needs the reader role.
An entry waits, about a second, for the state hash that proves its result.
It carries on at another node when one fails. To resume later, give --from the next index.
In a successor, an index past the inherited entries also needs --read-in.`,
		Example: `  tally tail
  tally tail --from 0 --until 1000 --json`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if command.Flags().Changed("until") {
				query.Until = &until
			}
			return a.withReader(f.node, func(r *client.Reader) error {
				if !command.Flags().Changed("from") {
					ctx, cancel := a.deadline(command.Context())
					defer cancel()
					c, err := r.Certificate(ctx, client.Freshness{})
					if err != nil {
						return err
					}
					end := c.Size
					if query.Until != nil {
						end = min(end, until)
					}
					query.From, query.ReadIn = end-min(end, 10), r.Trust().History().Cluster()
				}
				return a.tail(command.Context(), r, query)
			})
		},
	}
	f.addNode(command)
	command.Flags().Uint64Var(&query.From, "from", 0, "the first `index` (default the tenth from the end)")
	addReadInFlag(command, &query.ReadIn)
	command.Flags().Uint64Var(&until, "until", 0, "stop before this `index` (default never)")
	command.Flags().BoolVar(&query.Attachments, "memos", false, "fetch the attachments too")
	command.Flags().BoolVar(&query.Unproved, "unproved", false, "print entries as soon as they are saved, with results that are one node's word")
	return command
}

func addReadInFlag(command *cobra.Command, cluster *verify.ClusterID) {
	command.Flags().Func("read-in", "the `id` of the cluster that the first index was read in, which a successor needs", func(id string) error {
		return cluster.UnmarshalText([]byte(id))
	})
}

func (a *app) tail(ctx context.Context, r *client.Reader, query client.TailQuery) error {
	genesis := r.Trust().History().Genesis()
	out := bufio.NewWriter(a.stdout)
	encoder := jsonEncoder(out)
	next, readIn := query.From, query.ReadIn
	if query.Unproved && !a.json {
		fmt.Fprintln(a.stderr, "Not proved: each result is the word of one node alone")
	}
	for batch, err := range r.Tail(ctx, query) {
		if ctx.Err() != nil {
			break // being interrupted is how a tail with no end ends
		}
		if err != nil {
			return cutShort(err, resumeFlags(genesis, next, readIn))
		}
		for i, result := range batch.Results {
			v := viewEntry(genesis, batch.First+uint64(i), batch.Entries.Entry(i), result)
			if outcome := verify.ParseOutcome(batch.Outcomes[i]); outcome.Stamped {
				v.Time = time.UnixMilli(outcome.Time).UTC()
			}
			v.ResultProved, v.ResultConfirmed = !query.Unproved, !query.Unproved
			if a.json {
				_ = encoder.Encode(v) // Flush reports a failed write
			} else {
				fmt.Fprintln(out, plain(fmt.Sprintf("%d  %v  %s  %s  %s  %s", v.Index, v.ID, v.Submitter, v.Summary, v.Outcome, v.note())))
			}
		}
		if err := out.Flush(); err != nil {
			return fmt.Errorf("%w; drop what was written from entry %d on, and carry on with %s", err, next, resumeFlags(genesis, next, readIn))
		}
		next, readIn = batch.First+uint64(len(batch.Results)), r.Trust().History().Cluster()
	}
	if query.Until != nil && next < *query.Until {
		return withExit(exitUnavailable, fmt.Errorf("stopped before index %d was reached; carry on with %s", *query.Until, resumeFlags(genesis, next, readIn)))
	}
	return nil
}

// cutShort adds to a stream's error the flags with which it goes on, unless they would meet the same refusal.
func cutShort(err error, flags string) error {
	if errors.Is(err, client.ErrConflict) || errors.Is(err, client.ErrInvalid) || errors.Is(err, client.ErrDenied) {
		return err
	}
	return fmt.Errorf("%w; carry on with %s", err, flags)
}

func resumeFlags(genesis verify.Genesis, next uint64, readIn verify.ClusterID) string {
	flags := fmt.Sprint("--from ", next)
	if genesis.Base != nil && readIn != (verify.ClusterID{}) {
		flags += " --read-in " + readIn.String()
	}
	return flags
}
