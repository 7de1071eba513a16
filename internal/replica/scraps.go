package replica

import (
	"context"
	"net"
	"slices"

	"tally/internal/replica/snapshot"
	"tally/internal/storage/scraps"
)

// Scraps implements snapshot.Source.
func (s *snapshots) Scraps(q scraps.Question) (scraps.Answer, error) {
	return s.r.store.Scraps(s.r.life, q)
}

// ServeScraps is ServeSnapshot for a peer that gets no snapshot from this node.
func (r *Replica) ServeScraps(conn net.Conn) {
	_ = r.snapshots.server.ServeScraps(conn) // The peer asks another node.
}

// AskForScraps has the store ask the other voters, and then the learners at some addresses, for what the archive has lost.
// A node of an earlier release refuses.
func (r *Replica) AskForScraps(learners func() []string) {
	r.store.UsePeers(func() (peers []scraps.Peer) {
		voters := r.otherSeats()
		for i, address := range slices.Concat(voters, learners()) {
			peers = append(peers, scraps.Peer{Address: address, Voter: i < len(voters), Ask: func(ctx context.Context, q scraps.Question) (scraps.Answer, error) {
				conn, err := r.cfg.Dial(ctx, address)
				if err != nil {
					return scraps.Answer{}, err
				}
				return snapshot.FetchScraps(ctx, conn, q)
			}})
		}
		return peers
	})
}
