package disktest

import (
	"errors"
	"path/filepath"

	"tally/internal/storage/disk"
)

// CopyUnsynced returns a new disk with a copy of a folder that is only in its cache, as cp and mv leave it.
func CopyUnsynced(from disk.FS, dir string) (*disk.Mem, error) {
	to := disk.NewMem()
	return to, copyFolder(from, to, dir)
}

func copyFolder(from, to disk.FS, dir string) error {
	entries, err := from.List(dir)
	err = errors.Join(err, to.MkdirAll(dir))
	for _, e := range entries {
		if name := filepath.Join(dir, e.Name); e.IsDir {
			err = errors.Join(err, copyFolder(from, to, name))
		} else {
			err = errors.Join(err, copyFile(from, to, name))
		}
	}
	return err
}

func copyFile(from, to disk.FS, name string) error {
	data, err := disk.ReadFile(from, name)
	if err != nil {
		return err
	}
	f, err := disk.Create(to, name)
	if err != nil {
		return err
	}
	_, err = f.WriteAt(data, 0)
	return errors.Join(err, f.Close())
}
