package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"

	"tally/client"
	"tally/internal/api/ledgerfields"
	"tally/ledger"
	"tally/verify"
)

func (a *app) netCommand() *cobra.Command {
	var f readFlags
	var query client.NetQuery
	var since, until pointFlag
	var settleIn, output string
	var accounts []uint
	var overwrite bool
	command := &cobra.Command{
		Use:   "net",
		Short: "Work out each member's net position over a cycle (reader)",
		Long: `Add up what the members paid each other in an asset, at or after --since and before --until.
With --settle-in it also gives the legs that pay those positions in another asset, and clear them in this one.
--output saves the proof, which tally verify checks offline and tally settle books. It shows all that a reader sees, but for memos.`,
		Example: `  tally net --asset EURC --since 2027-01-05 --until 2027-01-06
  tally net --asset EURC --settle-in EUR --output cycle-1.proof`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if query.Since, query.Until = since.point, until.point; command.Flags().Changed("settle-in") {
				query.SettleIn = &settleIn
			}
			for _, number := range accounts {
				query.Accounts = append(query.Accounts, uint64(number))
			}
			return a.withReaderFor(&f, func(r *client.Reader) (err error) {
				var cycle client.NetCycle
				net := func(proof io.Writer) (err error) {
					query.Proof = proof
					cycle, err = r.Net(command.Context(), query)
					return err
				}
				if output == "" {
					err = net(nil)
				} else {
					err = export(output, overwrite, net)
				}
				if errors.Is(err, ledger.ErrSeveralAccounts) {
					return fmt.Errorf("%w, with --account", err)
				} else if err != nil {
					return err
				}
				return a.printCycle(cycle)
			})
		},
	}
	f.addNode(command)
	flags := command.Flags()
	flags.StringVar(&query.Asset, "asset", "", "the `code` of the asset in which members pay each other (default the unnamed asset)")
	flags.Var(&since, "since", "start at this index, date or time (default where the asset's last settled cycle ended)")
	flags.Var(&until, "until", "stop before this index, date or time (default now)")
	flags.StringVar(&settleIn, "settle-in", "", "the `code` of the asset in which the positions are paid")
	flags.UintSliceVar(&accounts, "account", nil, "settle with the account of this `number`, where its owner has several in the asset; may be repeated")
	flags.StringVarP(&output, "output", "o", "", "save the proof in this `file`")
	flags.BoolVar(&overwrite, "overwrite", false, "replace the file if it exists")
	return command
}

type legView struct {
	From   uint64 `json:"from"`
	To     uint64 `json:"to"`
	Amount int64  `json:"amount"`
	Payee  string `json:"payee"`
	Asset  string `json:"asset"`
}

type cycleView struct {
	Asset     string            `json:"asset"`
	Since     uint64            `json:"since"`
	Until     uint64            `json:"until"`
	SinceTime time.Time         `json:"since_time,omitzero"`
	UntilTime time.Time         `json:"until_time,omitzero"`
	Positions []ledger.Position `json:"positions"`
	SettleIn  *string           `json:"settle_in,omitempty"`
	Legs      []legView         `json:"legs,omitempty"`
}

func (a *app) printCycle(c client.NetCycle) error {
	v := cycleView{c.Asset, c.Since, c.Until, c.SinceTime, c.UntilTime, c.Positions, c.SettleIn, nil}
	for _, leg := range c.Legs {
		v.Legs = append(v.Legs, legView(leg))
	}
	return a.print(v, func(w io.Writer) {
		t := newTable(w, "MEMBER", "NET", "PAYMENTS")
		for _, p := range c.Positions {
			t.row(p.Member, fmt.Sprintf("%+d", p.Net), p.Payments)
		}
		if t.flush(); len(c.Legs) > 0 {
			fmt.Fprintln(w)
			t = newTable(w, "LEG", "FROM", "TO", "AMOUNT", "ASSET", "PAYEE")
			for i, leg := range c.Legs {
				t.row(i+1, leg.From, leg.To, leg.Amount, leg.Asset, leg.Payee)
			}
			t.flush()
		}
		fmt.Fprintf(w, "Proved: these are all payments between members in %s, from %s up to %s.\n",
			plain(nameOfAsset(ledger.Asset{Code: c.Asset})), placeInLog(c.Since, c.SinceTime), placeInLog(c.Until, c.UntilTime))
	})
}

