package link

import (
	"bytes"
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	testkit "tally/internal/testing/kit"
)

func TestPacketsGoSinglyWhereTheKernelWillNotSegment(t *testing.T) {
	listen := func() *net.UDPConn {
		udp, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
		testkit.Must(t, err)
		t.Cleanup(func() { _ = udp.Close() })
		return udp
	}
	receiver := listen()
	s, err := newSocket(listen())
	testkit.Must(t, err)
	// Without checksums Linux answers a segmented send with EINVAL.
	testkit.Must(t, s.raw.Control(func(fd uintptr) { err = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_NO_CHECK, 1) }))
	testkit.Must(t, err)

	const size, count = 1000, 3
	s.send(receiver.LocalAddr().(*net.UDPAddr).AddrPort(), size, bytes.Repeat([]byte{1}, size*count))
	testkit.Must(t, receiver.SetReadDeadline(time.Now().Add(10*time.Second)))
	for i := range count {
		if n, err := receiver.Read(make([]byte, size*count)); n != size {
			t.Fatalf("packet %d has %d bytes: %v", i, n, err)
		}
	}
}
