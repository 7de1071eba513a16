// Package marktest gives tests a place for rollback markers.
package marktest

import (
	"os"
	"testing"
)

// Dir returns a new memory-backed folder, which is removed when the test ends.
func Dir(t testing.TB) string {
	t.Helper()
	dir, err := os.MkdirTemp("/dev/shm", "tally-test-") //nolint:usetesting // t.TempDir may be on a disk.
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = os.RemoveAll(dir) })
	return dir
}