// readCycle returns client.ErrNotCycle for a file of any other kind.
func readCycle(genesis verify.Genesis, path string) (client.NetCycle, error) {
	file, err := os.Open(path)
	if err != nil {
		return client.NetCycle{}, err
	}
	defer func() { _ = file.Close() }()
	cycle, err := client.CheckCycle(genesis, file)
	if err != nil && !errors.Is(err, client.ErrNotCycle) {
		err = withExit(exitUnhealthy, fmt.Errorf("%s does not verify: %w", path, err))
	}
	return cycle, err
}

func (a *app) settleCommand() *cobra.Command {
	var reference ledger.Reference
	var date, memo string
	var after uint64
	var skipEarlier bool
	command := &cobra.Command{
		Use:   "settle FILE",
		Short: "Book the legs of a netted cycle, once (issuer)",
		Long: `Check the proof that tally net saved, and book its legs together or not at all. Each account that pays needs a mandate for the issuer.
An asset's cycles start at index 0, and follow each other with no gap and no overlap, so running this again is always safe.`,
		Example: "  tally settle cycle-1.proof --reference CYCLE-1 --date 2027-01-05",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) (err error) {
			if date != "" {
				if reference.Date, err = ledgerfields.ParseDate(date); err != nil {
					return usageError("--date: %v", err)
				}
			}
			return a.withClient(func(c *client.Client) error {
				cycle, err := readCycle(c.Trust().History().Genesis(), args[0])
				if errors.Is(err, client.ErrNotCycle) || err == nil && cycle.SettleIn == nil {
					return usageError("%s is not what tally net writes with --settle-in and --output", args[0])
				} else if err != nil {
					return err
				}
				ctx, cancel := a.deadline(command.Context())
				defer cancel()
				cycle.SkipEarlier = skipEarlier
				booking, err := c.Settle(ctx, cycle, reference, after, memo)
				return a.printSettlement(cycle, booking, err)
			})
		},
	}
	flags := command.Flags()
	flags.StringVar(&reference.Text, "reference", "", "the `text` that members see in their statements")
	flags.StringVar(&date, "date", "", "the reference's `date` or RFC 3339 time")
	flags.StringVar(&memo, "memo", "", "a `text` that every member of the cycle sees")
	flags.Uint64Var(&after, "after", 0, "to try a refused reference again: the `index` of the entry that last refused it")
	flags.BoolVar(&skipEarlier, "skip-earlier", false, "let the asset's first cycle start after index 0: all payments before it were settled in another way")
	_ = command.MarkFlagRequired("reference")
	return command
}

func (a *app) printSettlement(cycle client.NetCycle, booking client.Booking, err error) error {
	result := booking.Outcome
	switch {
	case errors.Is(err, client.ErrSettled):
		return withExit(exitRefused, fmt.Errorf("%w. Nothing was moved; run tally net again with no --since", err))
	case errors.Is(err, client.ErrSkips):
		return withExit(exitRefused, fmt.Errorf("%w. Nothing was sent; run tally net again with no --since. If all earlier payments were settled in another way, add --skip-earlier", err))
	case errors.Is(err, client.ErrUnknown):
		return fmt.Errorf("%w\nRun the same command again, which is always safe", err)
	case err != nil:
		return err
	case !result.Code.Booked():
		where := ""
		if result.Leg != 0 {
			where = ", at the leg to " + ledger.Describe(cycle.Legs[result.Leg-1])
		}
		return withExit(exitRefused, fmt.Errorf("the ledger refused entry %d%s: %v (%s). Nothing was moved; to try this reference again, add --after %d",
			booking.Index, where, result.Code, result.Code.Meaning(), booking.Index))
	}
	index, before := cmp.Or(result.Entry, booking.Index), result.Code == ledger.Duplicate
	return a.print(map[string]any{"index": index, "duplicate": before, "since": cycle.Since, "until": cycle.Until, "settle_in": cycle.SettleIn}, func(w io.Writer) {
		if fmt.Fprintf(w, "Entry %d has settled %s, in %s.\n", index, plain(cycle.String()), plain(nameOfAsset(ledger.Asset{Code: *cycle.SettleIn}))); before {
			fmt.Fprintln(w, "That was before, and nothing was moved now.")
		}
	})
}
