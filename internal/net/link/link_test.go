package link

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"strconv"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"tally/internal/credentials/pki"
	"tally/internal/credentials/pki/pkitest"
	"tally/internal/net/tcp"
	"tally/internal/net/transport"
	"tally/internal/testing/kit/logtest"
)

const patience = time.Minute

// host runs a function where a node's sockets belong.
type host func(func() error) error

func here(f func() error) error { return f() }

// nodes are a node that dials and one that accepts.
type nodes struct {
	t                testing.TB
	hosts            [2]host
	endpoints        [2]*Endpoint
	dialer, listener *transport.Transport
	address          string
	incoming         chan *transport.Conn
}

func newNodes(t testing.TB, ip string, hosts [2]host) *nodes {
	network := pkitest.New(t, "cluster")
	n := &nodes{t: t, hosts: hosts, endpoints: [2]*Endpoint{NewEndpoint(), NewEndpoint()}, incoming: make(chan *transport.Conn)}
	n.listener = network.Transport("b", pki.Voter)
	n.dialer = transport.New(transport.Config{
		Credentials: network.Credentials("a", pki.Voter), Cluster: network.Cluster,
		Dial: func(ctx context.Context, network, address string) (conn net.Conn, err error) {
			return conn, hosts[0](func() error {
				conn, err = tcp.Dialer().DialContext(ctx, network, address)
				return err
			})
		},
	})
	n.listener.Handle(transport.Link, func(conn *transport.Conn) {
		n.incoming <- conn
		<-t.Context().Done()
	})
	var listener net.Listener
	err := hosts[1](func() (err error) {
		// The link takes the same port for UDP. In the range that the kernel hands out, another socket may have that.
		for err = syscall.EADDRINUSE; errors.Is(err, syscall.EADDRINUSE); {
			listener, err = tcp.Listen(t.Context(), net.JoinHostPort(ip, strconv.Itoa(10_000+rand.N(20_000))))
		}
		return err
	})
	if err != nil {
		t.Skip("this host cannot listen there:", err)
	}
	n.address = listener.Addr().String()
	var serving sync.WaitGroup
	serving.Go(func() { _ = n.listener.Serve(t.Context(), listener, nil) })
	t.Cleanup(func() {
		serving.Wait()
		n.endpoints[0].Close()
		n.endpoints[1].Close()
	})
	return n
}

func onLoopback(t testing.TB) *nodes { return newNodes(t, "127.0.0.1", [2]host{here, here}) }

func (n *nodes) connect() (dialled, accepted *transport.Conn) {
	dialled = logtest.Must(n.dialer.Dial(n.t.Context(), n.address, transport.Link))
	return dialled, <-n.incoming
}

func (n *nodes) link(o Options) (a, b *Conn) {
	dialled, accepted := n.connect()
	logtest.Must(0, n.hosts[1](func() (err error) {
		b, err = n.endpoints[1].Accept(accepted, o)
		return err
	}))
	logtest.Must(0, n.hosts[0](func() (err error) {
		a, err = n.endpoints[0].Dial(dialled, o)
		return err
	}))
	_, _ = a.SetDeadline(time.Now().Add(patience)), b.SetDeadline(time.Now().Add(patience))
	return a, b
}

func await(t testing.TB, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(patience); !holds(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("waited in vain until", what)
		}
	}
}

// carry sends random bytes in writes of many sizes, and checks that the same arrive.
func carry(from io.Writer, to io.Reader, length int) error {
	sent, got := make([]byte, length), make([]byte, length)
	_, _ = rand.NewChaCha8([32]byte{byte(rand.Int())}).Read(sent)
	var writing errgroup.Group
	writing.Go(func() error {
		for rest := sent; len(rest) > 0; {
			n, err := from.Write(rest[:min(len(rest), 1+rand.N(1<<rand.N(20)))])
			if err != nil {
				return err
			}
			rest = rest[n:]
		}
		return nil
	})
	_, err := io.ReadFull(to, got)
	if err == nil && !bytes.Equal(sent, got) {
		err = errors.New("other bytes arrived")
	}
	return errors.Join(err, writing.Wait())
}

func TestManyLinksShareAnEndpointAndCarryBytesBothWays(t *testing.T) {
	for _, ip := range []string{"127.0.0.1", "::1"} {
		t.Run(ip, func(t *testing.T) {
			n := newNodes(t, ip, [2]host{here, here})
			const links, length = 6, 3 << 20
			var all errgroup.Group
			for i := range links {
				a, b := n.link(Options{Parity: i%2 == 0, Buffer: 64 << 10 << i, Patience: patience})
				all.Go(func() error { return carry(a, b, length) })
				all.Go(func() error { return carry(b, a, length) })
			}
			if err := all.Wait(); err != nil {
				t.Fatal(err)
			}
			if dialling, accepting := len(n.endpoints[0].sockets), len(n.endpoints[1].sockets); dialling != 8 || accepting != 1 {
				t.Errorf("they use %d and %d sockets", dialling, accepting)
			}
			await(t, "the transport has counted the bytes", func() bool { return n.dialer.Status().BytesSent > links*length })
		})
	}
}

