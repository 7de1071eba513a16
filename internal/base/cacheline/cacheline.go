// Package cacheline asks the processor for memory ahead of its use. Unlike a read, such a hint holds up
// nothing while the memory comes. A hint changes no value, and may name memory that another goroutine writes.
package cacheline

import "unsafe"

// Size is the bytes that a processor fetches at once.
const Size = 64

// Fetch asks for the line in which a value starts.
func Fetch[T any](p *T) { fetch(unsafe.Pointer(p), 1) } //nolint:gosec // The address is only a hint.

// FetchAll asks for all of a slice.
func FetchAll[T any](s []T) {
	if len(s) > 0 {
		fetch(unsafe.Pointer(&s[0]), uintptr(len(s))*unsafe.Sizeof(s[0])) //nolint:gosec // The address is only a hint.
	}
}

// Claim asks for the room that a slice's next few appends will fill, to write it. Another processor may have read that room last.
func Claim[T any](s []T, ahead, count int) {
	if from := len(s) + ahead; from+count <= cap(s) {
		claim(unsafe.Pointer(&s[:cap(s)][from]), uintptr(count)*unsafe.Sizeof(s[0])) //nolint:gosec // The address is only a hint.
	}
}
