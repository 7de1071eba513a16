package operator

import (
	"context"
	"strings"
	"time"

	"tally/internal/net/pki"
)

// AwaitRenewals gives the voters that a revoked one has certified the seconds that they take to renew.
// Until then they cannot be told from impostors. Whatever still fails afterwards is left to the caller's own calls.
func (o *Operator) AwaitRenewals(ctx context.Context) {
	const patience = 15 * time.Second
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	_ = Await(ctx, func() error {
		for _, a := range o.crawl(ctx, o.voters, seatAddresses) {
			// Only the text of a failed handshake comes back from a call.
			if a.err != nil && strings.Contains(a.err.Error(), pki.ErrUnknownHere.Error()) {
				return a.err
			}
		}
		return nil
	})
}
