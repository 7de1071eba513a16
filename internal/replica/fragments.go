package replica

import (
	"context"
	"net"
	"slices"

	"tally/internal/replica/snapshot"
	"tally/internal/storage/fragments"
)

// Fragments implements snapshot.Source.
func (s *snapshots) Fragments(q fragments.Question) (fragments.Answer, error) {
	return s.r.store.Fragments(s.r.life, q)
}

// ServeFragments is ServeSnapshot for a peer that gets no snapshot from this node.
func (r *Replica) ServeFragments(conn net.Conn) {
	_ = r.snapshots.server.ServeFragments(conn) // The peer asks another node.
}

// AskForFragments has the store ask the other voters, and then the learners at some addresses, for what the archive has lost.
// A node of an earlier release refuses.
func (r *Replica) AskForFragments(learners func() []string) {
	r.store.UsePeers(func() (peers []fragments.Peer) {
		voters := r.otherSeats()
		for i, address := range slices.Concat(voters, learners()) {
			peers = append(peers, fragments.Peer{Address: address, Voter: i < len(voters), Ask: func(ctx context.Context, q fragments.Question) (fragments.Answer, error) {
				conn, err := r.cfg.Dial(ctx, address)
				if err != nil {
					return fragments.Answer{}, err
				}
				return snapshot.FetchFragments(ctx, conn, q)
			}})
		}
		return peers
	})
}
