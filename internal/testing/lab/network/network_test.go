package network

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"net/url"
	"os"
	"testing"
	"time"

	"golang.org/x/net/proxy"

	testkit "tally/internal/testing/kit"
	"tally/internal/testing/lab/scenario"
)

const testRTT = 20 * time.Millisecond

// rig is a client in region a and a server in region b.
type rig struct {
	*testing.T
	*Network
	client, server *Host
	listener       net.Listener
}

func newRig(t *testing.T, mbit float64) rig {
	t.Parallel()
	r := rig{T: t}
	var err error
	r.Network, err = New(scenario.Network{
		RTT: map[string]scenario.Duration{"a-b": scenario.Duration(testRTT)}, Jitter: scenario.Duration(2 * time.Millisecond),
	})
	testkit.Must(r, err)
	t.Cleanup(r.Close)
	r.listener, err = new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	testkit.Must(r, err)
	t.Cleanup(func() { _ = r.listener.Close() })
	r.client, r.server = &Host{Name: "client"}, &Host{Name: "server", Address: r.listener.Addr().String(), Mbit: mbit}
	r.Place(r.client, "a")
	r.Place(r.server, "b")
	return r
}

func (r rig) socks() DialFunc {
	address, err := r.Proxy(r.client)
	testkit.Must(r, err)
	parsed, err := url.Parse(address)
	testkit.Must(r, err)
	dialer, err := proxy.FromURL(parsed, proxy.Direct)
	testkit.Must(r, err)
	return dialer.(proxy.ContextDialer).DialContext
}

func (r rig) pair(dial DialFunc) (near, far net.Conn) {
	near, err := dial(r.Context(), "tcp", r.server.Address)
	testkit.Must(r, err)
	far, err = r.listener.Accept()
	testkit.Must(r, err)
	r.Cleanup(func() { _, _ = near.Close(), far.Close() })
	return near, far
}

func (r rig) pass(from, to net.Conn) time.Duration {
	start := time.Now()
	_, err := from.Write([]byte{1})
	testkit.Must(r, err)
	_, err = to.Read(make([]byte, 1))
	testkit.Must(r, err)
	return time.Since(start)
}

func (r rig) stream(from, to net.Conn, size int) {
	sent := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(sent)
	go func() {
		for rest := sent; len(rest) > 0; {
			n, err := from.Write(rest[:min(len(rest), 1+rand.IntN(100_000))])
			if err != nil {
				break
			}
			rest = rest[n:]
		}
		_ = from.Close()
	}()
	got, err := io.ReadAll(to)
	testkit.Must(r, err)
	if !bytes.Equal(got, sent) {
		r.Errorf("sent %d bytes and got %d, or different ones", len(sent), len(got))
	}
}

func everyLink(_, _ *Host) bool { return true }

func TestBytesArriveWholeAndNeverEarly(t *testing.T) {
	r := newRig(t, 0)
	for _, dial := range []DialFunc{r.Dialer(r.client), r.socks()} {
		near, far := r.pair(dial)
		if took := min(r.pass(near, far), r.pass(far, near)); took < testRTT/2 {
			t.Errorf("a crossing took %s, less than half the round trip", took)
		}
		lift := r.Impose(Fault{Links: everyLink, Delay: 30 * time.Millisecond})
		if took := r.pass(near, far); took < testRTT/2+30*time.Millisecond {
			t.Errorf("a slowed crossing took only %s", took)
		}
		time.AfterFunc(20*time.Millisecond, lift)
		r.stream(near, far, 16<<20)
	}
	if got, want := r.client.BytesSent(), int64(2*(16<<20+2)); got != want {
		t.Errorf("counted %d bytes sent, want %d", got, want)
	}
}

