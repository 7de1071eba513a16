package backup

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"

	"tally/internal/storage/disk"
	"tally/internal/storage/roots"
	"tally/internal/storage/store"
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

// checkApart refuses a data folder that is a backup, or in which the restore would delete what no node has written.
func checkApart(fsys disk.FS, dir, data string) error {
	if _, err := disk.ReadFile(fsys, filepath.Join(data, manifestName)); !errors.Is(err, fs.ErrNotExist) {
		return errors.Join(fmt.Errorf("the data folder %s is itself a backup; restore %s into another folder", data, dir), err)
	}
	top, err := fsys.List(data)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	var deleted string
	isNodes := slices.ContainsFunc(top, isOfANode)
	for _, e := range top {
		if !slices.Contains(replaced(), e.Name) {
			continue
		} else if !e.IsDir {
			deleted = filepath.Join(data, e.Name)
			continue
		}
		below, err := fsys.List(filepath.Join(data, e.Name))
		if err != nil {
			return err
		}
		for _, f := range below {
			if deleted, isNodes = filepath.Join(data, e.Name, f.Name), isNodes || isOfANode(f); f.IsDir {
				return fmt.Errorf("the restore would delete the folder %s, which no node makes; check that %s is the data folder, and if so move that out of it first", deleted, data)
			}
		}
	}
	if deleted != "" && !isNodes {
		return fmt.Errorf("the restore would delete %s, but no node has run in %s; name the node's data folder, or an empty one", deleted, data)
	}
	return err
}

// missingFolders lists a folder and its parents, up to the first that is there.
func missingFolders(fsys disk.FS, dir string) []string {
	if _, err := fsys.List(dir); !errors.Is(err, fs.ErrNotExist) || dir == filepath.Dir(dir) {
		return nil
	}
	return append([]string{dir}, missingFolders(fsys, filepath.Dir(dir))...)
}

// isOfANode reports a file that shows its folder to be a node's, whatever else that has lost.
func isOfANode(f disk.Info) bool {
	return !f.IsDir && (store.IsOwnFile(f.Name) || roots.IsFile(f.Name) || filepath.Ext(f.Name) == ".snap")
}
