package cli

import (
	"context"
	"fmt"

	"tally/internal/credentials/pki"
	"tally/internal/node/config"
	"tally/internal/retention"
	"tally/verify"
)

// checkOtherVoters allows a voter's log to be deleted only while the two other seats could carry the log.
func (a *app) checkOtherVoters(ctx context.Context, node config.Node, membership verify.Membership) error {
	party, err := node.Load()
	if err != nil {
		return fmt.Errorf("the other voters cannot be asked: %w", err)
	}
	own := party.Credentials.Identity()
	if !own.Roles.Has(pki.Voter) {
		return nil
	}
	o := connection{Party: party}.operator()
	defer o.Close()
	o.FollowSeats(ctx, membership, node.Peers, a.timeout, func(ctx context.Context, newest verify.Membership) {
		ctx, cancel := a.deadline(ctx)
		defer cancel()
		err = o.AwaitOthersVoting(ctx, newest, own.Name)
	})
	if err == nil {
		return nil
	}
	return orUnavailable(fmt.Errorf("this voter's log may hold the only copy of saved commands, so nothing was changed: %w\n"+
		"Start this voter as it is, and restore it once both others vote. If its log is beyond use, add --risk-data-loss", err), exitUnhealthy)
}

// heldByVoters is a restore's HeldFrom.
func (a *app) heldByVoters(ctx context.Context, party config.Party, peers []string, membership verify.Membership, want retention.Wanted) (first uint64, err error) {
	o := connection{Party: party}.operator()
	defer o.Close()
	o.FollowSeats(ctx, membership, peers, a.timeout, func(ctx context.Context, newest verify.Membership) {
		first, err = o.AwaitHolders(ctx, newest, party.Credentials.Identity().Name, want, a.timeout)
	})
	if first == retention.NoVoters {
		return 0, orUnavailable(fmt.Errorf("this node's log goes past the backup, and may hold the only copy of those entries, so nothing was changed: %w\n"+
			"Restore it once two voters answer. If its log is beyond use, add --risk-data-loss", err), exitUnhealthy)
	}
	return first, nil
}
