package tcp

import (
	"context"
	"net"
	"time"

	"golang.org/x/sys/unix"

	"tally/internal/base/wait"
)

// lastHandshakes is how long TCP handshakes that have begun get to end: a few round trips to a balancer in the same region.
const lastHandshakes = 5 * time.Millisecond

// emptyQueue has a listener ignore new callers, and returns once none waits to be accepted.
func emptyQueue(ctx context.Context, listener net.Listener) {
	for more := control(listener, dropSYNs) == nil; more && wait.Sleep(ctx, lastHandshakes); {
		more = unaccepted(listener) > 0
	}
}

// unaccepted counts the connections that wait to be accepted. It gives zero if the kernel does not say.
func unaccepted(listener net.Listener) (count uint32) {
	_ = control(listener, func(fd int) error {
		info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
		if err == nil {
			count = info.Unacked // For a listener, Linux puts the queue's length there.
		}
		return err
	})
	return count
}

// dropSYNs does no harm to the connections that inherit its filter, since they are past that.
func dropSYNs(fd int) error {
	const flagsOffset, syn, wholePacket = 13, 0x02, 1<<32 - 1
	program := [...]unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_B | unix.BPF_ABS, K: flagsOffset},
		{Code: unix.BPF_JMP | unix.BPF_JSET | unix.BPF_K, K: syn, Jf: 1},
		{Code: unix.BPF_RET | unix.BPF_K},
		{Code: unix.BPF_RET | unix.BPF_K, K: wholePacket},
	}
	return unix.SetsockoptSockFprog(fd, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: uint16(len(program)), Filter: &program[0]})
}
