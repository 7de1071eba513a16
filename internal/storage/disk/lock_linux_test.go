package disk_test

import (
	"path/filepath"
	"syscall"
	"testing"

	"tally/internal/storage/disk"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
)

// A child has a copy of every descriptor from its fork until it runs its program.
func TestALockEndsThoughAChildHasItsDescriptor(t *testing.T) {
	name := filepath.Join(t.TempDir(), "lock")
	lock := logtest.Must(disk.OS{}.Lock(name))
	copied := logtest.Must(syscall.Dup(int(lock.(interface{ Fd() uintptr }).Fd())))
	defer func() { _ = syscall.Close(copied) }()
	testkit.Must(t, lock.Close())
	again, err := disk.OS{}.Lock(name)
	testkit.Must(t, err)
	testkit.Must(t, again.Close())
}
