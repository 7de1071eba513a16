package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"tally/client"
	"tally/internal/ops/bulk"
	"tally/ledger"
)

func (a *app) bulkCommand() *cobra.Command {
	var job bulk.Job
	command := &cobra.Command{
		Use:   "bulk FILE",
		Short: "Submit a JSON Lines file, each line once",
		Long: `Submit a file that has one command on each line:

  {"open": {"account": 100, "owner": "alice", "amount": 5000, "from": 1}}
  {"transfer": {"from": 100, "to": 101, "amount": 250}, "memo": "invoice 17"}
  {"opaque": "end of day"}

If any line is bad, it is named and nothing is sent. After an interruption, run the same command
again: FILE.progress holds the ids that were sent, so nothing is booked twice.

Without that file, commands that you have submitted before are refused, from whatever machine. The ledger
remembers each file by an empty account. To pay the same file a second time, give --again.`,
		Example: "  tally bulk payments.jsonl",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			job.Path, job.Progress, job.Patience = args[0], cmp.Or(job.Progress, args[0]+".progress"), a.timeout
			if info, err := os.Stat(job.Path); err != nil {
				return err
			} else if !info.Mode().IsRegular() {
				return usageError("%s must be a regular file, because it is checked whole before it is sent", job.Path)
			}
			settings, err := a.connection()
			if err != nil {
				return err
			}
			job.Ledger = settings.Genesis.Machine == ledger.Name
			return a.withClient(func(c *client.Client) error {
				bar := a.progress("submitting", -1, false)
				job.Client, job.Report = c, func(done, total int) {
					bar.ChangeMax(total)
					_ = bar.Set(done)
				}
				summary, err := job.Run(command.Context())
				_ = bar.Clear()
				return a.printBulk(summary, err)
			})
		},
	}
	command.Flags().StringVar(&job.Progress, "progress", "", "the `file` that remembers what was sent (default FILE.progress)")
	command.Flags().BoolVar(&job.Again, "again", false, "book the lines although the same file was submitted before")
	command.Flags().BoolVar(&job.InOrder, "in-order", false, "send each line only once the line before is saved")
	return command
}

func (a *app) printBulk(s bulk.Summary, failure error) error {
	if errors.Is(failure, bulk.ErrSentBefore) {
		return withExit(exitRefused, fmt.Errorf("%w\nTo finish the earlier run, give its progress file with --progress. To book every line a second time, add --again", failure))
	}
	if failure != nil && s.Commands == 0 {
		return failure
	}
	err := a.print(s, func(w io.Writer) {
		if len(s.Refused) > 0 {
			t := newTable(w, "LINE", "INDEX", "REFUSED")
			for _, r := range s.Refused {
				t.row(r.Line, r.Index, r.Reason)
			}
			t.flush()
		}
		fmt.Fprintf(w, "%d of %d commands are saved, %d of them by an earlier run. The ledger refused %d.\n", s.Done, s.Commands, s.Earlier, len(s.Refused))
	})
	switch {
	case errors.Is(failure, context.Canceled):
		return withExit(exitUnavailable, errors.New("interrupted. Run the same command again to carry on: nothing is booked twice"))
	case failure != nil:
		return fmt.Errorf("%w\nMore may be saved. Run the same command again to carry on: nothing is booked twice", failure)
	case err == nil && len(s.Refused) > 0:
		return withExit(exitRefused, fmt.Errorf("the ledger refused %d of the commands, the first in line %d", len(s.Refused), s.Refused[0].Line))
	default:
		return err
	}
}
