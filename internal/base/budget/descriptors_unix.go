//go:build unix

package budget

import (
	"math"
	"syscall"
)

// descriptorLimit reads the soft limit, which Go has raised as far as it can.
func descriptorLimit() (int64, error) {
	var limit syscall.Rlimit
	err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit)
	return int64(min(limit.Cur, math.MaxInt32)), err
}
