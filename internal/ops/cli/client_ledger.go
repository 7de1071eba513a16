package cli

import (
	"cmp"
	"context"

	"github.com/spf13/cobra"

	"tally/client"
	"tally/internal/api/ledgerfields"
	"tally/ledger"
	"tally/verify"
)

// arguments reads a command's arguments, and keeps the first fault.
type arguments struct {
	args   []string
	readIn verify.ClusterID // of a hold's index
	typed  typedAmount
	// prepare is as in [writeFlags].
	prepare func() (done string, _ error)
	err     error
}

func (p *arguments) number(place int, what string) uint64 {
	n, err := parseNumber(what, p.args[place])
	p.err = cmp.Or(p.err, err)
	return n
}

// ledgerCommand completes a command that submits what build makes of its arguments.
func (a *app) ledgerCommand(command *cobra.Command, count cobra.PositionalArgs, build func(*arguments) ledger.Command) *cobra.Command {
	f := writeFlags{forLedger: true}
	var reference, date string
	var after uint64
	command.Args = count
	command.RunE = func(command *cobra.Command, args []string) error {
		p := arguments{args: args}
		c := build(&p)
		if p.err != nil {
			return p.err
		}
		if reference != "" {
			referenced := ledger.Referenced{Reference: ledger.Reference{Text: reference}, Command: c, After: after}
			if date != "" {
				if referenced.Reference.Date, p.err = ledgerfields.ParseDate(date); p.err != nil {
					return usageError("--date: %v", p.err)
				}
			}
			c = referenced
		} else if date != "" {
			return usageError("--date is the date of a reference, and needs --reference")
		} else if after != 0 {
			return usageError("--after names the refusal of a reference, and needs --reference")
		}
		if err := ledger.Check(c); err != nil {
			return withExit(exitUsage, err)
		}
		f.prepare = p.prepare
		minorUnits, _ := command.Flags().GetBool(minorUnitsFlag)
		if minorUnits && p.typed.places > 0 {
			return usageError("with --minor-units, %s is a whole number, not %q", p.typed.what, p.typed.text)
		} else if !minorUnits && p.typed.units != 0 {
			f.check = func(ctx context.Context, r *client.Reader) error {
				return a.checkAmount(ctx, r, p.typed, func() (bool, error) { return isSaved(ctx, r, f.id, c) })
			}
		}
		built := client.LedgerCommand(c, "")
		built.ReadIn = p.readIn
		return a.submit(command, f, built)
	}
	command.Flags().StringVar(&reference, "reference", "", "your own `text` for this command, under which it is booked only once")
	command.Flags().StringVar(&date, "date", "", "the reference's `date` or RFC 3339 time: when you first made the command (default none)")
	command.Flags().Uint64Var(&after, "after", 0, "to try a refused reference again: the `index` of the entry that last refused it")
	return f.add(command)
}

func (a *app) openCommand() *cobra.Command {
	var open ledger.Open
	var amount string
	var decimals uint8
	command := &cobra.Command{
		Use:   "open ACCOUNT",
		Short: "Open an account of the ledger",
		Long: `Open an account, which is known by its number. Only its owner may debit it.
Only the cluster's issuer may use --issuing, --decimals, --owner and --count.`,
		Example: `  tally open 1 --issuing --asset EUR --decimals 2
  tally open 100 --asset EUR --owner alice --amount 50.00 --from 1`,
	}
	a.ledgerCommand(addMinorUnitsFlag(command), cobra.ExactArgs(1), func(p *arguments) ledger.Command {
		open.Account = p.number(0, "ACCOUNT")
		if open.Count == 0 {
			p.err = usageError("--count must be 1 to %d", ledger.MaxOpen)
		}
		if amount != "" {
			open.Amount = p.amount(amount, "--amount", "", assetNamed(open.Asset))
		}
		var places *uint8
		if command.Flags().Changed("decimals") {
			places = &decimals
			p.err = cmp.Or(p.err, withExit(exitUsage, ledger.Check(ledger.Define{Decimals: decimals})))
			if !open.Issuing {
				p.err = usageError("--decimals goes with an asset's --issuing account; for an asset that has accounts, use tally asset")
			}
		}
		p.prepare = func() (string, error) { return a.prepareAsset(command.Context(), open, places) }
		return open
	})
	flags := command.Flags()
	flags.StringVar(&open.Asset, "asset", "", "the `code` of what it holds, such as EUR (default the unnamed asset)")
	flags.BoolVar(&open.Issuing, "issuing", false, "let the account go negative, which is how money enters")
	flags.StringVar(&open.Owner, "owner", "", "the `name` that may debit it (default yours)")
	flags.BoolVar(&open.ToBeInvited, "to-be-invited", false, "the owner has no credential or invitation yet; whoever gets that name will own the account")
	flags.Uint8Var(&decimals, "decimals", 0, "give a new asset this `number` of decimal places, for good")
	flags.Uint32Var(&open.Count, "count", 1, "open this many consecutive accounts")
	flags.StringVar(&amount, "amount", "", "move this `amount` into each new account")
	flags.Uint64Var(&open.From, "from", 0, "the `account` that --amount comes from")
	command.MarkFlagsRequiredTogether("amount", "from")
	return command
}

func addPayeeFlag(command *cobra.Command, payee *string) *cobra.Command {
	command.Flags().StringVar(payee, "payee", "", "refuse unless this `name` owns TO")
	return command
}

func (a *app) transferCommand() *cobra.Command {
	var t ledger.Transfer
	command := a.ledgerCommand(&cobra.Command{
		Use:   "transfer FROM TO AMOUNT",
		Short: "Move an amount between two accounts",
		Long:  "Move an amount between two accounts. Write it with all of its asset's decimal places, if that has any.",
		Example: `  tally transfer 100 101 2.50 --asset EUR --memo "invoice 17"
  tally transfer 100 101 2.50 --reference INV-17 --date 2027-01-05 --payee bob
  tally transfer 100 101 250 --minor-units --id "$(tally id)" --receipt invoice-17.json`,
	}, cobra.ExactArgs(3), func(p *arguments) ledger.Command {
		t.From, t.To = p.number(0, "FROM"), p.number(1, "TO")
		t.Amount = p.amount(p.args[2], "AMOUNT", t.Asset, assetOfAccount(t.From))
		return t
	})
	return addAmountFlags(addPayeeFlag(command, &t.Payee), &t.Asset)
}
