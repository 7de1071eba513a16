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

	"tally/internal/ops/operator"
	"tally/internal/ops/site"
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
spent straight after the switch. Their owners can book no new reference in between.

It is safe to interrupt this command, and to run it again.`,
		Example: `  tally upgrade finish
  tally upgrade finish --notary a=fra-2.example:7400 --notary b=par-2.example:7400 --notary c=mil-2.example:7400
  tally upgrade finish --dry-run`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if len(flags.notaries) > 0 && !command.Flags().Changed("timeout") {
				a.timeout = time.Minute // each voter in turn takes a new key
			}
			o, err := a.operator()
			if err != nil {
				return err
			}
			defer o.Close()
			folder, err := a.folder()
			if err != nil {
				return err
			}
			o.Enrol(site.LearnersBeside(string(folder))...)
			flags.keys.dir = cmp.Or(flags.keys.dir, site.Beside(string(folder)))
			return a.finishUpgrade(command.Context(), o, flags)
		},
	}
	command.Flags().BoolVar(&flags.leaveLearners, "leave-learners", false, "go on although learners are old or silent; an old one stops until it is upgraded")
	command.Flags().BoolVar(&flags.dryRun, "dry-run", false, "make every check, and change nothing")
	command.Flags().StringSliceVar(&flags.notaries, "notary", nil, "a running notary for a seat that has none, as `SEAT=HOST:PORT`")
	flags.keys.bind(command)
	flags.convert.bind(command)
	return command
}

type finishFlags struct {
	leaveLearners, dryRun bool
	notaries              []string
	keys                  keyFlags
	convert               convertFlags
}

func (a *app) withOperator(ctx context.Context, use func(context.Context, *operator.Operator) error) error {
	o, err := a.operator()
	if err != nil {
		return err
	}
	defer o.Close()
	return a.operatorStep(ctx, func(ctx context.Context) error { return use(ctx, o) })
}

// operatorStep gives a step its own deadline, and its error the exit code that fits.
func (a *app) operatorStep(ctx context.Context, step func(context.Context) error) error {
	ctx, cancel := a.deadline(ctx)
	defer cancel()
	err := step(ctx)
	if errors.Is(err, operator.ErrLaggards) || errors.Is(err, site.ErrDoubtful) {
		return withExit(exitRefused, err)
	}
	return orUnavailable(err, exitFailed)
}

// upgradeResult is what tally upgrade finish reports.
type upgradeResult struct {
	operator.Upgrade
	conversion
	Index     *uint64    `json:"index,omitempty"`
	FirstList *firstList `json:"first_list,omitempty"`

	notaries site.Notaries
}

func (r *upgradeResult) closeFolder() {
	if r.FirstList != nil {
		r.FirstList.folder.Close()
	}
}

func (a *app) finishUpgrade(ctx context.Context, o *operator.Operator, flags finishFlags) error {
	const unchanged = "Nothing was changed."
	var r upgradeResult
	defer r.closeFolder()
	defer r.close()
	check := func(ctx context.Context) error { return a.checkUpgrade(ctx, o, &r, flags) }
	err := a.operatorStep(ctx, check)
	if err == nil {
		err = a.checkLedger(ctx, &r.conversion, r.Upgrade, flags.convert)
	}
	if err == nil && r.unconverted() { // Reading the log may have taken hours.
		err = a.operatorStep(ctx, check)
	}
	verdict := fmt.Sprintf("All three voters and %d learners can follow. %s", r.Learners, unchanged)
	switch {
	case isAny(err, operator.ErrLaggards, site.ErrDoubtful, errUnconverted):
		return errors.Join(withExit(exitRefused, err), a.printUpgrade(r, unchanged, flags.dryRun))
	case err != nil:
		return err
	case r.Finished() && r.FirstList == nil && !r.unconverted():
		verdict = "No voter has a newer build, so there is nothing to finish."
	case !flags.dryRun:
		if verdict, err = a.switchAndConvert(ctx, o, &r, flags.convert); err != nil {
			return err
		}
	case len(r.Laggards) > 0:
		verdict = "Those listed would be left behind. " + unchanged
	}
	if len(r.notaries) > 0 && !flags.dryRun {
		if err := a.operatorStep(ctx, func(ctx context.Context) error { return o.InstallNotaries(ctx, r.notaries) }); err != nil {
			return fmt.Errorf("%w\nThe upgrade is finished, but not every voter has its notary yet. It is safe to run this command again", err)
		}
		verdict += " Each voter has its notary."
	}
	return a.printUpgrade(r, verdict, flags.dryRun)
}

// checkUpgrade asks the nodes whether they can follow, and drafts the first list of keys. It changes nothing.
func (a *app) checkUpgrade(ctx context.Context, o *operator.Operator, r *upgradeResult, flags finishFlags) (err error) {
	r.closeFolder()
	r.FirstList = nil
	if r.Upgrade, err = o.PlanUpgrade(ctx); err != nil {
		return err
	}
	if !r.Finished() && r.Blocked(flags.leaveLearners) {
		return fmt.Errorf("%w; upgrade or start those listed, or leave learners behind with --leave-learners", operator.ErrLaggards)
	}
	if r.notaries, err = parseNotaries(flags.notaries); err == nil {
		err = adviseNotaries(o.CheckNotaries(ctx, r.Upgrade, r.notaries))
	}
	if err == nil {
		r.FirstList, err = a.draftFirstList(ctx, o, r.Upgrade, flags.keys)
	}
	return err
}

func (a *app) switchAndConvert(ctx context.Context, o *operator.Operator, r *upgradeResult, flags convertFlags) (verdict string, _ error) {
	err := a.operatorStep(ctx, func(ctx context.Context) (err error) {
		if r.TakesNotariesFirst() {
			if err := o.InstallNotaries(ctx, r.notaries); err != nil {
				return fmt.Errorf("%w\nNot every voter has its notary yet, so the upgrade is not finished. It is safe to run this command again", err)
			}
		}
		verdict, err = r.carryOut(ctx, o)
		return err
	})
	if err == nil {
		err = a.convertLedger(ctx, &r.conversion, flags)
	}
	if r.unconverted() {
		verdict += " The forgotten references are logged as spent."
	}
	return verdict, err
}

// carryOut logs the new versions and the first list of keys, as far as an earlier run has not.
func (r *upgradeResult) carryOut(ctx context.Context, o *operator.Operator) (verdict string, _ error) {
	verdict = fmt.Sprintf("The cluster runs %v.", r.Newest)
	if !r.Finished() {
		index, err := o.FinishUpgrade(ctx, r.Upgrade)
		if err != nil {
			return "", fmt.Errorf("%w\nThe upgrade may still take effect. It is safe to run this command again", err)
		}
		r.Index, verdict = &index, fmt.Sprintf("The cluster runs %v from index %d on.", r.Newest, index)
	}
	if list := r.FirstList; list != nil {
		if err := list.folder.PublishFirstList(ctx, o, list.FirstList); err != nil {
			return "", fmt.Errorf("%w\nThe new rules are in force, but the keys are not listed yet. Run this command again", err)
		}
		verdict += fmt.Sprintf(" The log lists %d keys.", len(list.Keys))
	}
	return verdict, nil
}

func (a *app) printUpgrade(result upgradeResult, verdict string, everyKey bool) error {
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
		result.print(w)
		fmt.Fprintln(w, verdict)
	})
}

func (a *app) boundsCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "bounds [NAME=NUMBER ...]",
		Short: "Show or change the limits on what the state machine holds",
		Long:  "The limits are in the log, so every node changes at the same entry. A lower limit removes no account, hold or file.",
		Example: `  tally bounds
  tally bounds dated=134217728`,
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
	maps.Copy(bounds, changes)
	return a.print(bounds, func(w io.Writer) {
		t := newTable(w)
		for _, name := range slices.Sorted(maps.Keys(bounds)) {
			t.row(name, bounds[name])
		}
		t.flush()
	})
}
