package snapshot

import (
	"context"
	"net"

	"tally/internal/base/wire"
	"tally/verify"
)

// maxPrefix holds a root and the longest consistency proof.
const maxPrefix = 130 * len(verify.Hash{})

// Prefix is the root of a log at an old size, and the consistency proof from there to a later one.
type Prefix struct {
	Root  verify.Hash
	Proof []verify.Hash
}

// FetchPrefix asks what the log of a size and root was at an old size, checks the answer, and closes conn.
func FetchPrefix(ctx context.Context, conn net.Conn, old, size uint64, root verify.Hash) (Prefix, error) {
	return fetchPrefix(ctx, conn, msgAskPrefix, root, old, size)
}

// FetchPrefixBeforeLoss is FetchPrefix, but the source answers only if the entries from the old size up to lost are given up. That is its word alone.
func FetchPrefixBeforeLoss(ctx context.Context, conn net.Conn, old, lost, size uint64, root verify.Hash) (Prefix, error) {
	return fetchPrefix(ctx, conn, msgAskBeforeLoss, root, old, size, lost)
}

func fetchPrefix(ctx context.Context, conn net.Conn, kind uint8, root verify.Hash, old, size uint64, more ...uint64) (p Prefix, _ error) {
	var sizes wire.Writer
	for _, n := range append([]uint64{old, size}, more...) {
		sizes.U64(n)
	}
	l, done, err := ask(ctx, conn, kind, sizes)
	defer done()
	if err != nil {
		return p, err
	}
	body, err := l.receive(msgPrefix, maxPrefix, frameTimeout)
	if err != nil {
		return p, err
	}
	r := wire.NewReader(body)
	r.Fill(p.Root[:])
	p.Proof = make([]verify.Hash, r.Len()/len(p.Root))
	for i := range p.Proof {
		r.Fill(p.Proof[i][:])
	}
	if err := r.Done(); err != nil {
		return p, err
	}
	return p, verify.CheckConsistency(old, p.Root, p.Proof, size, root)
}

func (s *Server) sendPrefix(l *link, old, size uint64) error {
	p, err := s.source.Prove(old, size)
	if err != nil {
		return l.refuse(err)
	}
	body := wire.Writer(p.Root[:])
	for _, hash := range p.Proof {
		body.Raw(hash[:])
	}
	return l.send(msgPrefix, body)
}

func (s *Server) sendPrefixBeforeLoss(l *link, old, size, lost uint64) error {
	if err := s.source.CheckGivenUp(old, lost); err != nil {
		return l.refuse(err)
	}
	return s.sendPrefix(l, old, size)
}
