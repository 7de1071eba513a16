package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"tally/client"
	"tally/internal/node/config"
	"tally/internal/ops/operator"
	"tally/internal/ops/site"
	"tally/internal/ops/upgrade"
	"tally/verify"
)

func (a *app) upgradeCommand() *cobra.Command {
	return parent("upgrade", "Move the cluster to the rules of a new build", a.upgradeFinishCommand(), a.upgradeCheckCommand())
}

func (a *app) upgradeCheckCommand() *cobra.Command {
	return a.replayCommand(auditFlags{rehearse: true}, &cobra.Command{
		Use:   "check {FOLDER | s3://BUCKET/PREFIX | --node HOST:PORT}",
		Short: "Try this build on a copy of the log, before any node runs it",
		Long: `Replay a log with this build, as tally audit does, and compare every result and state hash. Then rehearse the
upgrade in memory, and check that the new state comes back whole from its snapshot. Nothing is changed.`,
		Example: "  tally upgrade check /backups/monday",
	})
}

func (a *app) upgradeFinishCommand() *cobra.Command {
	var flags finishFlags
	command := &cobra.Command{
		Use:   "finish",
		Short: "Put the new build's rules and state machine in force, for good",
		Long: `Until this command, a new build behaves as the old one did, and any node can go back. Afterwards none can, and a
node that still runs the old build stops following the log.

It first asks all three voters, their notaries and every learner for their builds. The exit code is 4 if one could not follow.

A cluster that has no notaries needs --notary for each seat, unless all its voters are on loopback addresses. Start the notaries first.

An upgrade to rules 5 also logs the first list of valid keys, which the root key in --dir signs. Read it with --dry-run.
The exit code is 4 while a key that the folder has no record of is given to neither --keep nor --drop.

An upgrade to version 6 of the ledger lists the holds that have no reference, and exits with 4 until they have ended.
If the ledger has forgotten references and kept nothing of them, it reads the whole log, and has the issuer log them as
spent straight after the switch. Their owners can book no new reference in between. It exits with 4 while the bound
dated is 0, under which it could keep none of them.

It is safe to interrupt this command, and to run it again.`,
		Example: `  tally upgrade finish
  tally upgrade finish --notary a=fra-2.example:7400 --notary b=par-2.example:7400 --notary c=mil-2.example:7400
  tally upgrade finish --dry-run`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if len(flags.notaries) > 0 && !command.Flags().Changed("timeout") {
				a.timeout = time.Minute // each voter in turn takes a new key
			}
			return a.finishUpgrade(command.Context(), flags)
		},
	}
	command.Flags().BoolVar(&flags.LeaveLearners, "leave-learners", false, "go on although learners are old or silent; an old one stops until it is upgraded")
	command.Flags().BoolVar(&flags.DryRun, "dry-run", false, "make every check, and change nothing")
	command.Flags().StringSliceVar(&flags.notaries, "notary", nil, "a running notary for a seat that has none, as `SEAT=HOST:PORT`")
	command.Flags().StringVar(&flags.Dir, "dir", "", "the folder that tally init made (default: the one around your own folder, or else the current one)")
	command.Flags().StringSliceVar(&flags.Keep, "keep", nil, "the `NAME|SERIAL` of a key to list although the folder has no record of it")
	command.Flags().StringSliceVar(&flags.Drop, "drop", nil, "the `NAME|SERIAL` of a key to leave off the list")
	command.Flags().StringVar(&flags.issuer, "issuer", "", "the connection `settings` of the ledger's issuer, who logs forgotten references (default: your own)")
	command.Flags().StringSliceVar(&flags.waived, "without-entries", nil, "go on although no node can serve the entries `FIRST-LAST`; a reference in them can then be paid again under a later date or none")
	command.Flags().BoolVar(&flags.KeepForgetting, "keep-forgetting", false, "go on although the bound dated is 0; a forgotten reference can then be paid again under a later date or none")
	return command
}

// finishFlags are a request, and the parts of it that are still text.
type finishFlags struct {
	upgrade.Request
	notaries, waived []string
	issuer           string
}

func parseRanges(texts []string) (ranges []verify.Range, _ error) {
	for _, text := range texts {
		var r verify.Range
		if _, err := fmt.Sscanf(text, "%d-%d", &r.First, &r.Last); err != nil || r.String() != text || r.First > r.Last {
			return nil, usageError("--without-entries takes the first and the last index, such as 0-4095, and not %q", text)
		}
		ranges = append(ranges, r)
	}
	return ranges, nil
}

func (a *app) withOperator(ctx context.Context, use func(context.Context, *operator.Operator) error) error {
	o, err := a.operator()
	if err != nil {
		return err
	}
	defer o.Close()
	ctx, cancel := a.deadline(ctx)
	defer cancel()
	return operatorExit(use(ctx, o))
}

// operatorExit gives the error of a call to a cluster the exit code that fits.
func operatorExit(err error) error {
	if isAny(err, operator.ErrLaggards, site.ErrDoubtful) {
		return withExit(exitRefused, err)
	}
	return orUnavailable(err, exitFailed)
}

