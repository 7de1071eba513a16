//go:build !linux

package wait

// Timer calls a function when it is due.
type Timer = RuntimeTimer

// NewTimer returns a timer that is not set. It calls due on a goroutine of its own.
func NewTimer(due func()) (*Timer, error) { return NewRuntimeTimer(due), nil }
