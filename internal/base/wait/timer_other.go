//go:build !linux

package wait

import "time"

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
