package testcluster

import (
	"bytes"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
)

// RawCopy copies a folder, and returns what puts the copy back.
func RawCopy(t testing.TB, dir string) (putBack func()) {
	t.Helper()
	kept := filepath.Join(t.TempDir(), "copy")
	testkit.Must(t, exec.CommandContext(t.Context(), "cp", "-a", dir, kept).Run())
	return func() {
		testkit.Must(t, os.RemoveAll(dir))
		testkit.Must(t, exec.CommandContext(t.Context(), "cp", "-a", kept, dir).Run())
	}
}

// VotesMark is the file of a voter's rollback marker.
func (n *Node) VotesMark() string {
	return logtest.Must(filepath.Glob(filepath.Join(n.MarkDir, "*.votes.mark")))[0]
}

// CopyWithMemory plays a hypervisor's snapshot of a stopped voter. Its marks come back through a mapping, which leaves a file's change time alone.
func (n *Node) CopyWithMemory() (revert func()) {
	t := n.cluster.t
	t.Helper()
	putBack, pages := RawCopy(t, n.DataDir), map[string][]byte{}
	for _, path := range logtest.Must(filepath.Glob(filepath.Join(n.MarkDir, "*.mark"))) {
		pages[path] = logtest.Must(os.ReadFile(path))
	}
	return func() {
		putBack()
		for path, page := range pages {
			file := logtest.Must(os.OpenFile(path, os.O_RDWR, 0))
			mapped := logtest.Must(unix.Mmap(int(file.Fd()), 0, len(page), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED))
			if !bytes.Equal(mapped, page) { // A store that faulted the page in would move that time.
				copy(mapped, page)
			}
			testkit.Must(t, errors.Join(unix.Munmap(mapped), file.Close()))
		}
	}
}
