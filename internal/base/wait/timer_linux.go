package wait

import (
	"fmt"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// Timer calls a function when it is due. Go's own timers can be a millisecond late, and wake a thread when they are moved forward.
type Timer struct {
	file *os.File

	mu sync.Mutex
	fd int // -1 once it is stopped
}

// NewTimer returns a timer that is not set. It calls due on a goroutine of its own.
func NewTimer(due func()) (*Timer, error) {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("create a timer: %w", err)
	}
	t := &Timer{file: os.NewFile(uintptr(fd), "timerfd"), fd: fd}
	go func() {
		expirations := make([]byte, 8)
		for {
			if _, err := t.file.Read(expirations); err != nil {
				return
			}
			due()
		}
	}()
	return t, nil
}

// Reset makes the timer due after d, in place of any earlier setting.
func (t *Timer) Reset(d time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.fd < 0 {
		return
	}
	// Zero would disarm it.
	if err := unix.TimerfdSettime(t.fd, 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(max(d, 1)))}, nil); err != nil {
		panic(fmt.Sprintf("set an open timer: %v", err))
	}
}

// Close frees the timer. A call that has just become due may still be made.
func (t *Timer) Close() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.fd = -1
	_ = t.file.Close()
}
