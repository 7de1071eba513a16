package transport_test

import (
	"bytes"
	"context"
	"crypto/tls"
	"io"
	"net"
	"runtime"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"tally/internal/net/pki"
	"tally/internal/net/pki/pkitest"
	"tally/internal/net/transport"
)

// pipes is a listener in memory, whose callers may come from any host.
type pipes struct {
	conns  chan net.Conn
	closed chan struct{}
}

type pipeFrom struct {
	net.Conn
	host string
}

func (p pipeFrom) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.ParseIP(p.host)} }

func (p pipes) Accept() (net.Conn, error) {
	select {
	case conn := <-p.conns:
		return conn, nil
	case <-p.closed:
		return nil, net.ErrClosed
	}
}

func (p pipes) Close() error { close(p.closed); return nil }
func (pipes) Addr() net.Addr { return &net.TCPAddr{} }

func (p pipes) dial(host string) net.Conn {
	near, far := net.Pipe()
	p.conns <- pipeFrom{far, host}
	return near
}

func servePipes(t *testing.T) pipes {
	network, p := pkitest.New(t, "one"), pipes{make(chan net.Conn), make(chan struct{})}
	var serving sync.WaitGroup
	node := network.Transport("node", pki.Voter)
	serving.Go(func() { _ = node.Serve(t.Context(), p, nil) })
	t.Cleanup(serving.Wait)
	return p
}

// recorder keeps what is written to it, and fails.
type recorder struct {
	net.Conn
	written []byte
}

func (r *recorder) Write(p []byte) (int, error) {
	r.written = bytes.Clone(p)
	return 0, io.ErrClosedPipe
}

func helloFor(ctx context.Context, protocol string) []byte {
	r := new(recorder)
	_ = tls.Client(r, &tls.Config{ServerName: "node", NextProtos: []string{protocol}, CurvePreferences: []tls.CurveID{tls.X25519}}).HandshakeContext(context.WithoutCancel(ctx))
	return r.written
}

// answered reports whether the node has begun its side of a handshake.
func answered(conn net.Conn, hello []byte) bool {
	defer conn.Close()
	const handshakeRecord = 22
	var first [1]byte
	_, _ = conn.Write(hello)
	_, err := conn.Read(first[:])
	return err == nil && first[0] == handshakeRecord
}

func TestOneHostsHellosDoNotHoldUpAnothers(t *testing.T) {
	for _, protocol := range []string{transport.Mesh, transport.Join} {
		synctest.Test(t, func(t *testing.T) {
			p := servePipes(t)
			hello := helloFor(t.Context(), protocol)
			for range 500 {
				go answered(p.dial("192.0.2.1"), hello)
			}
			time.Sleep(10 * time.Millisecond)
			began := time.Now()
			if ok := answered(p.dial("192.0.2.2"), hello); !ok || time.Since(began) > 50*time.Millisecond {
				t.Errorf("%s: answered %v, after %v of simulated time", protocol, ok, time.Since(began))
			}
		})
	}
}

func TestHellosThatClaimToBeAVotersAreLimitedToo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := servePipes(t)
		defer p.dial("192.0.2.1").Close() // The node forgets a host that has no connection.
		hello, began := helloFor(t.Context(), "tally-voter"), time.Now()
		for range 10 * runtime.GOMAXPROCS(0) {
			answered(p.dial("192.0.2.1"), hello)
		}
		if took := time.Since(began); took < 20*time.Millisecond {
			t.Errorf("ten for each core took %v of simulated time", took)
		}
	})
}

func TestAStrangerMaySendLittleMoreThanACredential(t *testing.T) {
	network := pkitest.New(t, "one")
	config := network.Credentials("b", pki.Client).ClientConfig("h2")
	shown := config.GetClientCertificate
	config.GetClientCertificate = func(info *tls.CertificateRequestInfo) (*tls.Certificate, error) {
		own, err := shown(info)
		return &tls.Certificate{Certificate: [][]byte{make([]byte, 200_000)}, PrivateKey: own.PrivateKey}, err
	}
	node := network.Transport("node", pki.Voter)
	conn, err := (&tls.Dialer{Config: config}).DialContext(t.Context(), "tcp", pkitest.Serve(t, node, nil))
	if err == nil {
		defer conn.Close()
		_, err = conn.Read(make([]byte, 1))
	}
	if err == nil || strings.Contains(err.Error(), "remote error") {
		t.Errorf("the node has read the certificate to its end: %v", err)
	}
}