func TestALinkEndsWithItsTLSConnectionAndItsEndpoint(t *testing.T) {
	n := onLoopback(t)
	for name, end := range map[string]func(a *Conn){
		"closed":     func(a *Conn) { _ = a.Close() },
		"TLS closed": func(a *Conn) { _ = a.secure.Close() },
	} {
		a, b := n.link(Options{})
		await(t, "it works", a.Works)
		end(a)
		_, readErr := b.Read(make([]byte, 1))
		_, ownErr := a.Read(make([]byte, 1))
		_, writeErr := b.Write([]byte{1})
		if !errors.Is(readErr, io.EOF) || !errors.Is(ownErr, net.ErrClosed) || writeErr == nil || a.Works() || b.Works() || b.Offer([]byte{1}) {
			t.Errorf("%s: the ends give %v, %v and %v", name, ownErr, readErr, writeErr)
		}
	}
	a, _ := n.link(Options{})
	n.endpoints[1].Close()
	if _, err := a.Read(make([]byte, 1)); !errors.Is(err, io.EOF) || len(*n.endpoints[0].conns.Load())+len(*n.endpoints[1].conns.Load()) > 0 {
		t.Errorf("the link outlives its endpoint: %v", err)
	}
}

func TestDeadlinesFreeAReaderAndAWriter(t *testing.T) {
	const buffer = 64 << 10
	a, b := onLoopback(t).link(Options{Buffer: buffer, Patience: patience})
	var waiting errgroup.Group
	var readErr, writeErr error
	var written int
	waiting.Go(func() error { _, readErr = a.Read(make([]byte, 1)); return nil })
	waiting.Go(func() error { written, writeErr = a.Write(make([]byte, 4*buffer)); return nil })
	await(t, "the peer's buffer is full", func() bool {
		b.mu.Lock()
		defer b.mu.Unlock()
		return b.engine.Readable() == buffer
	})
	await(t, "the writer's buffer is full again", func() bool { return a.Status().Backlog == buffer })
	_ = a.SetDeadline(time.Now())
	_ = waiting.Wait()
	if !errors.Is(readErr, os.ErrDeadlineExceeded) || !errors.Is(writeErr, os.ErrDeadlineExceeded) || written != 2*buffer {
		t.Fatalf("it wrote %d bytes: %v, %v", written, readErr, writeErr)
	}
	_ = a.SetDeadline(time.Time{})
	if err := carry(b, a, buffer); err != nil {
		t.Error(err)
	}
}

func TestAPortThatIsTakenIsNamed(t *testing.T) {
	n := onLoopback(t)
	taken := logtest.Must(net.ListenPacket("udp", n.address))
	dialled, accepted := n.connect()
	_, acceptErr := n.endpoints[1].Accept(accepted, Options{})
	_, dialErr := n.endpoints[0].Dial(dialled, Options{})
	if dialErr == nil || acceptErr == nil || !bytes.Contains([]byte(acceptErr.Error()), []byte(n.address)) {
		t.Fatalf("%v, %v", dialErr, acceptErr)
	}
	_ = taken.Close()
	a, _ := n.link(Options{})
	await(t, "it works once the port is free", a.Works)
}

func TestAStrangerGetsNoAnswer(t *testing.T) {
	n := onLoopback(t)
	a, b := n.link(Options{})
	stranger := logtest.Must(net.Dial("udp", n.address))
	defer stranger.Close()
	withID := append([]byte{byte(b.id >> 24), byte(b.id >> 16), byte(b.id >> 8), byte(b.id)}, make([]byte, 1200)...)
	await(t, "the packets have been seen", func() bool {
		for _, packet := range [][]byte{nil, {1}, make([]byte, 1200), withID[:10], withID} {
			_, _ = stranger.Write(packet)
		}
		return b.Status().Rejected > 10
	})
	if err := carry(b, a, 1<<20); err != nil {
		t.Fatal(err)
	}
	_ = stranger.SetReadDeadline(time.Now().Add(50 * time.Millisecond))
	if n, err := stranger.Read(make([]byte, 1<<16)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("the stranger got %d bytes: %v", n, err)
	}
}
