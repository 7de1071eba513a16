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

func run(t *testing.T, name string, args ...string) error {
	return exec.CommandContext(context.WithoutCancel(t.Context()), name, args...).Run() //nolint:gosec // The test names both.
}

// mount mounts an image that a command makes, or skips the test where that is not allowed.
func mount(t *testing.T, image, maker string, args ...string) (dir string) {
	t.Helper()
	dir = t.TempDir()
	if err := errors.Join(run(t, maker, args...), run(t, "mount", "-o", "loop", image, dir)); err != nil {
		t.Skipf("this takes root, mkfs.ext4 and a loop device: %v", err)
	}
	t.Cleanup(func() {
		if err := run(t, "umount", "--lazy", dir); err != nil {
			t.Error(err)
		}
	})
	return dir
}

func mountNew(t *testing.T) (image, dir string) {
	t.Helper()
	image = filepath.Join(t.TempDir(), "image")
	return image, mount(t, image, "mkfs.ext4", "-q", "-b", "4096", image, "32M")
}

// Volatile mounts a small file system. cutPower mounts what its medium has, at another folder.
func Volatile(t *testing.T) (dir string, cutPower func() string) {
	t.Helper()
	image, dir := mountNew(t)
	return dir, func() string { return mount(t, image+".cut", "cp", image, image+".cut") }
}

// Rotting mounts a small file system. rot changes a bit of its medium wherever that has some bytes, and leaves the cache as it is.
func Rotting(t *testing.T) (dir string, rot func(piece []byte)) {
	t.Helper()
	image, dir := mountNew(t)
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
