package bucket

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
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

// Remove durably deletes an object of a folder, or an empty folder within it. It is only for an archive that is being moved.
func Remove(ctx context.Context, b Bucket, name string) error {
	d, f, local := folderOf(b)
	if !local {
		return errors.New("nothing is deleted on a server")
	}
	_, err := detach(ctx, d, func(context.Context) (any, error) {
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
