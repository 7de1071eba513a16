package disk

import (
	"errors"
	"io/fs"
	"os"
	"syscall"
)

// Uncached is a file system for a reader that vouches for a copy. What it opens for reading is durable, and is read from the medium,
// since the cache may hold bytes that the medium has lost or never got. It cannot reach a file server's cache, nor any off Linux.
type Uncached struct{ FS }

// OpenFile implements FS.
func (u Uncached) OpenFile(name string, flag int) (File, error) {
	f, err := u.FS.OpenFile(name, flag)
	if err != nil || flag != os.O_RDONLY {
		return f, err
	}
	if err := f.Sync(); err != nil && !IsUnsyncable(err) { // Eviction passes over dirty pages.
		return nil, errors.Join(err, f.Close())
	}
	f.Evict(0, 0)
	return f, nil
}

// IsUnsyncable reports a medium that takes no writes, or a system on which a reader may not sync.
func IsUnsyncable(err error) bool {
	return errors.Is(err, syscall.EROFS) || errors.Is(err, syscall.EINVAL) || errors.Is(err, errors.ErrUnsupported) || errors.Is(err, fs.ErrPermission)
}
