//go:build unix

package disk

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// Lock implements FS.
func (OS) Lock(name string) (io.Closer, error) {
	f, err := os.OpenFile(filepath.Clean(name), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	err = unix.Flock(int(f.Fd()), unix.LOCK_EX|unix.LOCK_NB)
	if errors.Is(err, unix.EWOULDBLOCK) {
		err = ErrLocked
	}
	if err != nil {
		_ = f.Close()
		return nil, &fs.PathError{Op: "lock", Path: name, Err: err}
	}
	return lockedFile{f}, nil
}

type lockedFile struct{ *os.File }

// Close unlocks first. A child that is being started has a copy of the descriptor, and would keep the lock.
func (f lockedFile) Close() error {
	_ = unix.Flock(int(f.Fd()), unix.LOCK_UN) // It fails only if the file is closed, which Close reports.
	return f.File.Close()
}

// Space implements FS.
func (OS) Space(dir string) (Space, error) {
	var stat unix.Statfs_t
	if err := unix.Statfs(dir, &stat); err != nil {
		return Space{}, &fs.PathError{Op: "statfs", Path: dir, Err: err}
	}
	inMemory := uint32(stat.Type) == tmpfs || uint32(stat.Type) == ramfs
	return Space{
		Free: stat.Bavail * blockSize(&stat), Total: stat.Blocks * blockSize(&stat),
		FreeInodes: stat.Ffree, TotalInodes: stat.Files, CopyOnWrite: copiesOnWrite(uint32(stat.Type)), InMemory: inMemory, Lasting: !inMemory,
	}, nil
}

const tmpfs, ramfs = 0x01021994, 0x858458f6

// copiesOnWrite knows such file systems by the numbers that Linux gives them.
func copiesOnWrite(kind uint32) bool {
	const btrfs, zfs, bcachefs = 0x9123683e, 0x2fc12fc1, 0xca451a4e
	return kind == btrfs || kind == zfs || kind == bcachefs
}
