package tcp

import (
	"cmp"
	"errors"
	"net"
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// control calls use with conn's descriptor, which stays open meanwhile.
func control(conn any, use func(fd int) error) error {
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

// blocking is a socket whose reader and writer wait in the kernel.
type blocking struct {
	net.Conn // closed, and kept for its addresses
	file     *os.File
}

// Block is Detach for a connection that is read all the time. Each Read then holds a thread, which arriving bytes wake
// directly. Only the read deadline works, and as a limit on each later Read.
func Block(conn net.Conn) (net.Conn, error) {
	fd, err := Detach(conn)
	if err != nil {
		return nil, err
	}
	_ = unix.SetNonblock(fd, false) // it fails only for a bad descriptor
	return &blocking{conn, os.NewFile(uintptr(fd), conn.RemoteAddr().String())}, nil
}

func (b *blocking) Read(p []byte) (int, error) {
	n, err := b.file.Read(p)
	if errors.Is(err, unix.EAGAIN) {
		err = os.ErrDeadlineExceeded
	}
	return n, err
}

func (b *blocking) Write(p []byte) (int, error) { return b.file.Write(p) }

func (b *blocking) SetReadDeadline(t time.Time) error {
	var limit unix.Timeval // zero is none
	if !t.IsZero() {
		limit = unix.NsecToTimeval(int64(max(time.Until(t), time.Microsecond)))
	}
	return control(b.file, func(fd int) error { return unix.SetsockoptTimeval(fd, unix.SOL_SOCKET, unix.SO_RCVTIMEO, &limit) })
}

// Close ends any Read or Write that waits, which closing the descriptor would not.
func (b *blocking) Close() error {
	_ = control(b.file, func(fd int) error { return unix.Shutdown(fd, unix.SHUT_RDWR) })
	return b.file.Close()
}
