package framedrpc

import (
	"bufio"
	"context"
	"errors"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	"tally/internal/base/budget"
	"tally/internal/base/wire"
	"tally/internal/net/frame"
)

const (
	maxRequest     = 64 << 10
	responseHeader = 12
	maxCalls       = 1024    // in progress on one connection; more are refused
	callBytes      = 8 << 10 // for a call's goroutine, and an answer of up to smallAnswer
	smallAnswer    = 2 << 10
	maxUnsent      = 32 << 10 // of small answers; past this, a caller that does not read is not read from
	callsPerYield  = 8
	maxIdle        = time.Minute
)

// Quick reports whether a call can most likely be answered in a moment. Such calls run one after another
// on the goroutine that reads them, and those that arrived together are answered in one write.
type Quick func(procedure string, request []byte) bool

// ErrWouldWait is what a handler returns, in place of waiting, if its call [IsQuick]. The call then starts again as any other.
var ErrWouldWait = connect.NewError(connect.CodeUnavailable, "the call would have to wait")

type quickKey struct{}

// IsQuick reports whether ctx is that of a call that Quick has accepted.
func IsQuick(ctx context.Context) bool { return ctx.Value(quickKey{}) != nil }

// server is the answering end of one connection.
type server struct {
	ctx, quickCtx context.Context
	rpc           *connect.Server
	quick         Quick
	unary         map[string]bool
	out           *outbox
	handlers      sync.WaitGroup
	calls         atomic.Int32 // in progress
	cancels       sync.Map     // of those, by tag
}

// Serve answers calls to the unary methods of rpc, until the connection fails.
// The handlers' contexts derive from ctx. Calls and unsent answers are charged to its [budget.Tab], if it has one.
func Serve(ctx context.Context, conn net.Conn, rpc *connect.Server, quick Quick) {
	ctx, cancel := context.WithCancel(ctx)
	s := &server{ctx: ctx, rpc: rpc, quick: quick, unary: map[string]bool{}, out: newOutbox(conn)}
	s.quickCtx, s.out.tab = context.WithValue(ctx, quickKey{}, true), budget.TabFrom(ctx)
	for spec := range rpc.Specs() {
		s.unary[spec.Procedure] = spec.StreamType == connect.StreamTypeUnary
	}
	defer func() {
		cancel()
		_ = conn.Close()
		s.handlers.Wait()
	}()
	in := bufio.NewReader(conn)
	for renewed := (time.Time{}); ; {
		if !frame.Buffered(in) {
			s.out.flush()
			s.out.awaitRoom(maxUnsent)
		}
		if time.Since(renewed) > maxIdle/2 {
			renewed = time.Now()
			_ = conn.SetDeadline(renewed.Add(maxIdle)) // if it fails, so does the read
		}
		raw, err := frame.Read(in, nil, maxRequest)
		r := wire.NewReader(raw)
		tag, procedure, request := r.U64(), r.Text(), r.Rest()
		if err != nil || r.Err() != nil {
			return
		}
		s.start(tag, procedure, request)
	}
}

// start answers a call, or has another goroutine answer it. The caller flushes.
func (s *server) start(tag uint64, procedure string, request []byte) {
	call := &serverCall{request: request}
	switch {
	case procedure == "":
		if cancel, running := s.cancels.Load(tag); running {
			cancel.(context.CancelFunc)()
		}
		s.respond(tag, nil, nil)
	case !s.unary[procedure]:
		s.respond(tag, nil, connect.Errorf(connect.CodeUnimplemented, "this node has no call %.100q", procedure))
	case s.quick(procedure, request) && s.answerAtOnce(tag, procedure, call):
	case s.calls.Load() == maxCalls:
		s.respond(tag, nil, connect.Errorf(connect.CodeResourceExhausted, "%d calls are in progress on this connection", maxCalls))
	default:
		cost := int64(callBytes + 2*len(request))
		if err := s.out.tab.Charge(cost); err != nil {
			s.respond(tag, nil, connect.NewError(connect.CodeResourceExhausted, err.Error()))
			return
		}
		// The calls so far run first, and may have the connection braked. Or a thousand goroutines would be ahead of all others.
		if s.calls.Add(1)%callsPerYield == 0 {
			runtime.Gosched()
		}
		ctx, cancel := context.WithCancel(s.ctx)
		s.cancels.Store(tag, cancel)
		s.handlers.Go(func() {
			defer s.out.tab.Release(cost)
			err := s.rpc.Call(ctx, procedure, nil, call)
			s.cancels.Delete(tag)
			cancel()
			s.calls.Add(-1)
			s.respond(tag, call.response, err)
			call.response = nil // the flush may wait for the caller
			s.out.flush()
			s.out.awaitRoom(maxUnsent) // until then the call pays for a small answer
		})
	}
}

func (s *server) answerAtOnce(tag uint64, procedure string, call *serverCall) (answered bool) {
	err := s.rpc.Call(s.quickCtx, procedure, nil, call)
	if errors.Is(err, ErrWouldWait) {
		return false
	}
	s.respond(tag, call.response, err)
	return true
}

func (s *server) respond(tag uint64, body []byte, err error) {
	var code connect.Code
	paid := 0
	if size := responseHeader + len(body); err == nil && size > maxResponse { // The caller would close the connection, with all its calls.
		err = connect.Errorf(connect.CodeInvalidArgument, "an answer of %d bytes is over the limit of %d", len(body), maxResponse-responseHeader)
	}
	if err == nil && len(body) > smallAnswer {
		if refusal := s.out.tab.Charge(outboxCopies * int64(len(body))); refusal != nil {
			err = connect.NewError(connect.CodeResourceExhausted, refusal.Error())
		} else {
			paid = len(body)
		}
	}
	if err != nil {
		code, body = connect.CodeOf(err), nil
		if coded, ok := errors.AsType[*connect.Error](err); ok {
			body = []byte(coded.Message())
		}
	}
	s.out.add(tag, paid, func(w *wire.Writer) {
		w.U32(uint32(code))
		w.Raw(body)
	})
}

// serverCall is the handler's view of one call.
type serverCall struct{ request, response []byte }

func (c *serverCall) Receive(message any) error {
	if err := proto.Unmarshal(c.request, message.(proto.Message)); err != nil {
		return connect.NewError(connect.CodeInvalidArgument, err.Error())
	}
	return nil
}

func (c *serverCall) SendHeaders() error { return nil }

func (c *serverCall) Send(message any) (err error) {
	c.response, err = proto.Marshal(message.(proto.Message))
	return err
}
