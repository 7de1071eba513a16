//go:build !(amd64 || arm64) || purego

package cacheline

import "unsafe"

func fetch(unsafe.Pointer, uintptr) {}

func claim(unsafe.Pointer, uintptr) {}
