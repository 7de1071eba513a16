package tcp

import (
	"cmp"
	"errors"
	"io"
	"math"
	"net"
	"sync"
	"syscall"
	"unsafe"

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

// offering is the memory of one offer. A crowd makes one for each command, so it leaves no garbage.
type offering struct {
	bytes []byte
	taken int
	send  func(fd uintptr)
}

var offerings = sync.Pool{New: func() any {
	o := new(offering)
	o.send = func(fd uintptr) {
		// The call never waits. Unless it is raw, the runtime's monitor hands this thread's processor to another during each slow one.
		start := unsafe.Pointer(unsafe.SliceData(o.bytes))
		if n, _, errno := unix.RawSyscall6(unix.SYS_SENDTO, fd, uintptr(start), uintptr(len(o.bytes)), unix.MSG_DONTWAIT|unix.MSG_NOSIGNAL, 0, 0); errno == 0 {
			o.taken = int(n)
		}
	}
	return o
}}

func offer(conn *net.TCPConn, p []byte) int {
	raw, err := conn.SyscallConn()
	if err != nil {
		return 0
	}
	o := offerings.Get().(*offering)
	defer offerings.Put(o)
	o.bytes, o.taken = p, 0
	_ = raw.Control(o.send) // The next Write finds any error.
	o.bytes = nil
	return o.taken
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
