//go:build !linux

package tcp

import "syscall"

func configure(_, _ string, _ syscall.RawConn) error { return nil }
