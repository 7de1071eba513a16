package cli

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"tally/client"
	"tally/verify"
)

func (a *app) balanceCommand() *cobra.Command {
	return a.readByNumber(&cobra.Command{
		Use:   "balance ACCOUNT",
		Short: "Show an account's balance",
		Example: `  tally balance 100
  tally balance 100 --max-staleness 1s --json`,
	}, "ACCOUNT", func(account uint64) readFunc {
		return func(ctx context.Context, r *client.Reader, fresh client.Freshness) error {
			b, err := r.Balance(ctx, account, fresh)
			if err != nil {
				return err
			}
			return a.print(map[string]any{
				"account": b.Number, "owner": b.Owner, "issuing": b.Issuing, "balance": b.Balance, "last": b.Last, "verified": b.Verified,
			}, func(w io.Writer) {
				t := newTable(w, "ACCOUNT", "OWNER", "BALANCE", "ISSUING", "LAST ENTRY")
				t.row(b.Number, b.Owner, b.Balance, b.Issuing, b.Last)
				t.flush()
				writeVerified(w, b.Verified)
			})
		}
	})
}

func (a *app) historyCommand() *cobra.Command {
	query := client.HistoryQuery{Memos: true}
	var start uint64
	command := &cobra.Command{
		Use:   "history ACCOUNT",
		Short: "List the entries that touched an account, newest first",
		Example: `  tally history 100
  tally history 100 --limit 500 --json`,
	}
	command.Flags().IntVar(&query.Limit, "limit", 20, "the most entries to list, up to 1000")
	command.Flags().Uint64Var(&start, "start", 0, "the `index` to start at, as the page before gives it")
	return a.readByNumber(command, "ACCOUNT", func(account uint64) readFunc {
		return func(ctx context.Context, r *client.Reader, fresh client.Freshness) error {
			if query.Account = account; command.Flags().Changed("start") {
				query.Start = &start
			}
			page, err := r.History(ctx, query, fresh)
			if err != nil {
				return err
			}
			return a.printHistory(r.Trust().History().Genesis(), page)
		}
	})
}

func (a *app) printHistory(genesis verify.Genesis, page client.History) error {
	type movement struct {
		entryView
		Change int64 `json:"change"`
	}
	movements := make([]movement, len(page.Movements))
	for i, m := range page.Movements {
		movements[i] = movement{viewRecord(genesis, m.Record), m.Step.Change}
	}
	return a.print(map[string]any{
		"account": page.Account.Number, "balance": page.Account.Balance, "entries": movements, "next": page.Next, "verified": page.Verified,
	}, func(w io.Writer) {
		t := newTable(w, "INDEX", "CHANGE", "COMMAND", "SUBMITTER", "MEMO")
		for _, m := range movements {
			t.row(m.Index, fmt.Sprintf("%+d", m.Change), m.Summary, m.Submitter, m.note())
		}
		t.flush()
		writeVerified(w, page.Verified)
		if page.Next != nil {
			fmt.Fprintf(w, "Older entries: tally history %d --start %d\n", page.Account.Number, *page.Next)
		}
	})
}
