//go:build !linux

package wait

import (
	"sync/atomic"
	"time"
)

// InKernel is false here, so no Bell calls these.
func sleepWhile(*atomic.Uint32, uintptr, time.Duration) bool { return false }
func wakeSleeper(*atomic.Uint32)                             {}

// Timer calls a function when it is due.
type Timer struct{ timer *time.Timer }

// NewTimer returns a timer that is not set. It calls due on a goroutine of its own.
func NewTimer(due func()) (*Timer, error) {
	t := &Timer{time.AfterFunc(time.Hour, due)}
	t.timer.Stop()
	return t, nil
}

// Reset makes the timer due after d, in place of any earlier setting.
func (t *Timer) Reset(d time.Duration) { t.timer.Reset(d) }

// Close frees the timer. A call that has just become due may still be made.
func (t *Timer) Close() { t.timer.Stop() }
