//go:build !windows

package atomicfile

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
)

// Settle makes files or folders that somebody else wrote durable, with the names and links that lead to them.
// It passes over those that are missing or another user's, and file systems that have nothing to sync.
func Settle(paths ...string) (failures error) {
	done := map[string]bool{}
	for _, path := range paths {
		for _, name := range leadingTo(path) {
			if done[name] {
				continue
			}
			done[name] = true
			err := SyncFolder(name) // It is the same call for a file.
			if !errors.Is(err, fs.ErrPermission) && !errors.Is(err, syscall.EINVAL) && !errors.Is(err, syscall.EROFS) && !errors.Is(err, errors.ErrUnsupported) {
				failures = errors.Join(failures, err)
			}
		}
	}
	return failures
}

// leadingTo lists a path and each folder that has a name on the way to it, without those above a mount point.
func leadingTo(path string) (names []string) {
	given, _ := filepath.Abs(path) // What cannot be resolved fails below, or is missing.
	resolved, _ := filepath.EvalSymlinks(given)
	for _, name := range []string{given, resolved} {
		for below := fs.FileInfo(nil); ; name = filepath.Dir(name) {
			info, err := os.Stat(name)
			if errors.Is(err, fs.ErrNotExist) || err == nil && (!info.IsDir() && !info.Mode().IsRegular() || below != nil && !sameDevice(info, below)) {
				break
			}
			names = append(names, name)
			if below, _ = os.Lstat(name); name == filepath.Dir(name) {
				break
			}
		}
	}
	return names
}

func sameDevice(a, b fs.FileInfo) bool {
	return a.Sys().(*syscall.Stat_t).Dev == b.Sys().(*syscall.Stat_t).Dev
}
