package tcp

import (
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"time"

	"tally/internal/logtest"
)

func TestABlockingSocketReadsTimesOutAndCloses(t *testing.T) {
	listener := logtest.Must(Listen(t.Context(), "127.0.0.1:0"))
	defer listener.Close()
	peer := logtest.Must(Dialer().DialContext(t.Context(), "tcp", listener.Addr().String()))
	defer peer.Close()
	conn := logtest.Must(Block(logtest.Must(listener.Accept())))

	got := make([]byte, 5)
	if n := Offer(peer, []byte("hello")); n != 5 || logtest.Must(io.ReadFull(conn, got)) != 5 || string(got) != "hello" {
		t.Errorf("%d bytes went, and %q came", n, got)
	}
	_ = conn.SetReadDeadline(time.Now().Add(time.Millisecond))
	if _, err := conn.Read(got); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("a read past its deadline gave %v", err)
	}

	_ = conn.SetReadDeadline(time.Time{})
	ended := make(chan error)
	go func() {
		_, err := io.Copy(conn, conn)
		ended <- err
	}()
	logtest.Must(peer.Write([]byte("x")))
	logtest.Must(peer.Read(got))
	_ = conn.Close()
	if err := <-ended; err != nil && !errors.Is(err, os.ErrClosed) {
		t.Errorf("closing ended the read with %v", err)
	}
	if _, err := peer.Read(got); !errors.Is(err, io.EOF) {
		t.Errorf("the peer's read gave %v", err)
	}
}

func TestAPipeIsLeftAlone(t *testing.T) {
	pipe, _ := net.Pipe()
	if _, err := Block(pipe); !errors.Is(err, errors.ErrUnsupported) || Offer(pipe, []byte("x")) != 0 {
		t.Errorf("got %v, or bytes were taken", err)
	}
}
