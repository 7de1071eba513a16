//go:build unix

package backup

import (
	"errors"
	"io/fs"
	"os"
	"strings"
	"syscall"

	"tally/internal/storage/store"
)

// HandOver gives what a restore by root has written in a data folder to the node's user, who could not open it otherwise.
// That is the folder's owner, or else the owner of the node's credential. One that was refused has made
// at most the folder, its parents and its lock, and may have been given a folder that is no node's.
func (r Restored) HandOver(data, credential string) error {
	if os.Geteuid() != 0 {
		return nil
	}
	owned := []string{data}
	if len(r.made) > 0 || r.wrote {
		owned = append(owned, credential)
	}
	for _, path := range owned {
		info, err := os.Stat(path)
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		} else if err != nil {
			return err
		} else if owner := info.Sys().(*syscall.Stat_t); owner.Uid != 0 {
			return r.giveTo(data, int(owner.Uid), int(owner.Gid))
		}
	}
	return nil
}

func (r Restored) giveTo(data string, user, group int) error {
	root, err := os.OpenRoot(data) // No link that the user has left may lead out of it.
	if err != nil {
		return err
	}
	defer root.Close()
	for _, dir := range r.made { // The innermost goes first, so the user cannot change the path to the next.
		if err := os.Lchown(dir, user, group); err != nil {
			return err
		}
	}
	return fs.WalkDir(root.FS(), ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		} else if !r.mayHaveWritten(name) {
			if entry.IsDir() {
				return fs.SkipDir
			}
			return nil
		}
		info, err := entry.Info()
		if err != nil || info.Sys().(*syscall.Stat_t).Uid != 0 {
			return err
		}
		return root.Lchown(name, user, group)
	})
}

func (r Restored) mayHaveWritten(name string) bool {
	return name == "." || name == store.LockName || r.wrote && (name == store.RestoringName || belongs(name) || strings.HasPrefix(name, store.SetAsideDir))
}
