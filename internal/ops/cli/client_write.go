package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"tally/client"
	"tally/ledger"
	"tally/verify"
)

// writeFlags are common to the commands that submit one command.
type writeFlags struct {
	forLedger                 bool // the command is built from fields, and not given as bytes
	id, memo, attach, receipt string
	// check, unless it is nil, may still stop the command by what it reads.
	check func(context.Context, *client.Reader) error
	// prepare, unless it is nil, comes after every check, since it may log something. done then says what, for a failure to repeat.
	prepare func() (done string, _ error)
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
	if f.attach != "" {
		if c.Attachment, err = a.readPayload(f.attach); err != nil {
			return err
		}
	}
	return a.withClient(func(cl *client.Client) error {
		if f.forLedger {
			c.Data = ledger.NameOwner(c.Data, cl.Name())
		}
		return a.save(command.Context(), cl, c, f)
	})
}

// expiredAtOnce explains the expiry of an id that this process has made. It wraps nothing, since "not found" would exit as a refusal does.
func expiredAtOnce(err error, advice string) error {
	return fmt.Errorf("%s\nThat id was new, so this host's clock is behind the voters', unless the command was held up for longer than the cluster's horizon. "+
		"Check the clock, which shows %s. %s", err.Error(), time.Now().UTC().Format(time.RFC3339), advice)
}

// errOnlyThisTry goes with a refusal. A voter that is out of reach may hold an earlier try, which only a reference ties to this one.
var errOnlyThisTry = errors.New("an earlier try whose outcome was unknown may still be booked if it had no reference, or before tally upgrade finish, so run that one again with its --id")

// howToRetry follows a refusal.
func (v entryView) howToRetry() error {
	command, _ := ledger.ParseCommand(v.Command)
	switch r, referenced := command.(ledger.Referenced); {
	case v.code == ledger.Waiting, v.code == ledger.NotWaiting:
		return nil
	case !referenced, v.code == ledger.ReferenceReused, v.Outcome == "":
		return errOnlyThisTry
	case v.code == ledger.Malformed && r.After != 0:
		return errors.New("until tally upgrade finish has been run, leave --after out")
	}
	return fmt.Errorf("to try this reference again, send it under a new id with --after %d\n%w", v.Index, errOnlyThisTry)
}

// exitUnreported means that the command is saved and was not refused, but its output or receipt could not be written.
const exitUnreported = 8

func (a *app) save(ctx context.Context, cl *client.Client, c client.Command, f writeFlags) (err error) {
	earlier, repeats := receiptOfReference(cl.Trust().History().Genesis(), c.Entry(cl.Name()), f.receipt)
	if err := checkReceiptPath(f.receipt, func(e client.SavedEntry) bool { return repeats || e.ID == c.ID }); err != nil {
		return fmt.Errorf("nothing was sent: %w", err)
	}
	// A hang-up or a closed pipe must not end the process between sending and reporting. The timeout still does.
	a.outlive(syscall.SIGHUP, syscall.SIGPIPE)
	if f.id == "" {
		a.announce(c.ID.String())
	}
	sending, cancel := a.deadline(ctx)
	defer cancel()
	if f.check != nil {
		if err := f.check(sending, cl.Reader); err != nil {
			return err
		}
	}
	if f.prepare != nil {
		done, failure := f.prepare()
		if failure != nil {
			return failure
		}
		defer func() {
			if err != nil && done != "" {
				err = errors.Join(err, errors.New(done))
			}
		}()
		sending, cancel = a.deadline(ctx)
		defer cancel()
	}
	c.Confirm = true
	receipt, err := cl.Submit(sending, c)
	switch {
	case errors.Is(err, client.ErrUnknown):
		return fmt.Errorf("%w\nRun the same command with --id %v, which is always safe, or: tally lookup %v", err, c.ID, c.ID)
	case errors.Is(err, client.ErrExpired) && f.id == "":
		return expiredAtOnce(err, "Nothing is saved, so then send the command again")
	case errors.Is(err, client.ErrExpired):
		// Not wrapped, since "not found" would exit as a refusal does.
		return fmt.Errorf("%v; nothing is saved, so send the command under a new id", err) //nolint:errorlint
	case err != nil:
		return err
	}
	ctx = context.WithoutCancel(ctx)
	asking, done := a.deadline(ctx)
	defer done()
	now := fateOf(asking, cl.Reader, client.Record{Entry: c.Entry(cl.Name()), Receipt: receipt}, f.id == "", client.Freshness{Barrier: f.id != ""})
	var keeping error
	if repeats && !supersedes(now.record, earlier) && codeOf(now.record) != ledger.OK {
		_, keeping = a.saveProvedReceipt(ctx, cl.Reader, earlier, f.receipt)
		f.receipt = ""
	}
	_, err = a.showRecord(ctx, cl.Reader, now.record, nil, f.receipt)
	err = errors.Join(keeping, err)
	code := exitUnreported
	if exit, coded := errors.AsType[exitError](err); coded && exit.code == exitUnproved {
		code = exitUnproved
	}
	if err != nil {
		// Not wrapped, since a cause such as a node that is unavailable would make it look safe to send again.
		err = fmt.Errorf("command %v is saved as entry %d, so do not send it under a new id; but: %v", c.ID, receipt.Index, err) //nolint:errorlint
	}
	if now.unpaid != nil {
		return errors.Join(now.unpaid, now.retry, err)
	}
	return withExit(code, err)
}
