package operator

import (
	"context"
	"slices"
	"sync"
	"time"

	"tally/internal/base/wait"
	"tally/verify"
)

// FollowSeats calls ask with the newest membership. If it hears of a later one meanwhile, it cancels that call and makes another.
func (o *Operator) FollowSeats(ctx context.Context, known verify.Membership, peers []string, patience time.Duration, ask func(context.Context, verify.Membership)) {
	const pause = time.Second
	newest := o.newestMembership(ctx, known, peers, patience)
	for {
		asked := newest
		step, cancel := context.WithCancel(ctx)
		var watching sync.WaitGroup
		watching.Go(func() {
			defer cancel()
			for newest.Epoch == asked.Epoch && wait.Sleep(step, pause) {
				newest = o.newestMembership(step, asked, peers, patience)
			}
		})
		ask(step, asked)
		cancel()
		if watching.Wait(); newest.Epoch == asked.Epoch {
			return
		}
	}
}

// newestMembership asks the voters that a stopped node knows, and its peers, who holds the seats by now. Each answer is proved from the genesis.
// It takes the role of a node or a watcher.
func (o *Operator) newestMembership(ctx context.Context, known verify.Membership, peers []string, patience time.Duration) verify.Membership {
	addresses := slices.Clone(peers)
	for _, seat := range known.Seats {
		addresses = append(addresses, seat.Address)
	}
	ctx, cancel := context.WithTimeout(ctx, min(patience, answerTimeout(ctx)))
	defer cancel()
	witnesses := make([]Witness, len(addresses))
	var asking sync.WaitGroup
	for i, address := range addresses {
		witnesses[i].Address = address
		asking.Go(func() { o.askWitness(ctx, &witnesses[i], nil, false) })
	}
	asking.Wait()
	for _, w := range witnesses {
		if w.Err == nil && w.history != nil && w.history.Membership().Epoch > known.Epoch {
			known = w.history.Membership()
		}
	}
	return known
}
