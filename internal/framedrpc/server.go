package framedrpc

import (
	"context"
	"errors"
	"net"
	"sync"
	"time"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	"tally/internal/frame"
	"tally/internal/wire"
)

const (
	maxRequest = 64 << 10
	maxCalls   = 1024    // in progress on one connection; more are refused
	maxUnsent  = 4 << 20 // past this, a caller that does not read is not read from
	maxIdle    = time.Minute
)

// Serve answers calls to the unary methods of rpc, until the connection fails.
// The handlers' contexts derive from ctx.
func Serve(ctx context.Context, conn net.Conn, rpc *connect.Server) {
	unary := map[string]bool{}
	for spec := range rpc.Specs() {
		unary[spec.Procedure] = spec.StreamType == connect.StreamTypeUnary
	}
	ctx, cancel := context.WithCancel(ctx)
	var handlers sync.WaitGroup
	defer func() {
		cancel()
		_ = conn.Close()
		handlers.Wait()
	}()
	out, slots := newOutbox(conn), make(chan struct{}, maxCalls)
	for renewed := (time.Time{}); ; out.awaitRoom(maxUnsent) {
		if time.Since(renewed) > maxIdle/2 {
			renewed = time.Now()
			_ = conn.SetDeadline(renewed.Add(maxIdle)) // if it fails, so does the read
		}
		raw, err := frame.Read(conn, nil, maxRequest)
		r := wire.NewReader(raw)
		tag, procedure, call := r.U64(), r.Text(), &serverCall{request: r.Rest()}
		switch {
		case err != nil || r.Err() != nil:
			return
		case procedure == "":
			respond(out, tag, nil, nil)
		case !unary[procedure]:
			respond(out, tag, nil, connect.Errorf(connect.CodeUnimplemented, "this node has no call %.100q", procedure))
		case len(slots) == maxCalls:
			respond(out, tag, nil, connect.Errorf(connect.CodeResourceExhausted, "%d calls are in progress on this connection", maxCalls))
		default:
			slots <- struct{}{}
			handlers.Go(func() {
				err := rpc.Call(ctx, procedure, nil, call)
				<-slots
				respond(out, tag, call.response, err)
			})
		}
	}
}

func respond(out *outbox, tag uint64, body []byte, err error) {
	var code connect.Code
	if err != nil {
		code, body = connect.CodeOf(err), nil
		if coded, ok := errors.AsType[*connect.Error](err); ok {
			body = []byte(coded.Message())
		}
	}
	out.send(tag, func(w *wire.Writer) {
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
