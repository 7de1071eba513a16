package transport

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/net/http2"

	"tally/internal/base/wait"
)

func TestABatcherSendsAllInOrderBeforeItIsDrained(t *testing.T) {
	near, far := net.Pipe()
	defer far.Close()
	var want []byte
	for i := range 5000 {
		want = append(want, bytes.Repeat([]byte{byte(i)}, i%97)...)
	}
	go func() {
		defer near.Close()
		b := newBatcher(near)
		for rest := want; len(rest) > 0; {
			n, err := b.Write(rest[:min(len(rest), 100)])
			if err != nil {
				return
			}
			rest = rest[n:]
		}
		b.drain(batchTimeout)
	}()
	got, err := io.ReadAll(far)
	if err != nil || !bytes.Equal(got, want) {
		t.Errorf("got %d bytes of %d: %v", len(got), len(want), err)
	}
}

func TestABatcherTakesLittleForACallerThatDoesNotRead(t *testing.T) {
	near, far := net.Pipe()
	defer far.Close()
	b, taken := newBatcher(near), make(chan int)
	_, _ = b.Write([]byte{0})
	go func() {
		total := 0
		for err := error(nil); err == nil; {
			var n int
			n, err = b.Write(make([]byte, 1024))
			total += n
		}
		taken <- total
	}()
	b.drain(drainTimeout / 10)
	if total := <-taken; total > 2*batchBytes {
		t.Errorf("it took %d bytes", total)
	}
}

func TestOnlyACallerThatMayPauseOutlastsTheBatchTimeout(t *testing.T) {
	for _, mayPause := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			near, far := net.Pipe()
			defer far.Close()
			c := &webConn{Conn: near, batcher: newBatcher(near)}
			if mayPause {
				LetPause(context.WithValue(t.Context(), webKey{}, c))
			}
			_, _ = c.Write([]byte{1})
			time.Sleep(time.Hour)
			if _, err := far.Read(make([]byte, 1)); (err == nil) != mayPause {
				t.Errorf("may pause: %t, and the read gives %v", mayPause, err)
			}
		})
	}
}

// curl sends no frame while it takes a long answer slowly, and answers a ping only after all that is ahead of it.
func TestAnHTTP2CallerThatSendsNothingKeepsItsAnswer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		near, far := net.Pipe()
		server := New(Config{}).httpServer(nil)
		server.ConnContext, server.Handler = nil, http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() })
		listener := &handoff{shut: func() {}, conns: make(chan net.Conn, 1), done: t.Context().Done(), addr: near.LocalAddr()}
		listener.conns <- near
		go func() { _ = server.Serve(listener) }()
		closed := make(chan struct{})
		go func() {
			defer close(closed)
			_, _ = io.Copy(io.Discard, far)
		}()
		_, _ = io.WriteString(far, http2.ClientPreface)
		frames := http2.NewFramer(far, nil)
		get := []byte{0x82, 0x86, 0x84} // GET, http and /, from HPACK's static table
		if err := errors.Join(frames.WriteSettings(), frames.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: get, EndStream: true, EndHeaders: true})); err != nil {
			t.Fatal(err)
		}
		select {
		case <-closed:
			t.Error("the node has closed the connection")
		case <-time.After(time.Hour):
		}
		_ = far.Close()
	})
}

func TestARefusedCallerLosesOnlyItsConnectionsThatAProxyHasForgotten(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := New(Config{})
		server := node.httpServer(nil)
		server.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			for LetPause(r.Context()); wait.Sleep(r.Context(), time.Second); w.(http.Flusher).Flush() {
				_, _ = io.WriteString(w, "heartbeat")
			}
		})
		listener := &handoff{shut: func() {}, conns: make(chan net.Conn), done: t.Context().Done(), addr: new(net.TCPAddr)}
		go func() { _ = server.Serve(listener) }()
		tail := func(name string, answers bool, reads time.Duration) *link {
			near, far := net.Pipe()
			t.Cleanup(func() { _ = far.Close() })
			l := node.track(near)
			l.peer.Name = name
			listener.conns <- newHTTP2Conn(l, l)
			_, _ = io.WriteString(far, http2.ClientPreface)
			frames, get := http2.NewFramer(far, far), []byte{0x82, 0x86, 0x84}
			if err := errors.Join(frames.WriteSettings(), frames.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: get, EndStream: true, EndHeaders: true})); err != nil {
				t.Fatal(err)
			}
			_ = far.SetReadDeadline(time.Now().Add(reads))
			go func() {
				for frame, err := frames.ReadFrame(); err == nil; frame, err = frames.ReadFrame() {
					if ping, ok := frame.(*http2.PingFrame); ok && answers {
						_ = frames.WritePing(true, ping.Data)
					}
				}
			}()
			return l
		}
		forgotten := tail("service", false, time.Hour)
		kept := map[string]*link{
			"idle": tail("service", true, time.Hour), "paused": tail("service", true, 5*time.Second), "another name's": tail("other", false, time.Hour),
		}
		time.Sleep(5 * time.Minute)
		if !slices.Contains(node.openLinks(), forgotten) {
			t.Error("a silent connection was closed with no need")
		}
		if !DropSilent(tail("service", true, time.Hour).actFor(t.Context())) || slices.Contains(node.openLinks(), forgotten) {
			t.Error("the forgotten connection is still open")
		}
		for kind, l := range kept {
			if !slices.Contains(node.openLinks(), l) {
				t.Errorf("the %s connection was closed", kind)
			}
		}
	})
}
