package disk_test

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"tally/internal/storage/disk"
	testkit "tally/internal/testing/kit"
)

// The limit is the whole process's, so this test runs beside no other.
func TestRunningOutOfDescriptorsIsNoFailureOfTheDisk(t *testing.T) {
	dir := t.TempDir()
	testkit.Must(t, disk.OS{}.SyncDir(dir)) // The runtime opens its own descriptors with the first file.
	var usual syscall.Rlimit
	testkit.Must(t, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &usual))
	for name, call := range map[string]func() error{
		"opening a file": func() error {
			f, err := disk.OS{}.OpenFile(filepath.Join(dir, "segment"), os.O_CREATE|os.O_RDWR)
			if err != nil {
				return err
			}
			return f.Close()
		},
		"syncing a folder": func() error { return disk.OS{}.SyncDir(dir) },
		"listing a folder": func() error { _, err := disk.OS{}.List(dir); return err },
	} {
		restored := make(chan error)
		testkit.Must(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Max: usual.Max}))
		time.AfterFunc(100*time.Millisecond, func() { restored <- syscall.Setrlimit(syscall.RLIMIT_NOFILE, &usual) })
		err := call()
		if testkit.Must(t, <-restored); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}
