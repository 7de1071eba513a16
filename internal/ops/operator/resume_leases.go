package operator

import (
	"context"
	"fmt"
	"slices"
	"time"

	"tally/internal/api/gen/tallyv1"
	"tally/internal/base/wait"
	"tally/internal/notary/lease"
	"tally/verify"
)

// A notary that has been away asks both other seats whether it was replaced (R18). This file is the operator's part in that.

// keptNotaries returns the addresses of the named seats' notaries that their voters had before this outage, and keep.
func (r *resumption) keptNotaries(cluster Cluster, lacking map[string]string) (kept []string, _ error) {
	replaces := false
	for _, voter := range cluster.Voters {
		address, listed := voter.notary().GetAddress(), voter.Status.GetNotaries()[voter.Name]
		switch {
		case address == "" || voter.Seat == r.Without:
		case lacking[voter.Seat] != "":
			replaces = true
		case listed == "" || listed == address:
			kept = append(kept, address)
		}
	}
	if replaces && len(kept) == 0 && r.leased(cluster) {
		return nil, fmt.Errorf("%w: one of the named seats must keep its notary, since only that one could tell the others, if they return, that they were replaced.\n"+
			"Bring one back. If all their data is gone for good, start one under its old name at its old address, after tally notary reset", ErrVetoed)
	}
	return kept, nil
}

func (r *resumption) leased(cluster Cluster) bool {
	return max(cluster.rules(), r.genesis.BirthRules()) >= verify.SixthRules
}

// shutOutOldNotaries fails, for now, until the notaries that are to be replaced would call the roll, and would then hear of it.
func (r *resumption) shutOutOldNotaries(ctx context.Context, cluster Cluster, lacking map[string]string, kept []string) error {
	if !r.leased(cluster) {
		return nil
	}
	var left time.Duration
	for _, voter := range cluster.Voters {
		if link := voter.notary(); link != nil && lacking[voter.Seat] != "" {
			left = max(left, lease.Outlasted-time.Duration(link.GetSilentSeconds()*float64(time.Second)))
		}
	}
	if left > 0 {
		rounded := left.Truncate(time.Second) + time.Second
		if r.Waits != nil {
			r.Waits(rounded)
			r.Waits = nil
		}
		wait.Sleep(ctx, min(left, time.Second))
		return fmt.Errorf("%w from the old notaries, but they must stay silent for %v more before they can be replaced. Nothing was changed; run this again", ErrUnreachable, rounded)
	}
	ctx, cancel := context.WithTimeout(ctx, answerTimeout(ctx))
	defer cancel()
	for _, address := range kept {
		if _, err := service(r.http, address).WarnNotary(ctx, &tallyv1.WarnNotaryRequest{Epoch: cluster.Epoch}); err != nil {
			return explain(address, err)
		}
	}
	return nil
}

// excuseNotaries gives the word to the named seats' notaries that wait for a roll call, once the witnesses bear it out. It fails, for now, if there are any.
func (r *resumption) excuseNotaries(ctx context.Context, cluster Cluster) error {
	away := slices.DeleteFunc(slices.Clone(cluster.Voters), func(n Node) bool { return n.Seat == r.Without || !n.notary().GetAway() })
	if len(away) == 0 {
		return nil
	}
	r.found.Needed, r.excusing = true, true
	defer func() { r.excusing = false }()
	if _, err := r.examineAll(ctx, cluster, nil); err != nil {
		return err
	}
	if _, _, err := r.judgeDisks(ctx, cluster); err != nil {
		return err
	}
	if r.DryRun {
		return errRehearsed
	}
	ctx, cancel := context.WithTimeout(ctx, answerTimeout(ctx))
	defer cancel()
	for _, voter := range away {
		address := voter.notary().GetAddress()
		if _, err := service(r.http, address).ExcuseNotary(ctx, &tallyv1.ExcuseNotaryRequest{}); err != nil {
			return explain(address, err)
		}
		if !slices.Contains(r.found.Excused, voter.Seat) {
			r.found.Excused = append(r.found.Excused, voter.Seat)
		}
	}
	return errResuming
}
