// Package atomicfile replaces small files, such as credentials and settings, so that a reader or a crash
// sees the old content or the new and never a mix. Files inside a data folder go through package disk instead.
package atomicfile

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
)

// Write durably replaces path with data, creating its folder if needed.
func Write(path string, data []byte, mode fs.FileMode) error {
	return WriteAfter(path, data, mode, func() error { return nil })
}

// WriteAfter is Write with a step that must come first. It takes that step only once the data has found room on the disk.
func WriteAfter(path string, data []byte, mode fs.FileMode, first func() error) error {
	// The rename would put a file in the place of a link or a device, such as /dev/null.
	if target, err := filepath.EvalSymlinks(path); err == nil {
		path = target
	}
	if info, err := os.Lstat(path); err == nil && !info.Mode().IsRegular() {
		return fmt.Errorf("%s is not a plain file", path)
	}
	dir := filepath.Dir(path)
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	file, err := os.CreateTemp(dir, "."+filepath.Base(path)+".*")
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	if err = errors.Join(err, file.Chmod(mode), file.Sync(), file.Close()); err == nil {
		err = first()
	}
	if err == nil {
		err = os.Rename(file.Name(), path)
	}
	if err != nil {
		return errors.Join(err, os.Remove(file.Name()))
	}
	return SyncFolder(dir)
}