func (a *app) finishUpgrade(ctx context.Context, flags finishFlags) (err error) {
	request := flags.Request
	if request.Notaries, err = parseNotaries(flags.notaries); err != nil {
		return err
	}
	if request.Waived, err = parseRanges(flags.waived); err != nil {
		return err
	}
	if request.Cluster, err = a.operator(); err != nil {
		return err
	}
	defer request.Cluster.Close()
	folder, err := a.folder()
	if err != nil {
		return err
	}
	request.Cluster.Enrol(site.LearnersBeside(string(folder))...)
	request.Dir = cmp.Or(request.Dir, site.Beside(string(folder)))
	request.Admin, request.Issuer, request.Timeout = a.connect(""), a.connect(flags.issuer), a.timeout
	bar := a.progress("reading forgotten references", -1, false)
	request.Progress = func(read, all uint64) {
		bar.ChangeMax64(int64(all))
		_ = bar.Set64(int64(read))
	}
	result, err := upgrade.Finish(ctx, request)
	_ = bar.Finish() // It only clears a line.
	switch {
	case errors.As(err, new(upgrade.RefusalError)):
		return errors.Join(withExit(exitRefused, err), a.printUpgrade(result, request.DryRun))
	case errors.As(err, new(upgrade.LedgerError)):
		return clientExit(err)
	case err != nil:
		return operatorExit(adviseNotaries(err))
	}
	return a.printUpgrade(result, request.DryRun)
}

// connect reads the settings at a path, or with no path those in force.
func (a *app) connect(path string) upgrade.Connect {
	load := a.connection
	if path != "" {
		load = func() (connection, error) { return a.loadConnection(path) }
	}
	return func() (config.Party, client.Config, error) {
		c, err := load()
		if err != nil {
			return config.Party{}, client.Config{}, err
		}
		settings, err := a.clientConfigOf(c, "")
		return c.Party, settings, err
	}
}

func (a *app) printUpgrade(result upgrade.Result, everyKey bool) error {
	return a.print(result, func(w io.Writer) {
		fmt.Fprintf(w, "In force: %v\nNewest build: %v\n", result.InForce, result.Newest)
		t := newTable(w)
		for _, l := range result.Laggards {
			t.row(l.Name, l.Address, l.Reason)
		}
		t.flush()
		if list := result.FirstList; list != nil {
			if everyKey {
				printKeys(w, "Keys that stay valid:", list.Keys)
			}
			printKeys(w, "Keys that are dropped:", list.Dropped)
			printKeys(w, "Keys in doubt:", list.Doubtful)
		}
		printConversion(w, result.Conversion)
		fmt.Fprintln(w, result.Verdict)
	})
}

func printKeys(w io.Writer, heading string, keys []site.ListedKey) {
	if len(keys) == 0 {
		return
	}
	fmt.Fprintf(w, "\n%s\n", heading)
	t := newTable(w, "NAME", "ROLES", "SERIAL", "KNOWN FROM")
	for _, key := range keys {
		t.row(key.Name, strings.Join(key.Roles, ","), cmp.Or(key.Serial, "-"), key.Source)
	}
	t.flush()
}

func printConversion(w io.Writer, c upgrade.Conversion) {
	if len(c.NamelessHolds) > 0 {
		fmt.Fprintln(w, "\nHolds with no reference:")
		t := newTable(w, "INDEX", "FROM", "TO", "AMOUNT", "EXPIRES")
		for _, h := range c.NamelessHolds {
			t.row(h.Index, h.From, h.To, h.Amount, h.Expires.Format(time.RFC3339))
		}
		t.flush()
	}
	if !c.Unconverted() {
		return
	}
	fmt.Fprintf(w, "Owners that have forgotten references: %s\nTheir dated references in the log: %d\n", strings.Join(c.Forgotten.Owners, ", "), c.Forgotten.Count)
	if len(c.Forgotten.Holes) > 0 {
		fmt.Fprintf(w, "Entries that no node can serve: %s\n", c.Holes())
	}
}

func (a *app) boundsCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "bounds [NAME=NUMBER ...]",
		Short: "Show or change the limits on what the state machine holds",
		Long:  "The limits are in the log, so every node changes at the same entry. A lower limit removes no account, hold or file.",
		Example: `  tally bounds
  tally bounds holds=500000`,
		RunE: func(command *cobra.Command, args []string) error {
			changes := map[string]uint64{}
			for _, arg := range args {
				name, text, _ := strings.Cut(arg, "=")
				number, err := parseNumber(name, text)
				if err != nil {
					return err
				}
				changes[name] = number
			}
			return a.withOperator(command.Context(), func(ctx context.Context, o *operator.Operator) error { return a.bounds(ctx, o, changes) })
		},
	}
}

func (a *app) bounds(ctx context.Context, o *operator.Operator, changes map[string]uint64) error {
	bounds, err := o.Bounds(ctx)
	if err == nil && len(changes) > 0 {
		_, err = o.SetBounds(ctx, changes)
	}
	if err != nil {
		return err
	}
	if dated, set := changes["dated"]; set && dated == 0 {
		fmt.Fprintln(a.stderr, "The ledger now forgets old dated references, and pays one again if it comes under a later date or none. Any other value of dated ends that.")
	}
	maps.Copy(bounds, changes)
	return a.print(bounds, func(w io.Writer) {
		t := newTable(w)
		for _, name := range slices.Sorted(maps.Keys(bounds)) {
			t.row(name, bounds[name])
		}
		t.flush()
	})
}
