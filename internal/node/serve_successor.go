package node

import (
	"context"
	"sync"
	"time"

	"tally/internal/base/wait"
)

// tunnelPause keeps the learners that no voter needs from flooding it with handshakes.
const tunnelPause = 5 * time.Second

// serveSuccessor lets a successor's voters reach this learner until they have certified a slot. It may hold the only copy of their log.
func (n *node) serveSuccessor(ctx context.Context) error {
	needed := func() bool {
		view := n.replica.View()
		return n.Genesis.Base != nil && view.Size > 0 && view.Certificate.Cluster != view.Trust.History().Cluster()
	}
	var voters sync.WaitGroup
	for _, seat := range n.Genesis.Membership.Seats {
		voters.Go(func() {
			for ctx.Err() == nil && needed() {
				if n.transport.OpenTunnel(ctx, seat.Address, n.Settings.Address) != nil {
					wait.Sleep(ctx, tunnelPause)
				}
			}
		})
	}
	voters.Wait()
	return nil
}
