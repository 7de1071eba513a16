package client_test

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tally/client"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
)

func clientThrough(t *testing.T, c *testcluster.Cluster, wrap func(*net.TCPConn) net.Conn) *client.Client {
	config := c.ClientConfig("admin")
	config.Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return wrap(conn.(*net.TCPConn)), nil
	}
	through := logtest.Must(client.New(config))
	t.Cleanup(through.Close)
	return through
}

type meteredSocket struct {
	*net.TCPConn
	written *atomic.Int64
}

func (m meteredSocket) Write(p []byte) (int, error) {
	m.written.Add(int64(len(p)))
	return m.TCPConn.Write(p)
}

func TestNoByteGoesPastTheWriteOfADialledConnection(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{})
	var written atomic.Int64
	admin := clientThrough(t, c, func(conn *net.TCPConn) net.Conn { return meteredSocket{conn, &written} })
	for range 10 {
		before := written.Load()
		logtest.Must(admin.Submit(c.Context(), client.NewCommand(nil, make([]byte, 10_000))))
		if seen := written.Load() - before; seen < 10_000 {
			t.Fatalf("its Write saw %d bytes of a command", seen)
		}
	}
}

// fullSocket takes half of what it is offered, and its Write waits while the gate is shut.
type fullSocket struct {
	*net.TCPConn
	gate   *sync.RWMutex
	offers *atomic.Int64
}

func (f fullSocket) OfferTCP(p []byte) int {
	f.offers.Add(1)
	n, _ := f.TCPConn.Write(p[:len(p)/2])
	return n
}

func (f fullSocket) Write(p []byte) (int, error) {
	f.gate.RLock()
	defer f.gate.RUnlock()
	return f.TCPConn.Write(p)
}

func TestSubmitAsyncDoesNotWaitForAFullSocket(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{})
	var gate sync.RWMutex
	var offers atomic.Int64
	admin := clientThrough(t, c, func(conn *net.TCPConn) net.Conn { return fullSocket{conn, &gate, &offers} })
	for range 5 {
		logtest.Must(admin.Submit(c.Context(), note("open")))
		answers := make(chan error, 8)
		gate.Lock()
		for range cap(answers) {
			time.Sleep(time.Millisecond) // so that each would go alone
			if err := admin.SubmitAsync(c.Context(), note("shut"), func(_ client.Receipt, err error) { answers <- err }); err != nil {
				answers <- err
			}
		}
		gate.Unlock()
		for range cap(answers) {
			testkit.Must(t, <-answers)
		}
	}
	if offers.Load() == 0 {
		t.Error("every request was left to the writer")
	}
}
