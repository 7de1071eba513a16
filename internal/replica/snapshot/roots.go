package snapshot

import (
	"context"
	"net"

	"tally/internal/base/wire"
	"tally/internal/storage/roots"
)

// FetchRoots asks for a run of subtrees, as a [roots.Source] does, and closes conn. The answer is only the peer's claim.
func FetchRoots(ctx context.Context, conn net.Conn, first roots.Subtree, count int) ([]roots.Node, error) {
	var question wire.Writer
	question.U8(uint8(first.Height))
	question.U64(first.N)
	question.U32(uint32(count))
	l, done, err := ask(ctx, conn, msgAskRoots, question)
	defer done()
	if err != nil {
		return nil, err
	}
	body, err := l.receive(msgRoots, roots.MaxRun*roots.NodeSize, frameTimeout)
	if err != nil {
		return nil, err
	}
	r, run := wire.NewReader(body), make([]roots.Node, count)
	for i := range run {
		run[i] = roots.ReadNode(r)
	}
	return run, r.Done()
}

func (s *Server) sendRoots(l *link, question []byte) error {
	r := wire.NewReader(question)
	first, count := roots.Subtree{Height: int(r.U8()), N: r.U64()}, int(r.U32())
	if count < 1 || count > roots.MaxRun || !first.Valid() || !first.After(count-1).Valid() {
		r.Fail("%d subtrees of height %d from number %d are out of range", count, first.Height, first.N)
	}
	if err := r.Done(); err != nil {
		return l.refuse(err)
	}
	run, err := s.source.Roots(first, count)
	if err != nil {
		return l.refuse(err)
	}
	var body wire.Writer
	for _, n := range run {
		body = n.Append(body)
	}
	return s.sendPaced(l, msgRoots, body)
}
