package sweep

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"sync"
	"testing"
	"time"

	"tally/internal/testing/kit/logtest"
)

// connect returns a peer, and the set's socket for it, which gives all that it reads to got.
func connect(t *testing.T, set *Set, got func(*Socket, []byte)) (net.Conn, *Socket) {
	t.Helper()
	return connectReaders(t, set, func(_ int, socket *Socket, p []byte) { got(socket, p) })
}

func connectReaders(t *testing.T, set *Set, got func(int, *Socket, []byte)) (net.Conn, *Socket) {
	t.Helper()
	listener := logtest.Must(new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0"))
	defer listener.Close()
	peer := logtest.Must(new(net.Dialer).DialContext(t.Context(), "tcp", listener.Addr().String()))
	socket := logtest.Must(set.Adopt(logtest.Must(listener.Accept())))
	t.Cleanup(func() { _, _ = peer.Close(), socket.Close() })
	err := socket.Start(func(reader int) {
		all, err := io.ReadAll(socket)
		if !errors.Is(err, ErrDry) {
			t.Errorf("a read ended with %v", err)
		}
		got(reader, socket, all)
	})
	if err != nil {
		t.Fatal(err)
	}
	return peer, socket
}

func echo(socket *Socket, p []byte) { _, _ = socket.Write(p) }

func newSet() *Set { return NewSet(100*time.Microsecond, func() time.Duration { return 0 }) }

func roundTrip(t *testing.T, peer net.Conn, size int) {
	t.Helper()
	sent, got := make([]byte, size), make([]byte, size)
	logtest.Must(rand.Read(sent))
	logtest.Must(peer.Write(sent))
	if logtest.Must(io.ReadFull(peer, got)); !bytes.Equal(got, sent) {
		t.Errorf("%d bytes came back changed", size)
	}
}

func TestBytesArriveWholeAndInOrder(t *testing.T) {
	peer, _ := connect(t, newSet(), echo)
	// The largest is all written before any is read, so that most of it waits in the backlog.
	for _, size := range []int{1, readSize, maxBacklog - 1, 1} {
		roundTrip(t, peer, size)
	}
}

func TestReadersShareALargeSweepAndAllEndBeforeIt(t *testing.T) {
	const sockets, each = 2 * Readers * socketsPerReader, 50
	// None of these has a lock, so the race detector sees any overlap.
	var gathered [Readers][][2]int
	var next [sockets]int
	total, done := 0, make(chan struct{})
	set := NewSet(100*time.Microsecond, func() time.Duration {
		for reader, messages := range gathered {
			for _, m := range messages {
				if m[1] != next[m[0]] {
					t.Errorf("message %d of socket %d comes after %d others", m[1], m[0], next[m[0]])
				}
				next[m[0]]++
				if total++; total == sockets*each {
					close(done)
				}
			}
			gathered[reader] = nil
		}
		return 0
	})
	entered, filled, helped := make(chan struct{}), make(chan struct{}), make(chan struct{})
	noteHelp := sync.OnceFunc(func() { close(helped) })
	var peers []net.Conn
	for i := range sockets {
		peer, _ := connectReaders(t, set, func(reader int, _ *Socket, p []byte) {
			if reader > 0 {
				noteHelp()
			}
			<-helped
			for _, b := range p {
				gathered[reader] = append(gathered[reader], [2]int{i, int(b)})
			}
		})
		peers = append(peers, peer)
	}
	gate, _ := connect(t, set, func(*Socket, []byte) { // It holds one sweep up, so that the next finds all the sockets ready.
		close(entered)
		<-filled
	})
	logtest.Must(gate.Write([]byte{0}))
	<-entered
	for n := range each {
		for _, peer := range peers {
			logtest.Must(peer.Write([]byte{byte(n)}))
		}
		if n == 0 {
			close(filled)
		}
	}
	<-done
}

func TestAPeerThatDoesNotReadHoldsUpNobodyAndIsBounded(t *testing.T) {
	set := newSet()
	_, deaf := connect(t, set, echo)
	other, _ := connect(t, set, echo)
	logtest.Must(deaf.Write(make([]byte, maxBacklog)))
	drained := make(chan error)
	go func() { drained <- deaf.Drain() }()
	roundTrip(t, other, 1000)
	var err error
	for range 64 {
		_, err = deaf.Write(make([]byte, 1<<20))
	}
	if drainErr := <-drained; err == nil || drainErr == nil {
		t.Errorf("the last write gave %v, and the drain %v", err, drainErr)
	}
	<-deaf.Closed()
}

func TestAHeldSocketIsNotRead(t *testing.T) {
	set, read := newSet(), make(chan []byte, 1)
	peer, socket := connect(t, set, func(_ *Socket, p []byte) { read <- p })
	other, _ := connect(t, set, echo)
	socket.Hold(true)
	logtest.Must(peer.Write([]byte("x")))
	for range 3 {
		roundTrip(t, other, 1)
	}
	if len(read) > 0 {
		t.Fatal("it was read while it was held")
	}
	socket.Hold(false)
	if got := <-read; string(got) != "x" {
		t.Errorf("got %q", got)
	}
}

func TestEitherEndCanCloseAndTheSetStartsAgain(t *testing.T) {
	set := newSet()
	peer, socket := connect(t, set, echo)
	_ = peer.Close()
	<-socket.Closed()
	for running := true; running; time.Sleep(10 * time.Millisecond) {
		set.mu.Lock()
		running = set.poller != nil
		set.mu.Unlock()
	}
	peer, socket = connect(t, set, echo)
	roundTrip(t, peer, 1)
	_ = socket.Close()
	if _, err := peer.Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
		t.Errorf("the peer's read gave %v", err)
	}
}

func TestOnlyASocketCanBeAdopted(t *testing.T) {
	pipe, _ := net.Pipe()
	if _, err := newSet().Adopt(pipe); !errors.Is(err, errors.ErrUnsupported) {
		t.Errorf("got %v", err)
	}
}
