// Package upgrade puts a new build's versions in force, with all that has to come before and after the switch.
//
// Every check comes before the first change. Each step finds out from the cluster whether it is still to do, so an
// upgrade may be interrupted and begun again at any point.
package upgrade

import (
	"context"
	"errors"
	"fmt"
	"time"

	"tally/client"
	"tally/internal/node/config"
	"tally/internal/ops/operator"
	"tally/internal/ops/site"
	"tally/verify"
)

// Connect reads a user's connection settings afresh.
type Connect func() (config.Party, client.Config, error)

// Request is what the operator brings.
type Request struct {
	Cluster *operator.Operator
	// Admin is the operator, and Issuer the user who logs forgotten references.
	Admin, Issuer Connect
	// Timeout bounds each step but the reading of the log.
	Timeout               time.Duration
	LeaveLearners, DryRun bool
	// Notaries are for the seats that have none.
	Notaries site.Notaries
	// Dir is the operator's folder. Keep and Drop decide on the keys of which it has no record.
	Dir        string
	Keep, Drop []string
	// Waived are entries that the upgrade may do without, if no node can serve them.
	Waived []verify.Range
	// KeepForgetting lets a ledger whose bound dated is 0 give up the references that it has forgotten.
	KeepForgetting bool
	// Progress is told how many entries have been read, and of how many.
	Progress func(read, all uint64)
}

// Result is what an upgrade has found and done.
type Result struct {
	operator.Upgrade
	Conversion
	Index     *uint64         `json:"index,omitempty"`
	FirstList *site.FirstList `json:"first_list,omitempty"`
	// Verdict says the outcome in a few sentences.
	Verdict string `json:"-"`
}

// RefusalError means that a check has failed, and nothing was changed. The result lists what stands in the way.
type RefusalError struct{ error }

func (e RefusalError) Unwrap() error { return e.error }

const unchanged = "Nothing was changed."

// run is one attempt at an upgrade.
type run struct {
	Request
	Result

	folder *site.Site // open while there is a first list
	reader *client.Reader
}

// Finish checks that the cluster can be upgraded, and unless this is a dry run, upgrades it.
func Finish(ctx context.Context, request Request) (Result, error) {
	r := &run{Request: request}
	defer r.closeFolder()
	defer r.closeReader()
	err := r.check(ctx)
	switch {
	case errors.Is(err, operator.ErrLaggards), errors.Is(err, site.ErrDoubtful), errors.Is(err, errUnconverted):
		r.Verdict, err = unchanged, RefusalError{err}
	case err == nil:
		err = r.carryOut(ctx)
	}
	return r.Result, err
}

func (r *run) step(ctx context.Context, do func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, r.Timeout)
	defer cancel()
	return do(ctx)
}

// check changes nothing.
func (r *run) check(ctx context.Context) error {
	err := r.step(ctx, r.checkNodes)
	if err == nil {
		err = r.checkLedger(ctx)
	}
	if err == nil && r.Unconverted() { // Reading the log may have taken hours.
		err = r.step(ctx, r.checkNodes)
	}
	return err
}

// checkNodes asks the nodes whether they can follow, and drafts the first list of keys.
func (r *run) checkNodes(ctx context.Context) (err error) {
	r.closeFolder()
	r.FirstList = nil
	if r.Upgrade, err = r.Cluster.PlanUpgrade(ctx); err != nil {
		return err
	}
	if !r.Finished() && r.Blocked(r.LeaveLearners) {
		return fmt.Errorf("%w; upgrade or start those listed, or leave learners behind with --leave-learners", operator.ErrLaggards)
	}
	if err := r.Cluster.CheckNotaries(ctx, r.Upgrade, r.Notaries); err != nil {
		return err
	}
	return r.draftFirstList(ctx)
}

func (r *run) carryOut(ctx context.Context) error {
	switch {
	case r.Finished() && r.FirstList == nil && !r.Unconverted():
		r.Verdict = "No voter has a newer build, so there is nothing to finish."
	case !r.DryRun:
		if err := r.step(ctx, r.switchVersions); err != nil {
			return err
		}
		if err := r.convertLedger(ctx); err != nil {
			return err
		}
	case len(r.Laggards) > 0:
		r.Verdict = "Those listed would be left behind. " + unchanged
	default:
		r.Verdict = fmt.Sprintf("All three voters and %d learners can follow. %s", r.Learners, unchanged)
	}
	if len(r.Notaries) > 0 && !r.DryRun {
		if err := r.step(ctx, r.installNotaries); err != nil {
			return fmt.Errorf("%w\nThe upgrade is finished, but not every voter has its notary yet. It is safe to run this command again", err)
		}
		r.Verdict += " Each voter has its notary."
	}
	return nil
}

func (r *run) installNotaries(ctx context.Context) error {
	return r.Cluster.InstallNotaries(ctx, r.Notaries)
}

// switchVersions logs the new versions and the first list of keys, as far as an earlier run has not.
func (r *run) switchVersions(ctx context.Context) error {
	if r.TakesNotariesFirst() {
		if err := r.installNotaries(ctx); err != nil {
			return fmt.Errorf("%w\nNot every voter has its notary yet, so the upgrade is not finished. It is safe to run this command again", err)
		}
	}
	r.Verdict = fmt.Sprintf("The cluster runs %v.", r.Newest)
	if !r.Finished() {
		index, err := r.Cluster.FinishUpgrade(ctx, r.Upgrade)
		if err != nil {
			return fmt.Errorf("%w\nThe upgrade may still take effect. It is safe to run this command again", err)
		}
		r.Index, r.Verdict = &index, fmt.Sprintf("The cluster runs %v from index %d on.", r.Newest, index)
	}
	if r.FirstList != nil {
		if err := r.folder.PublishFirstList(ctx, r.Cluster, *r.FirstList); err != nil {
			return fmt.Errorf("%w\nThe new rules are in force, but the keys are not listed yet. Run this command again", err)
		}
		r.Verdict += fmt.Sprintf(" The log lists %d keys.", len(r.FirstList.Keys))
	}
	return nil
}
