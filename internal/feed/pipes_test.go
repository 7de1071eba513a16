package feed

import (
	"context"
	"io"
	"net"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"tally/internal/net/transport"
)

// inSimulatedTime is for tests of whom a node turns to. It decides that by the clock, so on a starved host it may rightly decide otherwise.
func inSimulatedTime(t *testing.T, test func(*testing.T, *cluster)) {
	synctest.Test(t, func(t *testing.T) {
		t.Cleanup(func() { time.Sleep(time.Minute) }) // for the last calls to give up
		c := newLoneCluster(t)
		c.pipes = new(pipes)
		test(t, c)
	})
}

// pipes is a network in memory.
type pipes struct{ listeners sync.Map }

func (p *pipes) serve(t *testing.T, node *transport.Transport, address string) string {
	l := pipeListener{make(chan net.Conn), t.Context().Done()}
	p.listeners.Store(address, l)
	go func() { _ = node.Serve(t.Context(), l, nil) }()
	return address
}

// dial joins two pipes by a relay, so that both ends can write at once, as on a socket.
func (p *pipes) dial(ctx context.Context, _, address string) (net.Conn, error) {
	l, _ := p.listeners.Load(address)
	near, nearRelay := net.Pipe()
	far, farRelay := net.Pipe()
	select {
	case l.(pipeListener).conns <- far:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	for to, from := range map[net.Conn]net.Conn{nearRelay: farRelay, farRelay: nearRelay} {
		go func() {
			_, _ = io.Copy(to, from)
			_, _ = to.Close(), from.Close()
		}()
	}
	return near, nil
}

type pipeListener struct {
	conns chan net.Conn
	done  <-chan struct{}
}

func (l pipeListener) Accept() (net.Conn, error) {
	select {
	case conn := <-l.conns:
		return conn, nil
	case <-l.done:
		return nil, net.ErrClosed
	}
}

func (pipeListener) Close() error   { return nil }
func (pipeListener) Addr() net.Addr { return new(net.TCPAddr) }
