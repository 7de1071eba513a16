package remote

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"tally/internal/base/wait"
	"tally/internal/base/wire"
	"tally/internal/net/frame"
	"tally/internal/net/transport"
	"tally/internal/notary"
)

const (
	// streamSilence ends a stream whose connection may be dead.
	streamSilence = 2 * time.Second
	// maxTickets bounds those that have had no reply, so that a write finds room in the socket at once. The newest waits beyond that.
	maxTickets = 32
)

// stream implements [notary.Stream].
type stream struct {
	client  *Client
	conn    *transport.Conn
	in      *bufio.Reader
	buffer  []byte
	awaited time.Time // when the deadline was last set
	old     bool
	release func() bool // unties it from the client's life

	mu      wait.Mutex
	renews  bool       // the notary takes the next frame as a sign that its last reply has come
	calls   []sentCall // that have had no reply, oldest first
	tickets int        // likewise
	waiting *notary.Ticket
}

type sentCall struct {
	number uint64
	at     time.Time
}

// Stream takes over the client's connection, so the notary at its other end is the one that has been vetted and has introduced itself.
func (c *Client) Stream(ctx context.Context, record notary.Binding) (notary.Stream, error) {
	s := &stream{client: c, buffer: make([]byte, maxFrame)}
	err := c.exchange(ctx, func(ctx context.Context) error {
		c.met = false // The greeting shows that the connection still works.
		if err := c.meet(ctx, notary.Request{Cluster: c.cluster, Binding: record}); err != nil {
			return err
		}
		s.conn, s.in, s.old, s.renews = c.conn, c.in, c.old, true
		c.conn, c.met, c.ours = nil, false, false
		return nil
	})
	if err != nil {
		return nil, err
	}
	s.release = context.AfterFunc(c.life, func() { _ = s.conn.Close() })
	return s, nil
}

func (s *stream) SendTicket(t notary.Ticket) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.waiting = &t
	s.sendWaiting()
}

func (s *stream) sendWaiting() {
	if s.waiting != nil && s.tickets < maxTickets {
		s.send([]byte{ticketFrame}, s.waiting.Append(nil))
		s.waiting, s.tickets = nil, s.tickets+1
	}
}

func (s *stream) SendCall(call notary.Call) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.calls = append(s.calls, sentCall{call.Number, time.Now()})
	if call.Leased {
		s.send(binary.BigEndian.AppendUint64([]byte{callFrame}, call.Number), call.Append(nil))
	} else { // The notary may be of an earlier release.
		s.send(nil, encode(call.Request, s.old))
	}
}

// send leaves an error to Receive. A frame with a head is one that waits for no earlier reply.
func (s *stream) send(head, body []byte) {
	if s.renews {
		s.client.noteRenewal()
	}
	s.renews = s.renews && head == nil
	_ = send(s.conn, head, body)
}

func (s *stream) Receive() (notary.Reply, error) {
	if now := time.Now(); now.Sub(s.awaited) > streamSilence/8 { // Each deadline resets a timer of the runtime.
		_, s.awaited = s.conn.SetReadDeadline(now.Add(streamSilence)), now // The read fails if the connection is closed.
	}
	raw, err := frame.Read(s.in, s.buffer, maxFrame)
	if errors.Is(err, os.ErrDeadlineExceeded) {
		err = errSilent
	}
	if err != nil {
		return notary.Reply{}, fmt.Errorf("%s at %s: %w", s.conn.Peer.Name, s.client.address, err)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	switch in := wire.NewReader(raw[min(1, len(raw)):]); {
	case len(raw) > 0 && raw[0] == ticketFrame:
		s.tickets--
		s.sendWaiting()
		grant, err := notary.ParseGrant(in.Rest())
		return notary.Reply{Grant: &grant}, err
	case len(raw) > 0 && raw[0] == callFrame:
		return s.answer(in.U64(), in.Rest())
	case len(raw) > 0 && raw[0] == answered && len(s.calls) > 0:
		return s.answer(s.calls[0].number, in.Rest())
	}
	return notary.Reply{}, s.client.refusal(s.conn, raw)
}

func (s *stream) answer(number uint64, raw []byte) (notary.Reply, error) {
	i := slices.IndexFunc(s.calls, func(c sentCall) bool { return c.number == number })
	if i < 0 {
		return notary.Reply{}, fmt.Errorf("%s at %s answers a call that it was not sent", s.conn.Peer.Name, s.client.address)
	}
	s.client.noteAnswer(s.calls[i].at)
	s.calls = slices.Delete(s.calls, i, i+1)
	answer, err := notary.ParseAnswer(raw)
	return notary.Reply{Number: number, Answer: answer}, err
}

func (s *stream) Close() {
	s.release()
	_ = s.conn.Close()
}
