package feed

import (
	"context"
	"slices"

	"tally/internal/credentials/pki"
	"tally/verify"
)

// Vetter knows of memberships that a voter's log has not reached, so that the keys which they retired cannot feed it (R11).
type Vetter interface {
	// Inquire starts asking nodes for those, and returns what waits for their answers.
	Inquire(addresses []string) (await func(context.Context))
	// MayProve is false for a source whose log ends too early for its next blocks to be believed.
	MayProve(address string, peer pki.Identity, size uint64) bool
	// Doubts reports whether Vouches would ask for a proof.
	Doubts(c verify.Certificate, address string, peer pki.Identity) bool
	// Vouches reports whether a source's certificate can be believed.
	Vouches(ctx context.Context, c verify.Certificate, address string, peer pki.Identity) bool
}

// searchVetted is search, less the sources that can prove nothing. They would otherwise stand in the way of a snapshot.
// It inquires at all the known addresses, since the few that one search takes may all be retired.
func (n *Node) searchVetted(ctx context.Context, known, addresses []string, useful func(*source) bool) []*source {
	vetter := n.cfg.Vetter
	if vetter == nil {
		return n.search(ctx, addresses, useful)
	}
	mayProve := func(s *source) bool { return vetter.MayProve(s.address, s.Peer, s.Size) }
	await := vetter.Inquire(known)
	sources := n.search(ctx, addresses, func(s *source) bool { return useful(s) && mayProve(s) })
	await(ctx)
	return slices.DeleteFunc(sources, func(s *source) bool { return !mayProve(s) })
}

// mergedBytes is how much of a source's log to take under one certificate. Each of a past epoch costs a connection for its proof.
func (n *Node) mergedBytes(s *source) int {
	const underOneProof = 8 << 20
	era := n.cfg.Log.Head().Trust.Era()
	next := verify.Certificate{Tail: verify.Tail{Cluster: era.Cluster, Epoch: era.Membership.Epoch}}
	if n.cfg.Vetter != nil && n.cfg.Vetter.Doubts(next, s.address, s.Peer) {
		return underOneProof
	}
	return 0
}

// vetted is an arrival's block, unless retired keys may have made it.
func (n *Node) vetted(a *arrival, s *source) (verify.Block, error) {
	block, err := a.block(false, n.lost())
	if err == nil && n.cfg.Vetter != nil && !n.cfg.Vetter.Vouches(s.ctx, block.Certificate, s.address, s.Peer) {
		if s.ctx.Err() == nil {
			Complain(n.cfg.Logger, s.address, verify.ErrOldEpoch)
		}
		return verify.Block{}, verify.ErrOldEpoch
	}
	return block, err
}
