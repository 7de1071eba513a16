package operator

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"tally/internal/api/gen/tallyv1"
	"tally/internal/base/wait"
	"tally/internal/notary"
	"tally/internal/notary/lease"
	"tally/verify"
)

// A notary that a permit replaces may run again beside a snapshot of its voter, so two seats must keep theirs (R18). One that is lost
// counts as kept once it is reset under its name. That is the operator's word that the old one is destroyed, and it may only be cut off.
// So its lease must have run out, and the others are warned. This file is the operator's part in all that.

// ErrLeased says that only time is lacking.
var ErrLeased = fmt.Errorf("%w from the old notaries, but they must stay silent", ErrUnreachable)

// standing is what a permit makes of the notary that a seat's listed key is bound to.
type standing int

const (
	sound     standing = iota // it records its voter's part in the permit
	reset                     // one of its name has taken its place
	uncounted                 // it may still vouch for a snapshot, or there is none
)

// standingOf is for a voter that goes on with the notary that it calls now.
func (r *resumption) standingOf(voter Node) standing {
	link := voter.notary()
	switch {
	case link == nil || voter.Seat == r.Without:
		return uncounted
	case link.GetVouches():
		return sound
	case voter.reappointed():
		return uncounted
	case link.LeftSeconds != nil:
		return reset
	case slices.ContainsFunc(r.found.Disks, func(d Disk) bool { return d.Seat == voter.Seat && d.found.GetLost() }):
		return uncounted // Its voter opens a new record, and leaves the old one as it is.
	}
	return sound
}

// reappointed reports that a voter has been given another notary than the log lists. The last release shows that only by the address.
func (n Node) reappointed() bool {
	listed := n.Status.GetNotaries()[n.Name]
	return n.notary().GetReappointed() || listed != "" && listed != n.notary().GetAddress()
}

// notarysName is that of the notary which a voter was given. The last release tells only who has answered.
func (n Node) notarysName() string {
	if link := n.notary(); link.GetAppointedName() != "" || link.GetStranger() {
		return link.GetAppointedName()
	}
	return n.notary().GetName()
}

// replacement is the next step toward the notaries that a resumption names.
type replacement struct {
	seat   string   // takes its notary now
	warned []string // the addresses of the notaries that are kept
}

// planReplacement refuses to give a notary of a new name unless two seats keep theirs. That one goes first,
// since a voter does not remember the name of a notary that it has left, and the command may have to be run again.
func (r *resumption) planReplacement(ctx context.Context, cluster Cluster, lacking map[string]string) (plan replacement, _ error) {
	var renamed []string
	for _, voter := range cluster.Voters {
		address := lacking[voter.Seat]
		if address == "" {
			if r.standingOf(voter) != uncounted {
				plan.warned = append(plan.warned, voter.notary().GetAddress())
			}
			continue
		}
		status, err := r.Status(ctx, address)
		switch {
		case err != nil:
			return plan, err
		case voter.notary() == nil:
		case status.GetName() != voter.notarysName():
			renamed = append(renamed, voter.Seat)
		case !voter.reappointed():
			plan.warned = append(plan.warned, address)
		}
	}
	if len(renamed) > 0 && len(plan.warned) < notary.Kept && r.leased(cluster) {
		return plan, fmt.Errorf("%w: two of the named seats must keep their notaries, since a replaced one could return beside a snapshot of its voter, and fork the log.\n"+
			"Bring the old notary of seat %s back. If it is destroyed for good, install its folder on a fresh host under its old name, run tally notary reset there, "+
			"start it, and give that address to --notary", ErrVetoed, strings.Join(renamed, " or "))
	}
	plan.seat = append(renamed, slices.Min(slices.Collect(maps.Keys(lacking))))[0]
	return plan, nil
}

func (r *resumption) leased(cluster Cluster) bool {
	return max(cluster.rules(), r.genesis.BirthRules()) >= verify.SixthRules
}

// shutOutSilentNotaries comes before any of some seats is given another.
func (r *resumption) shutOutSilentNotaries(ctx context.Context, cluster Cluster, lacking map[string]string, kept []string) error {
	silent := lease.Outlasted.Seconds()
	for _, voter := range cluster.Voters {
		if link := voter.notary(); link != nil && lacking[voter.Seat] != "" {
			silent = min(silent, link.GetSilentSeconds())
		}
	}
	return r.shutOut(ctx, cluster, silent, kept)
}

// shutOutResetNotaries comes before a permit. A voter takes a reset notary at the old address by itself, and the old one may still exist.
func (r *resumption) shutOutResetNotaries(ctx context.Context, cluster Cluster) error {
	silent, kept, resets := lease.Outlasted.Seconds(), []string(nil), 0
	for _, voter := range cluster.Voters {
		switch r.standingOf(voter) {
		case reset:
			silent, resets = min(silent, voter.notary().GetLeftSeconds()), resets+1
		case uncounted:
			continue
		case sound:
		}
		kept = append(kept, voter.notary().GetAddress())
	}
	if resets == 0 || len(kept)-resets >= notary.Kept {
		return nil
	}
	return r.shutOut(ctx, cluster, silent, kept)
}

// shutOut fails, for now, until old notaries that have been silent for some seconds would call the roll, and would then hear of their end.
func (r *resumption) shutOut(ctx context.Context, cluster Cluster, silent float64, kept []string) error {
	if !r.leased(cluster) {
		return nil
	}
	left := lease.Outlasted - time.Duration(silent*float64(time.Second))
	if left > 0 {
		rounded := left.Truncate(time.Second) + time.Second
		if r.Waits != nil {
			r.Waits(rounded)
			r.Waits = nil
		}
		wait.Sleep(ctx, min(left, time.Second))
		return fmt.Errorf("%w for %v more before they can be replaced. Run this again", ErrLeased, rounded)
	}
	ctx, cancel := context.WithTimeout(ctx, answerTimeout(ctx))
	defer cancel()
	for _, address := range kept {
		r.warned = true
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
