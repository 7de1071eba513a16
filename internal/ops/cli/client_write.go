package cli

import (
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"strconv"

	"github.com/spf13/cobra"

	"tally/client"
	"tally/ledger"
	"tally/verify"
)

// writeFlags are common to the commands that submit one command.
type writeFlags struct {
	id, memo, attach, receipt string
}

func (f *writeFlags) add(command *cobra.Command) *cobra.Command {
	flags := command.Flags()
	flags.StringVar(&f.id, "id", "", "the command's `UUID`, from tally id; with the same id, a second run books nothing (default a new one)")
	flags.StringVar(&f.memo, "memo", "", "`text` to attach")
	flags.StringVar(&f.attach, "attach", "", "`file` to attach")
	addReceiptFlag(command, &f.receipt)
	command.MarkFlagsMutuallyExclusive("memo", "attach")
	return command
}

func (a *app) openCommand() *cobra.Command {
	var f writeFlags
	var open ledger.Open
	command := f.add(&cobra.Command{
		Use:   "open ACCOUNT",
		Short: "Open an account of the ledger",
		Long: `Open an account, which is known by its number. Only its owner may debit it.
Only the cluster's issuer may use --issuing, --owner and --count.`,
		Example: `  tally open 1 --issuing
  tally open 100 --owner alice --amount 5000 --from 1`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) (err error) {
			if open.Account, err = parseNumber("ACCOUNT", args[0]); err != nil {
				return err
			}
			if open.Count < 1 || open.Count > ledger.MaxOpen || open.Amount < 0 || len(open.Owner) > ledger.MaxOwner {
				return usageError("--count must be 1 to %d, --amount positive, and --owner at most %d bytes", ledger.MaxOpen, ledger.MaxOwner)
			}
			return a.submit(command, f, client.Command{Data: open.Encode()})
		},
	})
	flags := command.Flags()
	flags.BoolVar(&open.Issuing, "issuing", false, "let the account go negative, which is how money enters")
	flags.StringVar(&open.Owner, "owner", "", "the `name` that may debit it (default yours)")
	flags.Uint32Var(&open.Count, "count", 1, "open this many consecutive accounts")
	flags.Int64Var(&open.Amount, "amount", 0, "move this much into each new account")
	flags.Uint64Var(&open.From, "from", 0, "the `account` that --amount comes from")
	command.MarkFlagsRequiredTogether("amount", "from")
	return command
}

func (a *app) transferCommand() *cobra.Command {
	var f writeFlags
	return f.add(&cobra.Command{
		Use:   "transfer FROM TO AMOUNT",
		Short: "Move an amount between two accounts",
		Example: `  tally transfer 100 101 250 --memo "invoice 17"
  tally transfer 100 101 250 --id "$(tally id)" --receipt invoice-17.json`,
		Args: cobra.ExactArgs(3),
		RunE: func(command *cobra.Command, args []string) error {
			from, fromErr := parseNumber("FROM", args[0])
			to, toErr := parseNumber("TO", args[1])
			if err := errors.Join(fromErr, toErr); err != nil {
				return err
			}
			amount, err := strconv.ParseInt(args[2], 10, 64)
			if err != nil || amount <= 0 {
				return usageError("AMOUNT must be a whole number of the smallest unit, from 1 to %d, not %q", int64(math.MaxInt64), args[2])
			}
			return a.submit(command, f, client.Command{Data: ledger.Transfer{From: from, To: to, Amount: amount}.Encode()})
		},
	})
}

func (a *app) submitCommand() *cobra.Command {
	var f writeFlags
	var file string
	var apply bool
	command := f.add(&cobra.Command{
		Use:   "submit [TEXT]",
		Short: "Save any text or file in the log",
		Long:  "Save an opaque command, which is only logged. With --apply, the state machine gets it too.",
		Example: `  tally submit "end of day"
  tally submit --file command.bin --apply`,
		Args: cobra.MaximumNArgs(1),
		RunE: func(command *cobra.Command, args []string) (err error) {
			c := client.Command{Opaque: !apply}
			switch {
			case (file != "") == (len(args) == 1):
				return usageError("give either TEXT or --file")
			case file == "":
				c.Data = []byte(args[0])
			default:
				if c.Data, err = a.readPayload(file); err != nil {
					return err
				}
			}
			return a.submit(command, f, c)
		},
	})
	command.Flags().StringVar(&file, "file", "", "take the command from this `file`, or from standard input if it is -")
	command.Flags().BoolVar(&apply, "apply", false, "give the command to the state machine")
	return command
}

func (a *app) idCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "id",
		Short:   "Print a new command id",
		Long:    "Print a new UUIDv7. Store it before you submit, and the command can be sent again or looked up after any crash.",
		Example: `  id=$(tally id); tally transfer 100 101 250 --id "$id"; tally lookup "$id"`,
		Args:    cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			id := client.NewID()
			return a.print(map[string]any{"id": id}, func(w io.Writer) { fmt.Fprintln(w, id) })
		},
	}
}

func (a *app) readPayload(path string) ([]byte, error) {
	in := a.stdin
	if path != "-" {
		file, err := os.Open(path)
		if err != nil {
			return nil, err
		}
		defer func() { _ = file.Close() }()
		in = file
	}
	data, err := io.ReadAll(io.LimitReader(in, verify.MaxPayload+1))
	if len(data) > verify.MaxPayload {
		return nil, fmt.Errorf("%s is over the limit of %d bytes for a command and its attachment", path, verify.MaxPayload)
	}
	return data, err
}

// submit completes a command from the flags, saves it and prints its receipt.
func (a *app) submit(command *cobra.Command, f writeFlags, c client.Command) (err error) {
	c.ID, c.Attachment = client.NewID(), []byte(f.memo)
	if f.id != "" {
		if c.ID, err = parseID(f.id); err != nil {
			return err
		}
	}
	if err := checkReceiptPath(f.receipt, func(e client.SavedEntry) bool { return e.ID == c.ID }); err != nil {
		return fmt.Errorf("nothing was sent: %w", err)
	}
	if f.attach != "" {
		if c.Attachment, err = a.readPayload(f.attach); err != nil {
			return err
		}
	}
	return a.withClient(func(cl *client.Client) error {
		ctx, cancel := a.deadline(command.Context())
		defer cancel()
		receipt, err := cl.Submit(ctx, c)
		if errors.Is(err, client.ErrUnknown) {
			return fmt.Errorf("%w\nRun the same command with --id %v, or: tally lookup %v", err, c.ID, c.ID)
		}
		if err != nil {
			return err
		}
		view, err := a.showRecord(cl.Trust(), client.Record{Entry: c.Entry(cl.Name()), Receipt: receipt}, nil, f.receipt)
		if err == nil && view.refused() {
			return withExit(exitRefused, fmt.Errorf("the ledger refused entry %d: %s (%s)", view.Index, view.Outcome, refusals[view.Outcome]))
		}
		return err
	})
}
