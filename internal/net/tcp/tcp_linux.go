package tcp

import "syscall"

// configure replaces BBR with CUBIC. Every ten seconds BBR holds a busy connection to four packets
// for 200 ms, to measure the round trip, and that delays every command behind them.
func configure(_, _ string, socket syscall.RawConn) error {
	return socket.Control(func(fd uintptr) {
		if congestion(int(fd)) == "bbr" {
			// If the host does not allow CUBIC, the connection still works.
			_ = setCongestion(int(fd), "cubic")
		}
	})
}
