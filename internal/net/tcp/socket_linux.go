package tcp

import (
	"cmp"
	"errors"
	"io"
	"math"
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// control calls use with conn's descriptor, which stays open meanwhile.
func control(conn io.Closer, use func(fd int) error) error {
	socket, ok := conn.(syscall.Conn)
	if !ok {
		return errors.ErrUnsupported
	}
	raw, err := socket.SyscallConn()
	if err != nil {
		return err
	}
	controlErr := raw.Control(func(fd uintptr) { err = use(int(fd)) })
	return cmp.Or(controlErr, err)
}

// Detach takes conn's socket away from Go's poller, and returns a descriptor for it. It closes conn unless it fails.
// For a connection that is not a socket it gives [errors.ErrUnsupported].
func Detach(conn net.Conn) (fd int, err error) {
	err = control(conn, func(original int) (err error) {
		fd, err = unix.FcntlInt(uintptr(original), unix.F_DUPFD_CLOEXEC, 0)
		return err
	})
	if err == nil {
		_ = conn.Close() // the duplicate keeps the socket open
	}
	return fd, err
}

// Offer writes as much of p as the kernel takes at once. It leaves any error for a Write of the rest to find.
func Offer(conn net.Conn, p []byte) (n int) {
	_ = control(conn, func(fd int) (err error) {
		n, err = unix.SendmsgN(fd, p, nil, nil, unix.MSG_DONTWAIT|unix.MSG_NOSIGNAL)
		return err
	})
	return max(n, 0)
}

// SendingOn asks the kernel about conn. It gives zeros if the kernel does not say.
func SendingOn(conn net.Conn) (s Sending) {
	_ = control(conn, func(fd int) error {
		info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
		if err == nil {
			s = Sending{
				Unsent: int(info.Notsent_bytes), Rate: float64(info.Snd_cwnd) * float64(info.Snd_mss) * 1e6 / float64(max(info.Rtt, 1)),
				Packets: info.Data_segs_out, Lost: info.Total_retrans - info.Dsack_dups, TimedOut: info.Retransmits > 0,
			}
		}
		return err
	})
	return s
}

// Limit has the kernel space conn's packets, at no more than some bytes a second. Zero lifts the limit.
func Limit(conn net.Conn, rate float64) {
	if rate == 0 || rate > math.MaxInt32 {
		rate = -1
	}
	_ = control(conn, func(fd int) error { // what is not a socket goes as fast as it can
		return unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_MAX_PACING_RATE, int(rate))
	})
}
