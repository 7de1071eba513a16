package wait

import (
	"errors"
	"fmt"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Timer calls a function when it is due. Go's own timers can be a millisecond late, and wake a thread when they are moved forward.
// Its system calls never wait. They are raw, since any other may wake the runtime's monitor.
type Timer struct {
	file *os.File
	raw  syscall.RawConn
}

// NewTimer returns a timer that is not set. It calls due on a goroutine of its own. If due is nil, the timer is for Sleep.
func NewTimer(due func()) (*Timer, error) {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("create a timer: %w", err)
	}
	t := &Timer{file: os.NewFile(uintptr(fd), "timerfd")}
	if t.raw, err = t.file.SyscallConn(); err != nil {
		return nil, errors.Join(err, t.file.Close())
	}
	if due != nil {
		go t.serve(due)
	}
	return t, nil
}

func (t *Timer) serve(due func()) {
	for t.raw.Read(expired) == nil {
		due()
	}
}

// Reset makes the timer due after d, in place of any earlier setting.
func (t *Timer) Reset(d time.Duration) {
	_ = t.raw.Control(func(fd uintptr) { arm(fd, d) }) // A closed timer stays closed.
}

// Sleep returns after d, or once the timer is closed.
func (t *Timer) Sleep(d time.Duration) {
	armed := false
	_ = t.raw.Read(func(fd uintptr) (done bool) {
		if armed {
			return expired(fd)
		}
		arm(fd, d) // Read forgets an expiry from before it began.
		armed = true
		return false
	})
}

func arm(fd uintptr, d time.Duration) {
	setting := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(max(d, 1)))} // Zero would disarm it.
	if _, _, errno := unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, fd, 0, uintptr(unsafe.Pointer(&setting)), 0, 0, 0); errno != 0 {
		panic(fmt.Sprintf("set an open timer: %v", errno))
	}
}

func expired(fd uintptr) bool {
	var times uint64
	_, _, errno := unix.RawSyscall(unix.SYS_READ, fd, uintptr(unsafe.Pointer(&times)), unsafe.Sizeof(times))
	return errno == 0
}

// Close frees the timer. A call that has just become due may still be made.
func (t *Timer) Close() { _ = t.file.Close() }
