package client

import (
	"context"
	"time"

	"tally/internal/base/wait"
	"tally/internal/net/enrol"
)

// keepEvery is how often a process asks for newly logged revocations and CAs. A change that a handshake meets is learned at once.
const keepEvery = 30 * time.Second

// keepCredentials keeps the credentials current until ctx ends. Readers that share them share the work.
func (r *Reader) keepCredentials(ctx context.Context, keeper *enrol.Keeper) {
	for wait.Sleep(ctx, keepEvery) {
		if keeper.Credentials.ClaimRefresh(keepEvery) {
			keeper.Follow(r.trust.History().Membership())
			_ = keeper.Refresh(ctx) // the next round tries again, long before a certificate ends
		}
	}
}
