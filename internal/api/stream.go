package api

import (
	"cmp"
	"context"
	"errors"
	"io"
	"sync"
	"sync/atomic"

	"connectrpc.com/connect/v2"

	"tally/internal/api/gen/tallyv1"
	"tally/internal/api/gen/tallyv1/tallyv1connect"
	"tally/internal/voter"
	"tally/verify"
)

const (
	// maxUnanswered stops reading from a client that does not read its outcomes.
	maxUnanswered = 1 << 15
	maxCommands   = 1 << 14 // in one request
	maxOutcomes   = 512     // in one response: under 4 MiB even with the longest results
	keptAnswers   = 64      // the most that an idle stream keeps memory for
)

var (
	errTooManyCommands = connect.Errorf(connect.CodeInvalidArgument, "a request may hold %d commands at most, and as many expected leaves", maxCommands)
	errLeaf            = connect.Errorf(connect.CodeInvalidArgument, "an expected leaf is a hash of %d bytes", len(verify.Hash{}))
)

// responder is the sending half of a stream of commands. It keeps no reference to a response.
type responder interface {
	Send(*tallyv1.SubmitStreamResponse) error
}

// submitStream is the server's end of a stream of commands.
type submitStream interface {
	responder
	Receive() (*tallyv1.SubmitStreamRequest, error)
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

// session is one stream. The sweeper or its own goroutine reads commands and the server's writers
// send outcomes, so that neither the voter nor the reading ever waits for the client.
type session struct {
	*Server
	submitter string
	stream    responder
	sent      verify.Certificate // the last that flush sent
	hold      func(bool)         // stops and resumes the sweeper's reading
	expected  uint64             // the reader's count of expected leaves
	taken     atomic.Int64       // of the voter's room

	mu         sync.Mutex
	flushed    sync.Cond
	flushing   bool // it is with the writers
	ready      []answer
	spare      []answer // the memory of the last answers that were sent
	pong       bool
	epoch      uint64 // the newest that the client has, or has been sent
	next       uint64 // the sequence number of the next command
	unanswered int
	err        error // the stream is broken
}

// answer is the voter's outcome for one command of the stream.
type answer struct {
	sequence uint64
	expected bool
	voter.Outcome
}

// serveStream returns once every command is answered or the stream breaks, and nothing is being sent.
func (s *Server) serveStream(ctx context.Context, submitter string, stream submitStream) error {
	n := s.newSession(submitter, stream)
	defer context.AfterFunc(ctx, func() { n.fail(ctx.Err()) })()
	if err := n.read(stream); !errors.Is(err, io.EOF) {
		n.fail(err)
	}
	return n.finish()
}

func (s *Server) newSession(submitter string, stream responder) *session {
	s.streams.Add(1)
	n := &session{Server: s, submitter: submitter, stream: stream, hold: func(bool) {}}
	n.flushed.L = &n.mu
	return n
}

// finish waits until every command is answered or the stream is broken, and nothing is being sent.
func (n *session) finish() error {
	defer n.streams.Add(-1)
	n.mu.Lock()
	defer n.mu.Unlock()
	for n.flushing || n.unanswered > 0 && n.err == nil {
		n.flushed.Wait()
	}
	err := n.err
	n.err = cmp.Or(err, io.EOF) // an expected leaf may yet turn up
	return err
}

func (n *session) fail(err error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.err = cmp.Or(n.err, err)
	n.flushed.Signal()
}

func (n *session) read(stream submitStream) error {
	gathered := gathering{Server: n.Server}
	for {
		request, err := stream.Receive()
		if err != nil {
			return err
		}
		n.awaitRoom()
		if err := gathered.add(n, request); err != nil {
			return err
		}
		gathered.forward()
	}
}

func (n *session) awaitRoom() {
	n.mu.Lock()
	defer n.mu.Unlock()
	for n.unanswered >= maxUnanswered && n.err == nil {
		n.flushed.Wait()
	}
}

// admitRequest counts a request's commands and notes its ping. It returns the first one's sequence number.
func (n *session) admitRequest(request *tallyv1.SubmitStreamRequest) (uint64, error) {
	count := len(request.GetCommands())
	if max(count, len(request.GetExpect())) > maxCommands {
		return 0, errTooManyCommands
	}
	if err := n.expect(request.GetExpect()); err != nil {
		return 0, err
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	n.addUnanswered(count)
	n.next += uint64(count)
	n.epoch = max(n.epoch, request.GetEpoch())
	if request.GetPing() {
		n.pong = true
		n.schedule()
	}
	return n.next - uint64(count), n.err
}

// addUnanswered holds the stream while too many of its commands are unanswered. The caller holds mu.
func (n *session) addUnanswered(count int) {
	wasFull := n.unanswered >= maxUnanswered
	n.unanswered += count
	if full := n.unanswered >= maxUnanswered; full != wasFull {
		n.hold(full)
	}
}

func (n *session) answer(first uint64, outcomes []voter.Outcome) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for i, o := range outcomes {
		n.ready = append(n.ready, answer{sequence: first + uint64(i), Outcome: o})
	}
	n.schedule()
}

// expect has the voter answer for commands that the client gives to another. Nothing is owed for them.
func (n *session) expect(leaves [][]byte) error {
	for _, leaf := range leaves {
		if len(leaf) != len(verify.Hash{}) {
			return errLeaf
		}
		sequence := n.expected
		if n.expected++; n.Voter == nil {
			continue
		}
		n.Voter.Expect(verify.Hash(leaf), n.submitter, func(o voter.Outcome) {
			n.mu.Lock()
			defer n.mu.Unlock()
			if n.err == nil {
				n.addUnanswered(1)
				n.ready = append(n.ready, answer{sequence, true, o})
				n.schedule()
			}
		})
	}
	return nil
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
	answers, pong := n.takeReady()
	r := replies.Get().(*reply)
	err := n.stream.Send(n.respond(r, answers, pong))
	replies.Put(r)

	n.mu.Lock()
	defer n.mu.Unlock()
	if cap(answers) <= keptAnswers {
		n.spare = answers[:0]
	}
	n.addUnanswered(-len(answers))
	n.flushing, n.err = false, cmp.Or(n.err, err)
	n.schedule()
	n.flushed.Signal()
}

func (n *session) takeReady() (answers []answer, pong bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	pong, n.pong = n.pong, false
	if len(n.ready) > maxOutcomes {
		answers, n.ready = n.ready[:maxOutcomes:maxOutcomes], n.ready[maxOutcomes:]
	} else {
		answers, n.ready, n.spare = n.ready, n.spare, nil
	}
	return answers, pong
}
