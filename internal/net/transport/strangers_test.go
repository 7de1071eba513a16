package transport_test

import (
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tally/internal/credentials/pki"
	"tally/internal/credentials/pki/pkitest"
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

func servePipes(t *testing.T, brakes ...transport.Brake) pipes {
	network, p := pkitest.New(t, "one"), pipes{make(chan net.Conn), make(chan struct{})}
	var serving sync.WaitGroup
	node := network.Transport("node", pki.Voter)
	for _, brake := range brakes {
		node.SetBrake(brake)
	}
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

func helloFor(ctx context.Context, protocols ...string) []byte {
	r := new(recorder)
	_ = tls.Client(r, &tls.Config{ServerName: "node", NextProtos: protocols, CurvePreferences: []tls.CurveID{tls.X25519}}).HandshakeContext(context.WithoutCancel(ctx))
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

// Each caller has a host of its own, and there are more of them than the lobby holds.
func TestACrowdsHellosShareOneRateAndTheRestAreTurnedAwayAtOnce(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	synctest.Test(t, func(t *testing.T) {
		p, hello := servePipes(t), helloFor(t.Context(), transport.Submit)
		var callers, arrived sync.WaitGroup
		start := time.Now()
		arrived.Add(3000)
		var served, keptInVain atomic.Int32
		for i := range 3000 {
			callers.Go(func() {
				conn := p.dial(fmt.Sprintf("2001:db8::%x", i))
				arrived.Done()
				if began := time.Now(); answered(conn, hello) {
					served.Add(1)
				} else if time.Since(began) > 0 {
					keptInVain.Add(1)
				}
			})
		}
		arrived.Wait()
		time.Sleep(10 * time.Millisecond) // for the limit on accepts, which all callers share
		for _, protocols := range [][]string{{transport.Peer, "tally-voter"}, {"h2"}} {
			if began := time.Now(); !answered(p.dial("192.0.2.1"), helloFor(t.Context(), protocols...)) || time.Since(began) > 0 {
				t.Errorf("%v had to wait behind them", protocols)
			}
		}
		time.Sleep(time.Second - time.Since(start))
		if n := served.Load(); n < 250 || n > 350 {
			t.Errorf("one core answered %d in a second", n)
		}
		if callers.Wait(); keptInVain.Load() > 0 {
			t.Errorf("%d waited, and were then turned away", keptInVain.Load())
		}
	})
}
