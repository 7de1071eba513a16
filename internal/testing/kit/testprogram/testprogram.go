// Package testprogram finds the outside programs that some tests use.
package testprogram

import (
	"os"
	"os/exec"
	"testing"
)

// Find returns a program's path. Without the program it skips the test, or fails it if CI is "true".
func Find(t testing.TB, name string) string {
	t.Helper()
	path, err := exec.LookPath(name)
	if err != nil {
		lack(t, "%s is not on PATH; source tools/install-test-programs.sh to install it", name)
	}
	return path
}

func lack(t testing.TB, format string, args ...any) {
	t.Helper()
	if os.Getenv("CI") == "true" {
		t.Fatalf(format, args...)
	}
	t.Skipf(format, args...)
}
