package backup

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"

	"tally/internal/storage/disk"
)

// errNoFolder is for a script's unset variable, which would otherwise pass for a new folder and mean the current one.
var errNoFolder = errors.New("the backup's folder has no name")

// checkOutside refuses a place for a backup that a restore of the node would delete.
func checkOutside(dir, data string) error {
	if dir == "" {
		return errNoFolder
	}
	for _, name := range replaced() {
		if within := resolve(filepath.Join(data, name)); strings.HasPrefix(resolve(dir)+string(filepath.Separator), within+string(filepath.Separator)) {
			return fmt.Errorf("%s lies in the node's own %s, which a restore deletes; choose a folder outside it", dir, within)
		}
	}
	return nil
}

// resolve follows the links in as much of a path as exists.
func resolve(path string) string {
	path, _ = filepath.Abs(path) // Without a working folder, nothing can be written to a relative path either.
	if resolved, err := filepath.EvalSymlinks(path); err == nil {
		return resolved
	} else if parent := filepath.Dir(path); parent != path && path != "" {
		return filepath.Join(resolve(parent), filepath.Base(path))
	}
	return path
}

// checkApart refuses a data folder that is a backup, or has one among what the restore would delete, under whatever path.
func checkApart(fsys disk.FS, dir, data string) error {
	if _, err := disk.ReadFile(fsys, filepath.Join(data, manifestName)); !errors.Is(err, fs.ErrNotExist) {
		return errors.Join(fmt.Errorf("the data folder %s is itself a backup; restore %s into another folder", data, dir), err)
	}
	return refuseBackupsIn(fsys, data, func(name string) bool { return slices.Contains(replaced(), name) })
}

func refuseBackupsIn(fsys disk.FS, dir string, deleted func(name string) bool) error {
	entries, err := fsys.List(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, e := range entries {
		if e.Name == manifestName {
			return fmt.Errorf("the restore would delete the backup in %s; move that out of the data folder first", dir)
		} else if e.IsDir && deleted(e.Name) {
			err = errors.Join(err, refuseBackupsIn(fsys, filepath.Join(dir, e.Name), func(string) bool { return true }))
		}
	}
	return err
}
