package snapshot

import (
	"context"
	"errors"
	"net"

	"tally/internal/storage/scraps"
)

// FetchScraps asks as a [scraps.Source] does, and closes conn. The answer is only the peer's claim.
func FetchScraps(ctx context.Context, conn net.Conn, q scraps.Question) (scraps.Answer, error) {
	l, done, err := ask(ctx, conn, msgAskScraps, q.Encode())
	defer done()
	if err != nil {
		return scraps.Answer{}, err
	}
	body, err := l.receive(msgScraps, scraps.MaxAnswerSize, frameTimeout)
	if errors.Is(err, errRefused) {
		return scraps.Answer{}, scraps.ErrRefused
	} else if err != nil {
		return scraps.Answer{}, err
	}
	return scraps.ParseAnswer(q, body)
}

func (s *Server) sendScraps(l *link, question []byte) error {
	q, err := scraps.ParseQuestion(question)
	if err != nil {
		return l.refuse(err)
	}
	answer, err := s.source.Scraps(q)
	if err != nil {
		return l.refuse(err)
	}
	return s.sendPaced(l, msgScraps, answer.Encode(q))
}

// ServeScraps is Serve for a peer that may ask for nothing else.
func (s *Server) ServeScraps(conn net.Conn) error {
	l := newLink(conn)
	question, err := l.receive(msgAskScraps, maxQuestion, frameTimeout)
	if err != nil {
		return err
	}
	return s.sendScraps(l, question)
}
