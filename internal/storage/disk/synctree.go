package disk

import (
	"errors"
	"io/fs"
	"path/filepath"
	"syscall"
)

// SyncTree makes durable all that can be read in a folder. Whoever starts to rely on files that it did not sync itself calls
// this first: cp and mv sync nothing, and neither does a process that is killed. Of links, it follows only the folder's own.
func SyncTree(fsys FS, dir string) error { return syncTree(fsys, dir, true) }

func syncTree(fsys FS, dir string, top bool) error {
	entries, err := fsys.List(dir)
	if err != nil {
		return err
	}
	for _, e := range entries {
		var err error
		switch name := filepath.Join(dir, e.Name); {
		case e.IsDir || top && e.Special == fs.ModeSymlink:
			if err = syncTree(fsys, name, false); errors.Is(err, syscall.ENOTDIR) {
				err = syncFile(fsys, name)
			}
		case e.Special == 0:
			err = syncFile(fsys, name)
		}
		// Nothing rests on what has gone meanwhile, or is another user's, as lost+found is.
		if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, fs.ErrPermission) {
			return err
		}
	}
	return fsys.SyncDir(dir)
}

func syncFile(fsys FS, name string) error {
	f, err := Open(fsys, name)
	if err != nil {
		return err
	}
	if err = f.Sync(); err != nil {
		f.Evict(0, 0) // The next sync would succeed, with the cache still showing what the disk never got.
	}
	return errors.Join(err, f.Close())
}
