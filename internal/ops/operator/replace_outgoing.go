package operator

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"tally/internal/api/gen/tallyv1"
	"tally/internal/base/wait"
	"tally/internal/retention"
)

// releaseOutgoing asks the voter that has lost its seat whether its disk may go. It gives the reason to keep that, or "".
// It fails if there is a sign that the disk has a last copy.
func (o *Operator) releaseOutgoing(ctx context.Context, r Replacement, v swapView, dead bool) (keep string, _ error) {
	name, address := v.outgoing()
	unasked := ErrUnreachable
	if !dead {
		var status *tallyv1.NodeStatus
		if status, unasked = o.Status(ctx, address); unasked == nil && status.GetName() != name {
			unasked = fmt.Errorf("%s answers at its address", status.GetName())
		}
	}
	var done Released
	if unasked == nil {
		done, unasked = o.release(ctx, Release{name, r.Patience, r.Progress}, o.holderAt(name, address), v.cluster.seats())
	}
	if unasked == nil {
		for _, kept := range done.Keep {
			if keep = kept.Error(); kept.LastCopy && !kept.stays {
				return "", kept
			}
		}
		return keep, nil
	}
	if o.holdAll(ctx, r, v) {
		return "", nil
	}
	return "it could not be asked what it holds: " + unasked.Error(), within(ctx, r.Patience, func(ctx context.Context) error {
		v, err := o.lookAt(ctx, r)
		if err != nil {
			return err
		}
		return o.checkArchive(ctx, v)
	})
}

// outgoing names the voter that held the seat before the newcomer, with its last listed address.
func (v swapView) outgoing() (name, address string) {
	name = v.result().Outgoing
	for _, membership := range v.cluster.Memberships {
		for _, seat := range membership.GetSeats() {
			if seat.GetIdentity() == name {
				address = seat.GetAddress()
			}
		}
	}
	return name, address
}

// holdAll reports whether the voters' logs are enough to let go of a disk that may hold any entry.
func (o *Operator) holdAll(ctx context.Context, r Replacement, v swapView) bool {
	whole := slices.DeleteFunc(slices.Clone(v.cluster.Voters), func(n Node) bool { return n.Status.GetStorage().GetFirstIndex() > 0 })
	if len(whole) < retention.EnoughVoters { // Then none need read its log.
		return false
	}
	// The outgoing voter is taken to have had a disk, unless the whole cluster runs in memory.
	lasting := slices.ContainsFunc(v.cluster.Voters, func(n Node) bool { return !n.Status.GetVoter().GetHoldings().GetInMemory() })
	e := retention.Evidence{Purpose: retention.Requested, Unique: len(o.genesis.Lost()) > 0}
	if first, _ := o.AwaitHolders(ctx, v.cluster.seats(), "", retention.Wanted{Open: true, Lasting: lasting}, r.Patience); first == 0 && o.holdAllRuns(ctx, Release{Patience: r.Patience}, seatsWithout(v.cluster.seats(), "")) { // A failure only keeps the disk.
		e.Voters = retention.EnoughVoters
	}
	return retention.Decide(e) == retention.Delete
}

// checkArchive fails if the voters miss the archive, or objects in it. That it passes lets no disk go.
// An archive that hangs raises an alarm only after a minute, so a voter must also find something there now.
func (o *Operator) checkArchive(ctx context.Context, v swapView) (err error) {
	var start uint64
	for _, voter := range v.cluster.Voters {
		start = max(start, voter.Status.GetStorage().GetFirstIndex())
		for _, alarm := range voter.Status.GetAlarms() {
			if alarm.GetCode() == "archive_incomplete" {
				err = fmt.Errorf("%s raises %s: %s", voter.Name, alarm.GetCode(), alarm.GetAction())
			}
		}
	}
	if err == nil && start > 0 {
		err = o.findInArchive(ctx, v.cluster.Voters, start-1, start)
	}
	if kept, ok := errors.AsType[Kept](err); err == nil || ok && kept.givenUp {
		return nil
	}
	wait.Sleep(ctx, lastCopyPause)
	return fmt.Errorf("it may have the last copy of entries before index %d, since the voters do not find them in the archive: %w", start, err)
}
