package disktest

import (
	"bytes"
	"context"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
)

// Rotting mounts a small file system, or skips the test where that is not allowed.
// rot changes a bit of its medium wherever that has some bytes, and leaves the cache as it is.
func Rotting(t *testing.T) (dir string, rot func(piece []byte)) {
	t.Helper()
	image, dir := filepath.Join(t.TempDir(), "image"), t.TempDir()
	run := func(name string, args ...string) error {
		return exec.CommandContext(context.WithoutCancel(t.Context()), name, args...).Run() //nolint:gosec // The test names both.
	}
	if err := errors.Join(run("mkfs.ext4", "-q", "-b", "4096", image, "32M"), run("mount", "-o", "loop", image, dir)); err != nil {
		t.Skipf("this takes root, mkfs.ext4 and a loop device: %v", err)
	}
	t.Cleanup(func() {
		if err := run("umount", "--lazy", dir); err != nil {
			t.Error(err)
		}
	})
	return dir, func(piece []byte) {
		t.Helper()
		medium, err := os.ReadFile(filepath.Clean(image))
		file, unopened := os.OpenFile(filepath.Clean(image), os.O_WRONLY, 0)
		if err != nil || unopened != nil || !bytes.Contains(medium, piece) {
			t.Fatalf("%q is not on the medium: %v", piece, errors.Join(err, unopened))
		}
		for at := 0; bytes.Contains(medium[at:], piece) && err == nil; at++ {
			at += bytes.Index(medium[at:], piece)
			_, err = file.WriteAt([]byte{piece[0] ^ 1}, int64(at))
		}
		if err := errors.Join(err, file.Close()); err != nil {
			t.Fatal(err)
		}
	}
}