func TestStreamSurvivesFlappingInsideOneRegion(t *testing.T) {
	r := newRig(t, 0)
	r.Place(r.server, "a")
	near, far := r.pair(r.socks())
	reader, readerFar := r.pair(r.Dialer(r.client))
	writer, writerFar := r.pair(r.Dialer(r.client))
	r.pass(readerFar, reader)
	r.pass(writer, writerFar)
	go func() {
		for i := 0; t.Context().Err() == nil; i++ {
			lift := r.Impose(Fault{Links: everyLink, Drop: i%2 == 0, Delay: time.Millisecond})
			time.Sleep(time.Millisecond)
			lift()
			time.Sleep(3 * time.Millisecond)
		}
	}()
	r.stream(far, near, 16<<20)
	r.stream(readerFar, reader, 16<<20)
	r.stream(writer, writerFar, 16<<20)
}

func TestOneWayDropIsSilentAndHeals(t *testing.T) {
	t.Run("node", func(t *testing.T) {
		r := newRig(t, 0)
		r.checkOneWayDrop(r.socks())
	})
	t.Run("client in the same region", func(t *testing.T) {
		r := newRig(t, 0)
		r.Place(r.server, "a")
		r.checkOneWayDrop(r.Dialer(r.client))
	})
}

func TestClientHearsNoCloseAcrossADrop(t *testing.T) {
	r := newRig(t, 0)
	r.Place(r.server, "a")
	near, far := r.pair(r.Dialer(r.client))
	testkit.Must(r, near.SetReadDeadline(time.Now().Add(5*testRTT)))
	lift := r.Impose(Fault{Links: everyLink, Drop: true})
	testkit.Must(r, far.Close())
	if _, err := near.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("a read across the drop gave %v, want silence", err)
	}
	testkit.Must(r, near.SetReadDeadline(time.Time{}))
	lift()
	if _, err := near.Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
		t.Errorf("after healing got %v, want the end of the stream", err)
	}
}

func (r rig) checkOneWayDrop(dial DialFunc) {
	t := r.T
	near, far := r.pair(dial)
	lift := r.Impose(Fault{Links: func(from, _ *Host) bool { return from == r.client }, Drop: true})
	r.pass(far, near)
	_, err := near.Write([]byte("held"))
	testkit.Must(r, errors.Join(err, near.Close(), far.SetReadDeadline(time.Now().Add(5*testRTT))))
	if _, err := far.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("a read across the drop gave %v, want silence", err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 5*testRTT)
	defer cancel()
	if _, err := dial(ctx, "tcp", r.server.Address); !os.IsTimeout(err) {
		t.Errorf("a dial across the drop gave %v, want silence", err)
	}
	lift()
	testkit.Must(r, far.SetReadDeadline(time.Time{}))
	if got, err := io.ReadAll(far); string(got) != "held" || err != nil {
		t.Errorf("after healing got %q, %v", got, err)
	}
}

func TestCapIsSharedByAHostsConnections(t *testing.T) {
	r := newRig(t, 80)
	first, firstFar := r.pair(r.socks())
	second, secondFar := r.pair(r.Dialer(r.client))
	start, done := time.Now(), make(chan struct{})
	go func() {
		defer close(done)
		r.stream(first, firstFar, 1_000_000)
	}()
	r.stream(second, secondFar, 1_000_000)
	if <-done; time.Since(start) < 200*time.Millisecond {
		t.Errorf("2 MB passed 80 Mbit/s in %s", time.Since(start))
	}
}

func TestOnlyListeningHostsAreReached(t *testing.T) {
	r := newRig(t, 0)
	stranger, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	testkit.Must(r, err)
	defer func() { _ = stranger.Close() }()
	if _, err := r.socks()(t.Context(), "tcp", stranger.Addr().String()); err == nil {
		t.Error("the proxy reached an address that is no host")
	}
}

func FuzzSOCKSRequest(f *testing.F) {
	f.Add([]byte("\x05\x01\x00\x05\x01\x00\x03\x04node\x1f\x90"))
	f.Fuzz(func(t *testing.T, data []byte) {
		address, err := readSOCKSRequest(struct {
			io.Reader
			io.Writer
		}{bytes.NewReader(data), io.Discard})
		if err == nil && (address == "" || len(data) < 10) {
			t.Errorf("%x was read as a request for %q", data, address)
		}
	})
}
