package node

import (
	"context"
	"errors"
	"io"
	"net/http"
	"sync"
	"time"

	"connectrpc.com/connect/v2"

	"tally/internal/api/gen/tallyv1/tallyv1connect"
	"tally/internal/api/health"
	"tally/internal/base/wait"
)

// leaveTime is enough for a few round trips between continents.
const leaveTime = time.Second

// afterLeaving returns a context that ends with asked, but only once the calls in hand are answered,
// and on a voter once the others have taken over its work.
func (n *node) afterLeaving(asked context.Context) (context.Context, context.CancelFunc) {
	ctx, stop := context.WithCancel(context.WithoutCancel(asked))
	context.AfterFunc(asked, func() {
		n.stopping.Store(true)
		if delay := time.Duration(n.Settings.StopDelay); delay > 0 && ctx.Err() == nil {
			n.Logger.Info("told to stop; serving on until a balancer has noticed", "stop_delay", delay.String())
			wait.Sleep(ctx, delay)
		}
		n.streams.end(health.ErrStopping)
		n.transport.Drain(ctx)
		if n.voter != nil {
			defer time.AfterFunc(leaveTime, stop).Stop() // this also frees a voter whose disk hangs
			n.voter.Leave(ctx)
		}
		stop()
	})
	return ctx, stop
}

// streams ends the calls that would never finish by themselves, with an error that sends their callers elsewhere.
type streams struct {
	life context.Context
	end  context.CancelCauseFunc
}

func newStreams() (s streams) {
	s.life, s.end = context.WithCancelCause(context.Background())
	return s
}

func (s streams) intercept(next connect.ServerFunc) connect.ServerFunc {
	return func(ctx context.Context, spec connect.Spec, stream connect.ServerStream) error {
		switch spec.StreamType {
		case connect.StreamTypeUnary:
			return next(ctx, spec, stream)
		case connect.StreamTypeServer:
			ctx, cancel := context.WithCancelCause(ctx)
			defer cancel(nil)
			defer context.AfterFunc(s.life, func() { cancel(health.ErrStopping) })()
			if err := next(ctx, spec, stream); err == nil || s.life.Err() == nil {
				return err
			}
		default:
			requests := &interrupted{ServerStream: stream, streams: s}
			if err := next(ctx, spec, requests); !requests.cutShort {
				return err
			}
		}
		return connect.NewError(connect.CodeUnavailable, health.ErrStopping.Error())
	}
}

// interrupted shows a stop as the end of the requests, so that the commands in hand still get their receipts.
type interrupted struct {
	connect.ServerStream
	streams  streams
	cutShort bool
}

func (i *interrupted) Receive(message any) error {
	err := i.ServerStream.Receive(message)
	if i.cutShort = err != nil && !errors.Is(err, io.EOF) && i.streams.life.Err() != nil; i.cutShort {
		return io.EOF
	}
	return err
}

// interrupt wakes a stream of commands that waits for its next request, which no context does.
func (s streams) interrupt(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == tallyv1connect.LogServiceSubmitStreamProcedure {
			// The writer may not be used once the handler has returned.
			var once sync.Once
			defer once.Do(func() {})
			defer context.AfterFunc(s.life, func() {
				once.Do(func() { _ = http.NewResponseController(w).SetReadDeadline(time.Unix(1, 0)) })
			})()
		}
		next.ServeHTTP(w, r)
	})
}
