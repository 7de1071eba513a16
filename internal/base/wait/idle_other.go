//go:build !linux

package wait

import "runtime"

// Idle lets all goroutines that are ready run first.
func Idle() { runtime.Gosched() }
