package sweep

import (
	"errors"
	"fmt"
	"io"
	"iter"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// poller is an epoll set. It reports levels, so what one sweep leaves the next one finds.
type poller struct {
	fd     int
	events [1024]unix.EpollEvent
}

func newPoller() (*poller, error) {
	fd, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("create an epoll set: %w", err)
	}
	return &poller{fd: fd}, nil
}

func (p *poller) close() { _ = unix.Close(p.fd) }

func (p *poller) add(fd int) error {
	return unix.EpollCtl(p.fd, unix.EPOLL_CTL_ADD, fd, &unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(fd)})
}

func (p *poller) remove(fd int) { _ = unix.EpollCtl(p.fd, unix.EPOLL_CTL_DEL, fd, nil) }

func (p *poller) watch(fd int, reads, writes bool) error {
	event := unix.EpollEvent{Fd: int32(fd)}
	if reads {
		event.Events |= unix.EPOLLIN
	}
	if writes {
		event.Events |= unix.EPOLLOUT
	}
	return unix.EpollCtl(p.fd, unix.EPOLL_CTL_MOD, fd, &event)
}

// wait returns the sockets that are ready, and whether each has bytes, an end or an error to read.
func (p *poller) wait(timeout time.Duration) iter.Seq2[int, bool] {
	n, _ := unix.EpollWait(p.fd, p.events[:], int(timeout.Milliseconds())) // only a signal can fail it
	return func(yield func(int, bool) bool) {
		for _, event := range p.events[:max(n, 0)] {
			if !yield(int(event.Fd), event.Events != unix.EPOLLOUT) {
				return
			}
		}
	}
}

// sleep asks the kernel directly, since Go's timers can be a millisecond late.
func sleep(d time.Duration) {
	_ = unix.Nanosleep(new(unix.NsecToTimespec(int64(d))), nil) // a signal only ends it early
}

func read(fd int, p []byte) (int, error) {
	n, err := transfer(unix.SYS_READ, fd, p)
	if n == 0 && err == nil {
		return 0, io.EOF
	}
	return withoutWaiting(n, err)
}

func write(fd int, p []byte) (int, error) { return withoutWaiting(transfer(unix.SYS_WRITE, fd, p)) }

// transfer is raw because it never waits. The runtime's monitor would otherwise wake a spare thread for some of these calls.
func transfer(call uintptr, fd int, p []byte) (int, error) {
	n, _, errno := unix.RawSyscall(call, uintptr(fd), uintptr(unsafe.Pointer(unsafe.SliceData(p))), uintptr(len(p)))
	if errno != 0 {
		return 0, errno
	}
	return int(n), nil
}

// withoutWaiting makes a socket that is not ready give no bytes and no error.
func withoutWaiting(n int, err error) (int, error) {
	if errors.Is(err, unix.EAGAIN) || errors.Is(err, unix.EINTR) {
		return 0, nil
	}
	return max(n, 0), err
}

func closeSocket(fd int) { _ = unix.Close(fd) }
