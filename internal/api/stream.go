package api

import (
	"cmp"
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

// session is one stream. Its own goroutine reads commands and the server's writers send outcomes,
// so that neither the voter nor the reading ever waits for the client.
type session struct {
	*Server
	submitter string
	stream    submitStream
	sent      verify.Certificate // the last that flush sent

	mu         sync.Mutex
	flushed    sync.Cond
	flushing   bool // it is with the writers
	ready      []answer
	pong       bool
	epoch      uint64 // the newest that the client has, or has been sent
	unanswered int
	err        error // the stream is broken
}

// answer is the voter's outcome for one command of the stream.
type answer struct {
	sequence uint64
	voter.Outcome
}

// serveStream returns once every command is answered or the stream breaks, and nothing is being sent.
func (s *Server) serveStream(ctx context.Context, submitter string, stream submitStream) error {
	s.streams.Add(1)
	defer s.streams.Add(-1)
	n := &session{Server: s, submitter: submitter, stream: stream}
	n.flushed.L = &n.mu
	defer context.AfterFunc(ctx, func() { n.fail(ctx.Err()) })()
	if err := n.read(); !errors.Is(err, io.EOF) {
		n.fail(err)
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	for n.flushing || n.unanswered > 0 && n.err == nil {
		n.flushed.Wait()
	}
	return n.err
}

func (n *session) fail(err error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.err = cmp.Or(n.err, err)
	n.flushed.Signal()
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
		n.flushed.Wait()
	}
	n.unanswered += len(request.GetCommands())
	n.epoch = max(n.epoch, request.GetEpoch())
	if request.GetPing() {
		n.pong = true
		n.schedule()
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
	defer n.mu.Unlock()
	for i, o := range outcomes {
		n.ready = append(n.ready, answer{first + uint64(i), o})
	}
	n.schedule()
}

// schedule hands the session to the writers if it has something to send. The caller holds mu.
func (n *session) schedule() {
	if !n.flushing && n.err == nil && (n.pong || len(n.ready) > 0) {
		n.flushing = true
		n.writers.add(n)
	}
}

// flush sends one response.
func (n *session) flush() {
	n.mu.Lock()
	count := min(len(n.ready), maxOutcomes)
	answers, pong := n.ready[:count:count], n.pong
	n.ready, n.pong = n.ready[count:], false
	n.mu.Unlock()

	err := n.stream.Send(n.respond(answers, pong))

	n.mu.Lock()
	defer n.mu.Unlock()
	n.flushing, n.unanswered, n.err = false, n.unanswered-count, cmp.Or(n.err, err)
	n.schedule()
	n.flushed.Signal()
}

func (n *session) respond(answers []answer, pong bool) *tallyv1.SubmitStreamResponse {
	view := n.Replica.View()
	response := &tallyv1.SubmitStreamResponse{Pong: pong, Outcomes: make([]*tallyv1.Outcome, len(answers))}
	n.addHandovers(response, view.Trust.History())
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
		if view.Certificate != n.sent {
			n.sent, response.Certificate = view.Certificate, view.Certificate.Append(make([]byte, 0, verify.CertificateSize))
		}
	}
	return response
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
