//go:build (amd64 || arm64) && !purego

package cacheline

import "unsafe"

// fetch needs at least one byte.
//
//go:noescape
func fetch(p unsafe.Pointer, bytes uintptr)

//go:noescape
func claim(p unsafe.Pointer, bytes uintptr)
