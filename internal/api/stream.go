package api

import (
	"context"
	"errors"
	"io"
	"sync"

	"connectrpc.com/connect/v2"

	"tally/internal/gen/tallyv1"
	"tally/internal/gen/tallyv1/tallyv1connect"
	"tally/internal/voter"
	"tally/verify"
)

const (
	// maxUnanswered stops reading from a client that does not read its outcomes.
	maxUnanswered = 1 << 15
	maxCommands   = 1 << 14 // in one request
	maxOutcomes   = 512     // in one response: under 4 MiB even with the longest results
)

// submitStream is the server's end of a stream of commands.
type submitStream interface {
	Receive() (*tallyv1.SubmitStreamRequest, error)
	Send(*tallyv1.SubmitStreamResponse) error
}

// SubmitStream implements LogService.
func (s *Server) SubmitStream(ctx context.Context, stream tallyv1connect.LogServiceSubmitStreamServerStream) error {
	caller, err := admit(ctx, submitters)
	if err != nil {
		return err
	}
	if err := stream.SendHeaders(); err != nil {
		return err
	}
	return s.serveStream(ctx, caller.Name, stream)
}

// session is one stream. One goroutine reads commands and one writes outcomes, so that neither
// the voter nor the reading ever waits for the client.
type session struct {
	*Server
	submitter string
	stream    submitStream

	mu         sync.Mutex
	work, room sync.Cond // wake the writer and the reader
	ready      []answer
	pong       bool
	epoch      uint64 // the newest that the client has, or has been sent
	unanswered int
	ended      bool  // the client has sent its last command
	err        error // the stream is broken
}

// answer is the voter's outcome for one command of the stream.
type answer struct {
	sequence uint64
	voter.Outcome
}

// serveStream returns once every command is answered or the stream breaks. The caller then
// closes the stream, which ends the reader.
func (s *Server) serveStream(ctx context.Context, submitter string, stream submitStream) error {
	s.streams.Add(1)
	defer s.streams.Add(-1)
	n := &session{Server: s, submitter: submitter, stream: stream}
	n.work.L, n.room.L = &n.mu, &n.mu
	defer context.AfterFunc(ctx, func() { n.stop(ctx.Err()) })()
	go func() { n.stop(n.read()) }()
	err := n.write()
	n.stop(err)
	return err
}

func (n *session) stop(err error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.ended = true; n.err == nil && !errors.Is(err, io.EOF) {
		n.err = err
	}
	n.work.Signal()
	n.room.Signal()
}

func (n *session) read() error {
	var entries []verify.Entry
	for sequence := uint64(0); ; {
		request, err := n.stream.Receive()
		if err != nil {
			return err
		}
		if err := n.admitRequest(request); err != nil {
			return err
		}
		entries = entries[:0]
		for _, command := range request.GetCommands() {
			entry, err := toEntry(command, n.submitter)
			if err == nil {
				entries = append(entries, entry)
				continue
			}
			sequence, entries = n.forward(sequence, entries), entries[:0]
			n.answer(sequence, []voter.Outcome{{Err: err}})
			sequence++
		}
		sequence = n.forward(sequence, entries)
	}
}

// admitRequest waits until the stream has room for a request's commands, and notes its ping.
func (n *session) admitRequest(request *tallyv1.SubmitStreamRequest) error {
	if len(request.GetCommands()) > maxCommands {
		return connect.Errorf(connect.CodeInvalidArgument, "a request may hold %d commands at most", maxCommands)
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	for n.unanswered >= maxUnanswered && n.err == nil {
		n.room.Wait()
	}
	n.unanswered += len(request.GetCommands())
	n.epoch = max(n.epoch, request.GetEpoch())
	if request.GetPing() {
		n.pong = true
		n.work.Signal()
	}
	return n.err
}

// forward gives the voter consecutive commands, and returns the sequence number after them.
func (n *session) forward(first uint64, entries []verify.Entry) uint64 {
	if len(entries) == 0 {
		return first
	}
	if err := n.submit(entries, func(outcomes []voter.Outcome) { n.answer(first, outcomes) }); err != nil {
		outcomes := make([]voter.Outcome, len(entries))
		for i := range outcomes {
			outcomes[i].Err = err
		}
		n.answer(first, outcomes)
	}
	return first + uint64(len(entries))
}

func (n *session) answer(first uint64, outcomes []voter.Outcome) {
	n.mu.Lock()
	for i, o := range outcomes {
		n.ready = append(n.ready, answer{first + uint64(i), o})
	}
	n.mu.Unlock()
	n.work.Signal()
}

func (n *session) write() error {
	var sent verify.Certificate
	for {
		answers, response, err := n.take()
		if response == nil {
			return err
		}
		view := n.Replica.View()
		n.addHandovers(response, view.Trust.History())
		response.Outcomes = make([]*tallyv1.Outcome, len(answers))
		for i, a := range answers {
			o := &tallyv1.Outcome{Sequence: a.sequence}
			response.Outcomes[i] = o
			result, proof, err := n.receipt(view, a.Outcome)
			if err != nil {
				o.Refusal, _ = n.refuse(err)
				o.Detail = err.Error()
				continue
			}
			o.Index, o.Result, o.Proof = a.Index, result, joinHashes(proof)
			if view.Certificate != sent {
				sent, response.Certificate = view.Certificate, view.Certificate.Append(make([]byte, 0, verify.CertificateSize))
			}
		}
		if err := n.stream.Send(response); err != nil {
			return err
		}
	}
}

// take waits for something to send. It returns no response once the stream is over.
func (n *session) take() ([]answer, *tallyv1.SubmitStreamResponse, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for n.err != nil || len(n.ready) == 0 && !n.pong {
		if n.err != nil || n.ended && n.unanswered == 0 {
			return nil, nil, n.err
		}
		n.work.Wait()
	}
	count := min(len(n.ready), maxOutcomes)
	answers, response := n.ready[:count:count], &tallyv1.SubmitStreamResponse{Pong: n.pong}
	n.ready, n.pong, n.unanswered = n.ready[count:], false, n.unanswered-count
	n.room.Signal()
	return answers, response, nil
}

func (n *session) addHandovers(response *tallyv1.SubmitStreamResponse, history *verify.History) {
	n.mu.Lock()
	defer n.mu.Unlock()
	response.Handovers = handoversAfter(history, n.epoch)
	if len(response.GetHandovers()) > 0 {
		n.epoch = max(n.epoch, uint64(history.Genesis().Membership.Epoch)) + uint64(len(response.GetHandovers()))
	}
}

func joinHashes(proof []verify.Hash) []byte {
	joined := make([]byte, 0, len(proof)*len(verify.Hash{}))
	for i := range proof {
		joined = append(joined, proof[i][:]...)
	}
	return joined
}
