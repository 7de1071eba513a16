package tcp

import (
	"net"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"
)

// underBBR configures a socket on a host whose default is BBR.
func underBBR(t *testing.T) func(string, string, syscall.RawConn) error {
	return func(network, address string, socket syscall.RawConn) error {
		var refused error
		err := socket.Control(func(fd uintptr) {
			for _, name := range []string{"cubic", "bbr"} {
				if err := unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, name); err != nil {
					refused = err
				}
			}
		})
		if err != nil || refused != nil {
			t.Skipf("this host does not offer both BBR and CUBIC: %v %v", err, refused)
		}
		return configure(network, address, socket)
	}
}

func TestNeitherEndUsesBBR(t *testing.T) {
	listener, err := (&net.ListenConfig{Control: underBBR(t)}).Listen(t.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	dialled, err := (&net.Dialer{Control: underBBR(t)}).DialContext(t.Context(), "tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer dialled.Close()
	accepted, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer accepted.Close()
	for end, conn := range map[string]net.Conn{"dialled": dialled, "accepted": accepted} {
		socket, err := conn.(*net.TCPConn).SyscallConn()
		if err != nil {
			t.Fatal(err)
		}
		var name string
		err = socket.Control(func(fd uintptr) { name, _ = unix.GetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION) })
		if err != nil || name != "cubic" {
			t.Errorf("the %s end uses %q, not cubic (%v)", end, name, err)
		}
	}
}
