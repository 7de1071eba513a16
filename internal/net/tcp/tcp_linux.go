package tcp

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// configure replaces BBR with CUBIC. Every ten seconds BBR holds a busy connection to four packets
// for 200 ms, to measure the round trip, and on a voter's link that delays every command behind them.
func configure(_, _ string, socket syscall.RawConn) error {
	return socket.Control(func(fd uintptr) {
		if name, _ := unix.GetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION); name == "bbr" {
			// If the host does not allow CUBIC, the connection still works.
			_ = unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "cubic")
		}
	})
}
