package cli

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"tally/client"
	"tally/ledger"
)

func (a *app) batchCommand() *cobra.Command {
	return parent("batch", "Prepare a file for tally bulk, and list or close your unfinished batches", a.batchReferencesCommand(), a.batchListCommand(), a.batchUnpaidCommand(), a.batchCloseCommand())
}

type openBatch struct {
	Name   string `json:"name"`
	Began  uint64 `json:"began,string"`
	Booked uint32 `json:"booked"`
}

func (a *app) batchListCommand() *cobra.Command {
	return &cobra.Command{
		Use: "list", Short: "List your batches that have lines unsent or refused", Example: "  tally batch list", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return a.withReader("", func(r *client.Reader) error {
				if name := r.Trust().History().Genesis().Machine; name != ledger.Name {
					return fmt.Errorf("batches are the ledger's, and this cluster runs the state machine %q", name)
				}
				batches, err := a.openBatches(command.Context(), r)
				if err != nil {
					return err
				}
				return a.print(map[string]any{"batches": batches}, func(w io.Writer) { writeBatches(w, batches) })
			})
		},
	}
}

func (a *app) openBatches(ctx context.Context, r *client.Reader) ([]openBatch, error) {
	ctx, cancel := a.deadline(ctx)
	defer cancel()
	batches := []openBatch{}
	for after, more := uint64(0), true; more; {
		answer, err := r.Query(ctx, ledger.OpenBatchesQuery(after), client.Freshness{Barrier: true})
		if err != nil {
			return nil, err
		}
		page, err := ledger.ParseOpenBatches(answer.Data)
		if err != nil {
			return nil, err
		}
		for _, b := range page {
			batches, after = append(batches, openBatch(b)), b.Began
		}
		more = len(page) == ledger.MaxOpenBatches
	}
	return batches, nil
}

func writeBatches(w io.Writer, batches []openBatch) {
	if len(batches) == 0 {
		fmt.Fprintln(w, "You have no open batch.")
		return
	}
	t := newTable(w, "BATCH", "BEGAN", "BOOKED")
	for _, b := range batches {
		t.row(b.Name, b.Began, b.Booked)
	}
	t.flush()
}

func (a *app) batchCloseCommand() *cobra.Command {
	f := writeFlags{forLedger: true}
	return f.add(&cobra.Command{
		Use:   "close NAME",
		Short: "Give up the rest of a batch",
		Long: `Give up the lines of a batch that are not booked, so that it no longer counts against your bounds.
A close is final, and stops every sender of that name, even one that has not begun. It rejects the lines that wait for approval.
Send what is still owed under a new name.`,
		Example: "  tally batch close payroll-2027-02",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			c := ledger.CloseBatch{Batch: args[0]}
			if err := ledger.Check(c); err != nil {
				return withExit(exitUsage, err)
			}
			if err := a.submit(command, f, client.LedgerCommand(c, "")); err != nil {
				return err
			}
			a.warnIfUnbegun(command.Context(), c.Batch)
			return nil
		},
	})
}

// warnIfUnbegun keeps a mistyped name from passing for the close of a batch that goes on. The close is saved, so a failed read changes nothing.
func (a *app) warnIfUnbegun(ctx context.Context, name string) {
	ctx, cancel := a.deadline(ctx)
	defer cancel()
	_ = a.withReader("", func(r *client.Reader) error {
		answer, err := r.Query(ctx, ledger.BatchQuery(name, ledger.Digest{}), client.Freshness{Barrier: true})
		if state, unread := ledger.ParseAnswer[ledger.BatchState](answer.Data); unread == nil && state.File == (ledger.Digest{}) {
			fmt.Fprintf(a.stderr, "No file had been sent as %s, and now none can be. If you meant another batch, that is still open: see tally batch list.\n", name)
		}
		return err
	})
}
