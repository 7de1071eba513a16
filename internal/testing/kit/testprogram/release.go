package testprogram

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/gofrs/flock"

	"tally/internal/testing/kit"
)

// The commits of the releases, by the rules and stored formats that each brought.
const (
	Release1 = "536a348"
	Release2 = "9bca2f6"
	Release3 = "9981875a"
	Release4 = "e0dc65d7"
	Release5 = "8b2565ed"
	Release6 = "02f908de"
)

// Releases lists them, oldest first.
var Releases = []string{Release1, Release2, Release3, Release4, Release5, Release6}

// Release returns the path of the tally command as a commit in the repository's history builds it.
// A commit never changes, so all tests on a machine share one build.
func Release(t testing.TB, commit string) string {
	t.Helper()
	testkit.Slow(t)
	cache, err := os.UserCacheDir()
	testkit.Must(t, err)
	dir := filepath.Join(cache, "tally-test-programs", "tally-"+commit)
	testkit.Must(t, os.MkdirAll(dir, 0o700))
	lock := flock.New(filepath.Join(dir, "lock"))
	testkit.Must(t, lock.Lock())
	defer lock.Close()

	program := filepath.Join(dir, "tally")
	if _, err := os.Stat(program); err == nil {
		return program
	}
	if exec.CommandContext(t.Context(), "git", "cat-file", "-e", commit).Run() != nil {
		lack(t, "the repository's history lacks %s", commit)
	}
	const script = `git -C "$(git rev-parse --show-toplevel)" archive "$1" | tar -x -C "$2" &&
		go build -C "$2" -trimpath -buildvcs=false -o "$3.new" ./cmd/tally && mv "$3.new" "$3"`
	if out, err := exec.CommandContext(t.Context(), "sh", "-c", script, "build", commit, t.TempDir(), program).CombinedOutput(); err != nil {
		t.Fatalf("building %s: %v: %s", commit, err, out)
	}
	return program
}
