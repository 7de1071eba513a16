package cli

import (
	"cmp"
	"math"
	"strconv"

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
	err    error
}

func (p *arguments) number(place int, what string) uint64 {
	n, err := parseNumber(what, p.args[place])
	p.err = cmp.Or(p.err, err)
	return n
}

func (p *arguments) amount(place int, what string) int64 {
	n, err := strconv.ParseInt(p.args[place], 10, 64)
	if err != nil || n < 0 {
		p.err = cmp.Or(p.err, usageError("%s must be a whole number of the smallest unit, up to %d, not %q", what, int64(math.MaxInt64), p.args[place]))
	}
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
		built := client.LedgerCommand(c, "")
		built.ReadIn = p.readIn
		return a.submit(command, f, built)
	}
	command.Flags().StringVar(&reference, "reference", "", "your own `text` for this command, under which it is booked only once")
	command.Flags().StringVar(&date, "date", "", "the reference's `date` or RFC 3339 time: when you first made the command (default none, and the reference is never forgotten)")
	command.Flags().Uint64Var(&after, "after", 0, "to try a refused reference again: the `index` of the entry that last refused it")
	return f.add(command)
}

func (a *app) openCommand() *cobra.Command {
	var open ledger.Open
	command := a.ledgerCommand(&cobra.Command{
		Use:   "open ACCOUNT",
		Short: "Open an account of the ledger",
		Long: `Open an account, which is known by its number. Only its owner may debit it.
Only the cluster's issuer may use --issuing, --owner and --count.`,
		Example: `  tally open 1 --issuing --asset EUR
  tally open 100 --asset EUR --owner alice --amount 5000 --from 1`,
	}, cobra.ExactArgs(1), func(p *arguments) ledger.Command {
		open.Account = p.number(0, "ACCOUNT")
		if open.Count == 0 {
			p.err = usageError("--count must be 1 to %d", ledger.MaxOpen)
		}
		return open
	})
	flags := command.Flags()
	flags.StringVar(&open.Asset, "asset", "", "the `code` of what it holds, such as EUR (default the unnamed asset)")
	flags.BoolVar(&open.Issuing, "issuing", false, "let the account go negative, which is how money enters")
	flags.StringVar(&open.Owner, "owner", "", "the `name` that may debit it (default yours)")
	flags.Uint32Var(&open.Count, "count", 1, "open this many consecutive accounts")
	flags.Int64Var(&open.Amount, "amount", 0, "move this much into each new account")
	flags.Uint64Var(&open.From, "from", 0, "the `account` that --amount comes from")
	command.MarkFlagsRequiredTogether("amount", "from")
	return command
}

func addPayeeFlag(command *cobra.Command, payee *string) *cobra.Command {
	command.Flags().StringVar(payee, "payee", "", "refuse unless this `name` owns TO")
	return command
}

func (a *app) transferCommand() *cobra.Command {
	var payee string
	return addPayeeFlag(a.ledgerCommand(&cobra.Command{
		Use:   "transfer FROM TO AMOUNT",
		Short: "Move an amount between two accounts",
		Example: `  tally transfer 100 101 250 --memo "invoice 17"
  tally transfer 100 101 250 --reference INV-17 --date 2027-01-05 --payee bob
  tally transfer 100 101 250 --id "$(tally id)" --receipt invoice-17.json`,
	}, cobra.ExactArgs(3), func(p *arguments) ledger.Command {
		return ledger.Transfer{From: p.number(0, "FROM"), To: p.number(1, "TO"), Amount: p.amount(2, "AMOUNT"), Payee: payee}
	}), &payee)
}
