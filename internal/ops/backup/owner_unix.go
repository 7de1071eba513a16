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
// That is the folder's owner, or else the owner of the node's credential.
func HandOver(data, credential string) error {
	if os.Geteuid() != 0 {
		return nil
	}
	for _, path := range []string{data, credential} {
		info, err := os.Stat(path)
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		} else if err != nil {
			return err
		} else if owner := info.Sys().(*syscall.Stat_t); owner.Uid != 0 {
			return giveTo(data, int(owner.Uid), int(owner.Gid))
		}
	}
	return nil
}

func giveTo(data string, user, group int) error {
	root, err := os.OpenRoot(data) // No link that the user has left may lead out of it.
	if err != nil {
		return err
	}
	defer root.Close()
	return fs.WalkDir(root.FS(), ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		} else if written := name == "." || name == store.LockName || name == store.RestoringName || belongs(name); !written && !strings.HasPrefix(name, store.SetAsideDir) {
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
