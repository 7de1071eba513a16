package operator

import (
	"context"
	"slices"
	"sync"

	"tally/internal/config"
	"tally/internal/gen/tallyv1"
)

// A learner names those below it, so these bounds are all that limits what a bad one can make a survey do.
const (
	maxNodes = 20_000
	parallel = 64
)

// answer is what one address said.
type answer struct {
	status *tallyv1.NodeStatus
	err    error
}

// crawl asks the seeds, then every address that next finds in an answer, each once.
func (o *Operator) crawl(ctx context.Context, seeds []string, next func(*tallyv1.NodeStatus) []string) map[string]answer {
	var (
		mu      sync.Mutex
		answers = map[string]answer{}
		tasks   sync.WaitGroup
		slots   = make(chan struct{}, parallel)
		visit   func(addresses []string)
	)
	visit = func(addresses []string) {
		mu.Lock()
		defer mu.Unlock()
		for _, address := range addresses {
			if _, seen := answers[address]; seen || len(answers) >= maxNodes || config.CheckAddress(address) != nil {
				continue
			}
			answers[address] = answer{}
			tasks.Go(func() {
				slots <- struct{}{}
				status, err := o.Status(ctx, address)
				<-slots
				mu.Lock()
				answers[address] = answer{status, err}
				mu.Unlock()
				visit(next(status))
			})
		}
	}
	visit(seeds)
	tasks.Wait()
	return answers
}

func newestMembership(status *tallyv1.NodeStatus) *tallyv1.Membership {
	if memberships := status.GetMemberships(); len(memberships) > 0 {
		return memberships[len(memberships)-1]
	}
	return nil
}

func seatAddresses(status *tallyv1.NodeStatus) []string {
	var addresses []string
	for _, seat := range newestMembership(status).GetSeats() {
		addresses = append(addresses, seat.GetAddress())
	}
	return addresses
}

func followers(status *tallyv1.NodeStatus) []*tallyv1.Follower {
	return slices.Concat(status.GetFeed().GetChildren(), status.GetFeed().GetDescendants())
}

func neighbours(status *tallyv1.NodeStatus) []string {
	addresses := append(seatAddresses(status), status.GetFeed().GetParent())
	for _, follower := range followers(status) {
		addresses = append(addresses, follower.GetAddress())
	}
	return addresses
}
