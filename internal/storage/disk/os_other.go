//go:build !linux

package disk

import (
	"os"
	"syscall"
)

const errCorrupted = syscall.EIO

// WriteOut leaves the work to a later Sync.
func WriteOut(*os.File, int64, int64) error { return nil }

func (f osFile) Size() (int64, error) { return f.sizeByStat() }

func (f osFile) hasItsName() (bool, error) { return f.hasItsNameByStat() }

func (osFile) WriteOut(_, _ int64) {}

func (osFile) Evict(_, _ int64) {}

func (osFile) Allocate(_, _ int64) {}

func (osFile) Punch(_, _ int64) {}

func (osFile) isLastUser() bool { return false }

// Memory is the size of the machine's memory, or 0 if it is unknown.
func Memory() uint64 { return 0 }

func holesIn(os.FileInfo) int64 { return 0 }
