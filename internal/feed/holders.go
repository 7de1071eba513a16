package feed

import (
	"context"
	"fmt"
	"math"
	"slices"
)

// VotersHoldFrom asks the other seated voters where their logs start, and returns the lowest index. It fails unless all answer.
func (n *Node) VotersHoldFrom(ctx context.Context) (uint64, error) {
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	seeds, voters := n.knownSources()
	sources := n.openAll(ctx, n.distinct(slices.Concat(voters, seeds)), func(offer) bool { return false })
	lowest := uint64(math.MaxUint64)
	for _, seat := range n.cfg.Log.Head().Seats() {
		if seat.Identity == n.cfg.Name {
			continue
		}
		i := slices.IndexFunc(sources, func(s *source) bool { return s.Voter && s.Peer.Name == seat.Identity })
		if i < 0 {
			return 0, fmt.Errorf("seat %s does not answer", seat.Name)
		}
		lowest = min(lowest, sources[i].Oldest)
	}
	return lowest, nil
}
