//go:build !linux

package child

import "syscall"

// Nodes run only on Linux, and a child says so itself.
func attributes() *syscall.SysProcAttr { return nil }

func (*Process) wake() {}
