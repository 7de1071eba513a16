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
		stop := t.Skipf
		if os.Getenv("CI") == "true" {
			stop = t.Fatalf
		}
		stop("%s is not on PATH; source tools/install-test-programs.sh to install it", name)
	}
	return path
}
