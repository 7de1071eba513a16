package tcp

import (
	"testing"
	"time"

	testkit "tally/internal/testing/kit"
)

func TestAGentleCloseResetsNoCallerThatHasConnected(t *testing.T) {
	t.Parallel()
	const callers = 10
	listener, err := Listen(t.Context(), "127.0.0.1:0")
	testkit.Must(t, err)
	for range callers {
		conn, err := Dialer().DialContext(t.Context(), "tcp", listener.Addr().String())
		testkit.Must(t, err)
		defer conn.Close()
	}
	// A dial may return before the kernel has queued the other end.
	for began := time.Now(); ; time.Sleep(time.Millisecond) {
		if unaccepted(listener) == callers {
			break
		} else if time.Since(began) > time.Minute {
			t.Fatalf("%d connections are queued", unaccepted(listener))
		}
	}
	closed := make(chan error, 1)
	go func() { closed <- CloseGently(t.Context(), listener) }()
	for range callers {
		time.Sleep(lastHandshakes)
		conn, err := listener.Accept()
		testkit.Must(t, err)
		defer conn.Close()
	}
	testkit.Must(t, <-closed)
}
