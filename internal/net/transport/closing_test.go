package transport_test

import (
	"context"
	"errors"
	"net"
	"sync"
	"testing"
	"testing/synctest"

	"tally/internal/credentials/pki"
	"tally/internal/credentials/pki/pkitest"
	"tally/internal/net/transport"
)

// slowToClose and slowToArrive stop their callers where a busy machine may.
type (
	slowToClose struct {
		net.Conn
		goOn <-chan struct{}
	}
	slowToArrive slowToClose
)

func (c slowToClose) Close() error {
	<-c.goOn
	return c.Conn.Close()
}

func (c slowToArrive) RemoteAddr() net.Addr {
	<-c.goOn
	return c.Conn.RemoteAddr()
}

// unvisited is a listener that nobody calls.
type unvisited struct {
	closed <-chan struct{}
	close  func()
}

func (u unvisited) Accept() (net.Conn, error) {
	<-u.closed
	return nil, net.ErrClosed
}

func (u unvisited) Close() error {
	u.close()
	return nil
}

func (unvisited) Addr() net.Addr { return new(net.TCPAddr) }

func TestAConnectionThatIsBeingClosedIsNotReplaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		near, _ := net.Pipe()
		goOn := make(chan struct{})
		defer close(goOn)
		conn := transport.New(transport.Config{}).Track(slowToClose{near, goOn})
		go func() { _ = conn.Close() }()
		synctest.Wait()

		_, err := transport.Replace(conn, func(raw net.Conn) (net.Conn, error) {
			t.Error("its socket is handed on, and nobody is left to close what takes its place")
			return raw, nil
		})
		if !errors.Is(err, net.ErrClosed) {
			t.Errorf("Replace gives %v", err)
		}
	})
}

func TestATunnelThatArrivesAsServeEndsIsClosedToo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := pkitest.New(t, "cluster").Transport("node", pki.Learner)
		ctx, stop := context.WithCancel(t.Context())
		var serving sync.WaitGroup
		defer serving.Wait()
		ended := make(chan error, 1)
		serving.Go(func() { ended <- node.Serve(ctx, unvisited{ctx.Done(), stop}, nil) })

		near, _ := net.Pipe()
		goOn := make(chan struct{})
		node.Tunnelled() <- slowToArrive{near, goOn}
		stop()
		synctest.Wait()
		close(goOn)
		synctest.Wait()
		if len(ended) == 0 {
			t.Error("Serve waits for the tunnel's caller")
		}
	})
}
