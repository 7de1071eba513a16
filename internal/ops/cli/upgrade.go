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
	var leaveLearners, dryRun bool
	var notaries []string
	var keys keyFlags
	command := &cobra.Command{
		Use:   "finish",
		Short: "Put the new build's rules and state machine in force, for good",
		Long: `Until this command, a new build behaves as the old one did, and any node can go back. Afterwards none can, and a
node that still runs the old build stops following the log.

It first asks all three voters, their notaries and every learner for their builds. The exit code is 4 if one could not follow.

A cluster that has no notaries needs --notary for each seat, unless all its voters are on loopback addresses. Start the notaries first.

An upgrade to rules 5 also logs the first list of valid keys, which the root key in --dir signs. Read it with --dry-run.
The exit code is 4 while a key that the folder has no record of is given to neither --keep nor --drop.`,
		Example: `  tally upgrade finish
  tally upgrade finish --notary a=fra-2.example:7400 --notary b=par-2.example:7400 --notary c=mil-2.example:7400
  tally upgrade finish --dry-run`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if len(notaries) > 0 && !command.Flags().Changed("timeout") {
				a.timeout = time.Minute // each voter in turn takes a new key
			}
			return a.withOperator(command.Context(), func(ctx context.Context, o *operator.Operator) error {
				folder, err := a.folder()
				if err != nil {
					return err
				}
				o.Enrol(site.LearnersBeside(string(folder))...)
				keys.dir = cmp.Or(keys.dir, site.Beside(string(folder)))
				return a.finishUpgrade(ctx, o, notaries, keys, leaveLearners, dryRun)
			})
		},
	}
	command.Flags().BoolVar(&leaveLearners, "leave-learners", false, "go on although learners are old or silent; an old one stops until it is upgraded")
	command.Flags().BoolVar(&dryRun, "dry-run", false, "make every check, and change nothing")
	command.Flags().StringSliceVar(&notaries, "notary", nil, "a running notary for a seat that has none, as `SEAT=HOST:PORT`")
	keys.bind(command)
	return command
}

func (a *app) withOperator(ctx context.Context, use func(context.Context, *operator.Operator) error) error {
	o, err := a.operator()
	if err != nil {
		return err
	}
	defer o.Close()
	ctx, cancel := a.deadline(ctx)
	defer cancel()
	err = use(ctx, o)
	if errors.Is(err, operator.ErrLaggards) || errors.Is(err, site.ErrDoubtful) {
		return withExit(exitRefused, err)
	}
	return orUnavailable(err, exitFailed)
}

// upgradeResult is what tally upgrade finish reports.
type upgradeResult struct {
	operator.Upgrade
	Index     *uint64    `json:"index,omitempty"`
	FirstList *firstList `json:"first_list,omitempty"`
}

func (a *app) finishUpgrade(ctx context.Context, o *operator.Operator, given []string, keys keyFlags, leaveLearners, dryRun bool) error {
	const unchanged = "Nothing was changed."
	plan, err := o.PlanUpgrade(ctx)
	if err != nil {
		return err
	}
	result := upgradeResult{Upgrade: plan}
	if !plan.Finished() && plan.Blocked(leaveLearners) {
		return errors.Join(fmt.Errorf("%w; upgrade or start those listed, or leave learners behind with --leave-learners", operator.ErrLaggards), a.printUpgrade(result, unchanged, dryRun))
	}
	notaries, err := parseNotaries(given)
	if err == nil {
		err = adviseNotaries(o.CheckNotaries(ctx, plan, notaries))
	}
	if err != nil {
		return err
	}
	if result.FirstList, err = a.draftFirstList(ctx, o, plan, keys); result.FirstList != nil {
		defer result.FirstList.folder.Close()
	}
	verdict := fmt.Sprintf("All three voters and %d learners can follow. %s", plan.Learners, unchanged)
	switch {
	case errors.Is(err, site.ErrDoubtful):
		return errors.Join(err, a.printUpgrade(result, unchanged, dryRun))
	case err != nil:
		return err
	case plan.Finished() && result.FirstList == nil:
		verdict = "No voter has a newer build, so there is nothing to finish."
	case !dryRun:
		if plan.TakesNotariesFirst() {
			if err := o.InstallNotaries(ctx, notaries); err != nil {
				return fmt.Errorf("%w\nNot every voter has its notary yet, so the upgrade is not finished. It is safe to run this command again", err)
			}
		}
		if verdict, err = result.carryOut(ctx, o); err != nil {
			return err
		}
	case len(plan.Laggards) > 0:
		verdict = "Those listed would be left behind. " + unchanged
	}
	if len(notaries) > 0 && !dryRun {
		if err := o.InstallNotaries(ctx, notaries); err != nil {
			return fmt.Errorf("%w\nThe upgrade is finished, but not every voter has its notary yet. It is safe to run this command again", err)
		}
		verdict += " Each voter has its notary."
	}
	return a.printUpgrade(result, verdict, dryRun)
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
		fmt.Fprintln(w, verdict)
	})
}

func (a *app) boundsCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "bounds [NAME=NUMBER ...]",
		Short: "Show or change the limits on what the state machine holds",
		Long:  "The limits are in the log, so every node changes at the same entry. A lower limit removes no account, hold or file.",
		Example: `  tally bounds
  tally bounds references=33554432`,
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
