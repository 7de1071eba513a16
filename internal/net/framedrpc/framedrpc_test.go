package framedrpc

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/types/known/wrapperspb"
)

// echo answers with its request, after as many seconds as that has dots, and refuses "no".
func echo() *connect.Server {
	rpc := connect.NewServer()
	rpc.Register(connect.Method{Spec: echoSpec, Handler: func(ctx context.Context, _ connect.Spec, stream connect.ServerStream) error {
		var text wrapperspb.StringValue
		if err := stream.Receive(&text); err != nil {
			return err
		}
		if text.GetValue() == "no" {
			return connect.NewError(connect.CodePermissionDenied, "not you")
		}
		if IsQuick(ctx) && strings.Contains(text.GetValue(), ".") {
			return ErrWouldWait
		}
		select {
		case <-time.After(time.Duration(strings.Count(text.GetValue(), ".")) * time.Second):
		case <-ctx.Done():
		}
		return stream.Send(&text)
	}})
	return rpc
}

// saysNo picks the calls that are quick.
func saysNo(_ string, request []byte) bool { return strings.Contains(string(request), "no") }

var echoSpec = connect.Spec{Procedure: "/test/Echo", StreamType: connect.StreamTypeUnary}

func connectTo(t *testing.T, serve func(net.Conn)) func(string) error {
	t.Helper()
	transport := NewTransport(func(context.Context) (net.Conn, error) {
		near, far := net.Pipe()
		go serve(far)
		return near, nil
	})
	t.Cleanup(transport.Close)
	return func(text string) error {
		var got wrapperspb.StringValue
		err := connect.NewClient(transport).CallUnary(t.Context(), echoSpec, wrapperspb.String(text), &got)
		if err == nil && got.GetValue() != text {
			err = fmt.Errorf("%q came back as %q", text, got.GetValue())
		}
		return err
	}
}

func TestCallsShareAConnectionUpToTheBound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		call := connectTo(t, func(conn net.Conn) { Serve(t.Context(), conn, echo(), saysNo) })
		if err := call("no"); connect.CodeOf(err) != connect.CodePermissionDenied || !strings.Contains(err.Error(), "not you") {
			t.Errorf("a refusal: %v", err)
		}
		if err := call(strings.Repeat("x", maxRequest)); connect.CodeOf(err) != connect.CodeInvalidArgument {
			t.Errorf("an oversized request: %v", err)
		}
		var calls sync.WaitGroup
		for i := range maxCalls {
			calls.Go(func() { // the slowest outlast maxIdle, so pings must keep both ends patient
				if err := call(fmt.Sprint(i, strings.Repeat(".", 10+i%200))); err != nil {
					t.Error(err)
				}
			})
		}
		synctest.Wait()
		if err := call("one more"); connect.CodeOf(err) != connect.CodeResourceExhausted {
			t.Errorf("a call past the bound: %v", err)
		}
		if err := call("now"); err != nil {
			t.Errorf("a quick call past the bound: %v", err)
		}
		calls.Wait()
	})
}

func TestAQuickCallThatMustWaitIsAnsweredAndHoldsUpNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		call := connectTo(t, func(conn net.Conn) { Serve(t.Context(), conn, echo(), saysNo) })
		began, waited := time.Now(), make(chan error)
		go func() { waited <- call("not yet..") }()
		synctest.Wait()
		if err := call("now"); err != nil || time.Since(began) > 0 {
			t.Errorf("the call behind it, after %v: %v", time.Since(began), err)
		}
		if err := <-waited; err != nil {
			t.Error(err)
		}
	})
}

func TestACancelledCallGivesUpItsPlace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		transport := NewTransport(func(context.Context) (net.Conn, error) {
			near, far := net.Pipe()
			go Serve(t.Context(), far, echo(), saysNo)
			return near, nil
		})
		defer transport.Close()
		call := func(patience time.Duration, text string) error {
			ctx, cancel := context.WithTimeout(t.Context(), patience)
			defer cancel()
			return connect.NewClient(transport).CallUnary(ctx, echoSpec, wrapperspb.String(text), new(wrapperspb.StringValue))
		}
		began := time.Now()
		var patient sync.WaitGroup
		patient.Go(func() {
			if err := call(time.Minute, "....."); err != nil || time.Since(began) < 5*time.Second {
				t.Errorf("the call that nobody cancelled, after %v: %v", time.Since(began), err)
			}
		})
		for range maxCalls {
			_ = call(time.Millisecond, ".....")
		}
		synctest.Wait()
		if err := call(time.Minute, "one more"); err != nil {
			t.Error(err)
		}
		patient.Wait()
	})
}

func TestASilentConnectionIsNoticed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		start := time.Now()
		err := connectTo(t, func(conn net.Conn) { _, _ = io.Copy(io.Discard, conn) })("hello")
		if !errors.Is(err, errSilent) || time.Since(start) > 5*time.Second {
			t.Errorf("after %v: %v", time.Since(start), err)
		}
	})
}

func TestACallSurvivesItsConnectionClosing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		call := connectTo(t, func(conn net.Conn) {
			defer time.AfterFunc(2500*time.Millisecond, func() { _ = conn.Close() }).Stop()
			Serve(t.Context(), conn, echo(), saysNo)
		})
		if err := errors.Join(call(".."), call("..")); err != nil {
			t.Error(err)
		}
	})
}

func FuzzServe(f *testing.F) {
	f.Add([]byte("\x00\x00\x00\x19" + "\x00\x00\x00\x00\x00\x00\x00\x01" + "\x00\x00\x00\x0a/test/Echo" + "\x0a\x01a"))
	f.Fuzz(func(t *testing.T, input []byte) {
		near, far := net.Pipe()
		go func() { _, _ = io.Copy(io.Discard, near) }()
		go func() {
			_, _ = near.Write(input)
			_ = near.Close()
		}()
		Serve(t.Context(), far, echo(), saysNo)
		if _, err := far.Write([]byte{0}); err == nil {
			t.Error("the connection is still open")
		}
	})
}

// slowLine takes a second for each kilobyte that it writes.
type slowLine struct{ net.Conn }

func (l slowLine) Write(p []byte) (int, error) {
	for part := range slices.Chunk(p, 100) {
		time.Sleep(100 * time.Millisecond)
		if _, err := l.Conn.Write(part); err != nil {
			return 0, err
		}
	}
	return len(p), nil
}

func TestALongAnswerOnASlowLineIsNoSilence(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		call := connectTo(t, func(conn net.Conn) { Serve(t.Context(), slowLine{conn}, echo(), saysNo) })
		if err := call(strings.Repeat("x", 20_000)); err != nil {
			t.Error(err)
		}
		time.Sleep(time.Second / 2) // so that no write is left asleep
	})
}

func TestAnAnswerOverTheLimitFailsOnlyItsOwnCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		rpc := connect.NewServer()
		rpc.Register(connect.Method{Spec: echoSpec, Handler: func(_ context.Context, _ connect.Spec, stream connect.ServerStream) error {
			return errors.Join(stream.Receive(new(wrapperspb.StringValue)), stream.Send(wrapperspb.Bytes(make([]byte, maxResponse))))
		}})
		call := connectTo(t, func(conn net.Conn) { Serve(t.Context(), conn, rpc, saysNo) })
		if err := call("all"); connect.CodeOf(err) != connect.CodeInvalidArgument {
			t.Errorf("got %v", err)
		}
	})
}
