package gate

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect/v2"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"tally/internal/api/gen/tallyv1/tallyv1connect"
	"tally/internal/base/budget"
)

// onePipe is a listener with one connection.
type onePipe struct {
	conns  chan net.Conn
	closed chan struct{}
}

func (p onePipe) Accept() (net.Conn, error) {
	select {
	case conn := <-p.conns:
		return conn, nil
	case <-p.closed:
		return nil, net.ErrClosed
	}
}

func (p onePipe) Close() error { close(p.closed); return nil }
func (onePipe) Addr() net.Addr { return &net.TCPAddr{} }

// deafCalls starts calls over HTTP/2, with no room for their answers. The result gets a value for each that the server resets.
func deafCalls(t *testing.T, g *Gate, handler http.HandlerFunc, calls int, length string) (resets chan struct{}) {
	near, far := net.Pipe()
	listener := onePipe{make(chan net.Conn, 1), make(chan struct{})}
	listener.conns <- far
	server := &http.Server{Handler: g.Guard(handler), Protocols: new(http.Protocols), ReadHeaderTimeout: time.Second}
	server.Protocols.SetUnencryptedHTTP2(true)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(func() { _, _ = near.Close(), server.Close() })

	frames, resets := http2.NewFramer(near, near), make(chan struct{}, 2*calls)
	go func() {
		for frame, err := frames.ReadFrame(); err == nil; frame, err = frames.ReadFrame() {
			if frame.Header().Type == http2.FrameRSTStream {
				resets <- struct{}{}
			}
		}
	}()
	_, err := io.WriteString(near, http2.ClientPreface)
	err = errors.Join(err, frames.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize}), frames.WriteSettingsAck())
	for i := range uint32(calls) {
		var block bytes.Buffer
		encoder := hpack.NewEncoder(&block)
		encoder.SetMaxDynamicTableSize(0)
		for _, field := range [][2]string{{":method", "POST"}, {":scheme", "https"}, {":authority", "node"}, {":path", "/"}, {"content-length", length}} {
			err = errors.Join(err, encoder.WriteField(hpack.HeaderField{Name: field[0], Value: field[1]}))
		}
		err = errors.Join(err, frames.WriteHeaders(http2.HeadersFrameParam{StreamID: 2*i + 1, BlockFragment: block.Bytes(), EndHeaders: true, EndStream: length == "0"}))
	}
	if err != nil {
		t.Fatal(err)
	}
	synctest.Wait()
	return resets
}

func sayOK(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, "ok") }

func TestACallIsChargedUntilItsAnswerIsTakenOrTimesOut(t *testing.T) {
	for name, length := range map[string]string{"a small answer": "0", "a request that announces too much": fmt.Sprint(MaxRequest + 1)} {
		synctest.Test(t, func(t *testing.T) {
			const calls = 100
			g := New(budget.ForNode(budget.Limits{Descriptors: 1024}), false)
			resets := deafCalls(t, g, sayOK, calls, length)
			if used := g.budget.Bytes.Status().Used; used < calls*callBytes {
				t.Errorf("%s: %d calls are charged %d bytes", name, calls, used)
			}
			time.Sleep(2 * g.patience)
			if used := g.budget.Bytes.Status().Used; used != 0 || len(resets) < calls {
				t.Errorf("%s: %d of %d calls have been ended, and %d bytes are still charged", name, len(resets), calls, used)
			}
		})
	}
}

func TestRefusalsThatNobodyTakesAreFewAndEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const calls, room = 100, 16
		g := New(budget.Node{Bytes: budget.NewPool("bytes", 1), Refusals: budget.NewPool("refusals", room)}, false)
		resets := deafCalls(t, g, sayOK, calls, "0")
		time.Sleep(time.Second)
		if waiting := calls - len(resets); waiting == 0 || waiting > room {
			t.Errorf("%d refusals wait for the caller, with room for %d", waiting, room)
		}
		time.Sleep(g.patience)
		if len(resets) != calls || g.budget.Refusals.Status().Used != 0 {
			t.Errorf("%d of %d calls have been ended", len(resets), calls)
		}
	})
}

func TestATailsReaderMayPauseAndAnExportsMayNot(t *testing.T) {
	for procedure, ends := range map[string]bool{tallyv1connect.StateServiceExportStateProcedure: true, tallyv1connect.LogServiceTailProcedure: false} {
		synctest.Test(t, func(t *testing.T) {
			g := New(budget.Node{}, false)
			resets := deafCalls(t, g, func(w http.ResponseWriter, r *http.Request) {
				_ = g.Intercept(func(context.Context, connect.Spec, connect.ServerStream) error {
					_, err := w.Write(make([]byte, 1<<20))
					return err
				})(r.Context(), connect.Spec{StreamType: connect.StreamTypeServer, Procedure: procedure}, nil)
			}, 1, "0")
			time.Sleep(2 * g.patience)
			if ended := len(resets) > 0; ended != ends {
				t.Errorf("%s has ended: %v", procedure, ended)
			}
		})
	}
}

func TestANamesUnfinishedRequestsAreBoundedOnALargeNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := New(budget.ForNode(budget.Limits{Memory: 128 << 30, Descriptors: 1024}), true)
		guarded := g.Guard(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { _, _ = io.Copy(io.Discard, r.Body) }))
		body, sender := io.Pipe()
		for range 200 {
			r := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/", body)
			r.ContentLength = MaxRequest
			go guarded.ServeHTTP(httptest.NewRecorder(), r)
		}
		time.Sleep(time.Second)
		if used := g.budget.Bytes.Status().Used; used < 100<<20 || used > 500<<20 {
			t.Errorf("they are charged %d MiB", used>>20)
		}
		_ = sender.CloseWithError(os.ErrClosed)
		synctest.Wait()
		if used := g.budget.Uploads.Status().Used; used != 0 {
			t.Errorf("%d bytes are left over", used)
		}
	})
}
