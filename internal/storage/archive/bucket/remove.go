package bucket

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"strings"

	"tally/internal/storage/disk"
)

// folderOf gives the folder that a bucket is, if it is one.
func folderOf(b Bucket) (*detached, folder, bool) {
	d, local := b.(*detached)
	if !local {
		return nil, "", false
	}
	f, local := d.inner.(folder)
	return d, f, local
}

// Lock keeps others from taking a folder's lock of that name until unlock, or until the process ends. A server needs none, since nothing is deleted there.
func Lock(b Bucket, name string) (unlock func(), _ error) {
	_, f, local := folderOf(b)
	if !local {
		return func() {}, nil
	}
	lock, err := disk.OS{}.Lock(f.path(name))
	if err != nil {
		return nil, err
	}
	if file, err := os.Open(f.path(name)); err == nil {
		f.handOver(file, path.Dir(name))
		_ = file.Close() // It was only read.
	}
	return func() { _ = lock.Close() }, nil // The file holds nothing.
}

// Remove durably deletes an object of a folder, or a folder within it that holds only unfinished files. It is only for an archive that is being moved.
func Remove(ctx context.Context, b Bucket, name string) error {
	d, f, local := folderOf(b)
	if !local {
		return errors.New("nothing is deleted on a server")
	}
	_, err := detach(ctx, d, func(context.Context) (any, error) {
		files, _ := os.ReadDir(f.path(name)) // An object has none.
		for _, file := range files {
			if strings.HasPrefix(file.Name(), unfinished) { // A writer that still runs then fails, and keeps what it was saving.
				_ = os.Remove(f.path(path.Join(name, file.Name()))) // Otherwise the folder stays.
			}
		}
		if err := os.Remove(f.path(name)); errors.Is(err, fs.ErrNotExist) {
			return nil, f.checkRoot()
		} else if err != nil {
			return nil, err
		}
		return nil, syncPath(f.path(path.Dir(name)))
	})
	return err
}

// CheckApart refuses an object that is one and the same file in two folders, as it is behind a link.
func CheckApart(a, b Bucket, name string) error {
	_, here, local := folderOf(a)
	_, there, alsoLocal := folderOf(b)
	if !local || !alsoLocal {
		return nil
	}
	own, err := os.Stat(here.path(name))
	other, otherErr := os.Stat(there.path(name))
	if err = errors.Join(err, otherErr); err == nil && os.SameFile(own, other) {
		return fmt.Errorf("%s and %s are the same file, so neither is a copy", here.path(name), there.path(name))
	}
	return err
}
