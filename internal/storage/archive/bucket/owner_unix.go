//go:build unix

package bucket

import (
	"os"
	"path"
	"syscall"
)

// handOver gives a file that root is writing, and the folders above it that are root's, to the owner of the archive's folder.
// The nodes run as that user, and could not read an operator's give-up. Where the file system keeps no such owners, it does nothing.
func (f folder) handOver(file *os.File, dir string) {
	info, err := os.Stat(string(f))
	if err != nil || os.Geteuid() != 0 {
		return
	}
	owner := info.Sys().(*syscall.Stat_t)
	if owner.Uid == 0 {
		return
	}
	root, err := os.OpenRoot(string(f)) // No link that the owner has left may lead out of it.
	if err != nil {
		return
	}
	defer root.Close()
	for ; dir != "."; dir = path.Dir(dir) {
		if info, err := root.Lstat(dir); err == nil && info.IsDir() && info.Sys().(*syscall.Stat_t).Uid == 0 {
			_ = root.Lchown(dir, int(owner.Uid), int(owner.Gid))
		}
	}
	_ = file.Chown(int(owner.Uid), int(owner.Gid))
}
