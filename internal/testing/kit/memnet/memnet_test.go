package memnet

import (
	"io"
	"net"
	"os"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	testkit "tally/internal/testing/kit"
)

const address = "127.0.0.2:7400"

func connect(t *testing.T, caller, server *Host) (near, far net.Conn) {
	l, err := server.Listen(t.Context(), address)
	testkit.Must(t, err)
	near, err = caller.DialContext(t.Context(), "tcp", address)
	testkit.Must(t, err)
	far, err = l.Accept()
	testkit.Must(t, err)
	return near, far
}

func TestWhatAHostWroteArrivesAfterItIsClosed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := New()
		caller, server := n.Host(), n.Host()
		near, far := connect(t, caller, server)
		_, err := n.Host().Listen(t.Context(), address)
		testkit.WantError(t, err, syscall.EADDRINUSE)

		sent := time.Now()
		for _, text := range []string{"last ", "words"} {
			_, err = io.WriteString(far, text)
			testkit.Must(t, err)
		}
		server.Close()
		if got, err := io.ReadAll(near); err != nil || string(got) != "last words" || time.Since(sent) != Delay {
			t.Errorf("got %q after %v: %v", got, time.Since(sent), err)
		}
		_, err = io.WriteString(near, "too late")
		testkit.WantError(t, err, syscall.EPIPE)
		_, err = caller.DialContext(t.Context(), "tcp", address)
		testkit.WantError(t, err, syscall.ECONNREFUSED)
		_, err = server.Listen(t.Context(), address)
		testkit.WantError(t, err, net.ErrClosed)
	})
}

func TestADeadlineOrACloseEndsAReadThatWaits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := New()
		near, _ := connect(t, n.Host(), n.Host())
		time.AfterFunc(time.Second, func() { _ = near.SetDeadline(time.Now().Add(time.Second)) })
		_, err := near.Read(make([]byte, 1))
		testkit.WantError(t, err, os.ErrDeadlineExceeded)

		testkit.Must(t, near.SetDeadline(time.Time{}))
		time.AfterFunc(time.Second, n.Close)
		_, err = near.Read(make([]byte, 1))
		testkit.WantError(t, err, net.ErrClosed)
	})
}
