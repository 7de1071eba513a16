package cli

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"tally/client"
	"tally/ledger"
)

func (a *app) accountsCommand() *cobra.Command {
	const longestPage = 100_000
	var f readFlags
	var query client.AccountsQuery
	var asset string
	var all, totals bool
	command := f.add(&cobra.Command{
		Use:   "accounts",
		Short: "List accounts, or their totals by asset",
		Long: `List accounts in the order of their opening, as they stood at one verified index. None is missing.
With the reader role that is all accounts, and otherwise your own. --totals gives a trial balance.`,
		Example: `  tally accounts --owner alice
  tally accounts --asset EUR --all --json
  tally accounts --totals`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if command.Flags().Changed("asset") {
				query.Asset = &asset
			}
			switch err := ledger.Check(ledger.Open{Owner: query.Owner, Asset: asset}); {
			case err != nil:
				return withExit(exitUsage, err)
			case command.Flags().Changed("owner") && query.Owner == "":
				return usageError("--owner is empty; leave it out to list all that you may read")
			case query.Limit < 1 || query.Limit > longestPage:
				return usageError("--limit must be from 1 to %d; --all has none", longestPage)
			}
			show := a.printAccounts
			if all {
				query.Limit, show = 0, a.streamAccounts
			} else if totals {
				query.Limit, show = 0, a.printTotals
			}
			return a.withReaderFor(&f, func(r *client.Reader) error { return f.advise(show(command.Context(), r, query, f.freshness())) })
		},
	})
	flags := command.Flags()
	flags.StringVar(&query.Owner, "owner", "", "only the accounts of this `name`")
	flags.StringVar(&asset, "asset", "", "only the accounts that hold this `code`; '' is the unnamed asset")
	flags.IntVar(&query.Limit, "limit", 100, "the most accounts on the page")
	flags.Uint64Var(&query.Start, "start", 0, "the `place` to start at, as the page before gives it")
	flags.BoolVar(&all, "all", false, "list every account, each on a line, also as JSON")
	flags.BoolVar(&totals, "totals", false, "add up the balances of each asset")
	command.MarkFlagsMutuallyExclusive("all", "totals", "limit")
	command.MarkFlagsMutuallyExclusive("totals", "start")
	return command
}

type listedAccount struct {
	accountView
	VerifiedIndex uint64 `json:"verified_index,string,omitempty"`
}

// accountView is a ledger.Account as JSON.
type accountView struct {
	Number  uint64 `json:"account,string"`
	Owner   string `json:"owner"`
	Issuing bool   `json:"issuing"`
	Balance int64  `json:"balance,string"`
	Last    uint64 `json:"last,string"`
	Asset   string `json:"asset"`
	Held    int64  `json:"held,string"`
	Credit  int64  `json:"credit,string"`
	Frozen  bool   `json:"frozen"`
	Closed  bool   `json:"closed"`
}

func viewListed(a ledger.Account, index uint64) listedAccount {
	return listedAccount{accountView(a), index}
}

func writeAccounts(w io.Writer, accounts []ledger.Account, header bool) {
	t := newTable(w)
	if header {
		t.row("ACCOUNT", "OWNER", "ASSET", "BALANCE", "HELD", "CREDIT", "ISSUING", "STATUS")
	}
	for _, account := range accounts {
		t.row(account.Number, account.Owner, assetCell(account.Asset), account.Balance, account.Held, account.Credit, account.Issuing, accountStatus(account))
	}
	t.flush()
}

func assetCell(asset string) string { return cmp.Or(asset, "-") }

func (a *app) printAccounts(ctx context.Context, r *client.Reader, query client.AccountsQuery, fresh client.Freshness) error {
	var page client.AccountsPage
	for part, err := range r.Accounts(ctx, query, fresh) {
		if err != nil {
			return err
		}
		page.Accounts, page.Next, page.Verified = append(page.Accounts, part.Accounts...), part.Next, part.Verified
	}
	views := make([]listedAccount, len(page.Accounts))
	for i, account := range page.Accounts {
		views[i] = viewListed(account, 0)
	}
	return a.print(map[string]any{"accounts": views, "next": page.Next, "verified": page.Verified}, func(w io.Writer) {
		writeAccounts(w, page.Accounts, true)
		if writeProved(w, page.Verified); page.Next != nil {
			fmt.Fprintf(w, "For the next page, run it with --start %d\n", *page.Next)
		}
	})
}

func (a *app) streamAccounts(ctx context.Context, r *client.Reader, query client.AccountsQuery, fresh client.Freshness) error {
	out := bufio.NewWriter(a.stdout)
	lines := json.NewEncoder(escapingWriter{out}) // several times quicker than jsonEncoder
	var verified client.Verified
	for page, err := range r.Accounts(ctx, query, fresh) {
		if errors.Is(err, client.ErrUnavailable) && verified.Index != 0 {
			return fmt.Errorf("%w\nThe list is not complete; --start %d carries on at a later index", err, query.Start)
		} else if err != nil {
			return err
		}
		if !a.json {
			writeAccounts(out, page.Accounts, verified.Index == 0)
		}
		for i := 0; a.json && i < len(page.Accounts); i++ {
			_ = lines.Encode(viewListed(page.Accounts[i], page.Verified.Index)) // Flush reports a failed write
		}
		if err := out.Flush(); err != nil {
			return err
		}
		verified, query.Start = page.Verified, *cmp.Or(page.Next, &query.Start)
	}
	if !a.json {
		writeProved(out, verified)
	}
	return out.Flush()
}

func (a *app) printTotals(ctx context.Context, r *client.Reader, query client.AccountsQuery, fresh client.Freshness) error {
	balance, err := r.Totals(ctx, query, fresh)
	if err != nil {
		return err
	}
	views := make([]map[string]any, len(balance.Totals))
	for i, t := range balance.Totals {
		views[i] = map[string]any{"asset": t.Asset, "accounts": t.Accounts, "debit": t.Debit.String(), "credit": t.Credit.String(), "net": t.Net().String(), "held": t.Held.String()}
	}
	return a.print(map[string]any{"totals": views, "verified": balance.Verified}, func(w io.Writer) {
		table := newTable(w, "ASSET", "ACCOUNTS", "DEBIT", "CREDIT", "NET", "HELD")
		for _, t := range balance.Totals {
			table.row(assetCell(t.Asset), t.Accounts, t.Debit, t.Credit, t.Net(), t.Held)
		}
		table.flush()
		writeProved(w, balance.Verified)
	})
}
