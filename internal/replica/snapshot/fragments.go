package snapshot

import (
	"context"
	"errors"
	"net"

	"tally/internal/storage/fragments"
)

// FetchFragments asks as a [fragments.Source] does, and closes conn. The answer is only the peer's claim.
func FetchFragments(ctx context.Context, conn net.Conn, q fragments.Question) (fragments.Answer, error) {
	l, done, err := ask(ctx, conn, msgAskFragments, q.Encode())
	defer done()
	if err != nil {
		return fragments.Answer{}, err
	}
	body, err := l.receive(msgFragments, fragments.MaxAnswerSize, frameTimeout)
	if errors.Is(err, errRefused) {
		return fragments.Answer{}, fragments.ErrRefused
	} else if err != nil {
		return fragments.Answer{}, err
	}
	return fragments.ParseAnswer(q, body)
}

func (s *Server) sendFragments(l *link, question []byte) error {
	q, err := fragments.ParseQuestion(question)
	if err != nil {
		return l.refuse(err)
	}
	answer, err := s.source.Fragments(q)
	if err != nil {
		return l.refuse(err)
	}
	return s.sendPaced(l, msgFragments, answer.Encode(q))
}

// ServeFragments is Serve for a peer that may ask for nothing else.
func (s *Server) ServeFragments(conn net.Conn) error {
	l := newLink(conn)
	question, err := l.receive(msgAskFragments, maxQuestion, frameTimeout)
	if err != nil {
		return err
	}
	return s.sendFragments(l, question)
}
