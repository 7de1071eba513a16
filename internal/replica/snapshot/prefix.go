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
func FetchPrefix(ctx context.Context, conn net.Conn, old, size uint64, root verify.Hash) (p Prefix, _ error) {
	var sizes wire.Writer
	sizes.U64(old)
	sizes.U64(size)
	l, done, err := ask(ctx, conn, msgAskPrefix, sizes)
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
