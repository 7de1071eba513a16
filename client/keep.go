package client

import (
	"context"

	"tally/internal/base/wait"
	"tally/internal/credentials/enrol"
)

// keepCredentials keeps the credentials current until ctx ends. Readers that share them share the work.
// A program may run for only a moment, so stale ones are refreshed at once, and Close waits for that.
func (r *Reader) keepCredentials(ctx context.Context, keeper *enrol.Keeper) {
	keeper.Follow(r.trust.History().Membership())
	if keeper.ClaimStale() {
		r.refreshing.Go(keeper.RefreshBriefly)
	}
	go keeper.KeepTellingOfUse(ctx, keeper.Credentials.Certificate())
	go func() {
		for wait.Sleep(ctx, enrol.RefreshEvery) {
			if keeper.Credentials.ClaimRefresh(enrol.RefreshEvery) {
				keeper.Follow(r.trust.History().Membership())
				_ = keeper.Refresh(ctx) // the next round tries again, long before a certificate ends
			}
		}
	}()
}
