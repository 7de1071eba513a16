package bucket

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"strings"
	"syscall"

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

// emptying begins the name of the folder through which one Remover deletes.
const emptying = ".emptying-"

// ErrOusted means that a Remover may delete nothing more.
var ErrOusted = errors.New("another tally archive move has taken over; let it finish, and then look at both places")

// Remover deletes the objects of an archive that is being moved. It first renames each into a folder of its own, so it is
// powerless once anybody has removed that folder. That needs no lock, and holds however long its process was paused.
type Remover struct {
	calls *detached
	f     folder
	own   string
}

// NewRemover becomes the only Remover of the objects in one folder of a bucket.
func NewRemover(ctx context.Context, b Bucket, dir string) (*Remover, error) {
	d, f, local := folderOf(b)
	if !local {
		return nil, errors.New("nothing is deleted on a server")
	}
	r := &Remover{d, f, path.Join(dir, emptying+rand.Text())}
	return detach(ctx, d, func(context.Context) (*Remover, error) {
		if err := os.Mkdir(f.path(r.own), 0o750); err != nil {
			return nil, err
		}
		return r, f.oust(dir, r.own)
	})
}

// Oust ends the work of every Remover of a folder. Whatever is read there afterwards, none of them deletes.
func Oust(ctx context.Context, b Bucket, dir string) error {
	d, f, local := folderOf(b)
	if !local {
		return nil
	}
	_, err := detach(ctx, d, func(context.Context) (any, error) {
		// A host may remember an earlier listing of a network folder, until it changes that folder itself.
		if err := os.Mkdir(f.path(path.Join(dir, emptying+rand.Text())), 0o750); err != nil {
			return nil, err
		}
		return nil, f.oust(dir, "")
	})
	return err
}

// oust deletes only what a Remover had found to have another copy.
func (f folder) oust(dir, spared string) error {
	files, err := os.ReadDir(f.path(dir))
	for _, file := range files {
		if name := path.Join(dir, file.Name()); strings.HasPrefix(file.Name(), emptying) && name != spared {
			err = errors.Join(err, os.RemoveAll(f.path(name)))
		}
	}
	return err
}

// Remove durably deletes an object. A crash may leave it in the Remover's folder, which the next one removes.
func (r *Remover) Remove(ctx context.Context, name string) error {
	_, err := detach(ctx, r.calls, func(context.Context) (any, error) {
		taken := r.f.path(path.Join(r.own, rand.Text()))
		if err := os.Rename(r.f.path(name), taken); err != nil {
			if _, gone := os.Stat(r.f.path(r.own)); errors.Is(gone, fs.ErrNotExist) {
				return nil, cmp.Or(r.f.checkRoot(), ErrOusted)
			} else if errors.Is(err, fs.ErrNotExist) {
				return nil, nil
			}
			return nil, err
		}
		return nil, errors.Join(os.RemoveAll(taken), syncPath(r.f.path(path.Dir(name))))
	})
	return err
}

// RemoveFolder deletes a folder, unless it holds anything but unfinished files.
func (r *Remover) RemoveFolder(ctx context.Context, dir string) {
	_, _ = detach(ctx, r.calls, func(context.Context) (any, error) { // The folder then stays.
		files, _ := os.ReadDir(r.f.path(dir))
		for _, file := range files {
			if strings.HasPrefix(file.Name(), unfinished) { // A writer that still runs then fails, and keeps what it was saving.
				_ = os.Remove(r.f.path(path.Join(dir, file.Name())))
			}
		}
		if err := syscall.Rmdir(r.f.path(dir)); err != nil {
			return nil, err
		}
		return nil, syncPath(r.f.path(path.Dir(dir)))
	})
}

// Close removes the Remover's own folder.
func (r *Remover) Close(ctx context.Context) { r.RemoveFolder(context.WithoutCancel(ctx), r.own) }

// ErrInMemory means that a folder would not outlast a power cut.
var ErrInMemory = errors.New("lies in memory, so it is no copy of what is on a disk")

// CheckLasting refuses an object or a folder that lies in memory.
func CheckLasting(ctx context.Context, b Bucket, name string) error {
	d, f, local := folderOf(b)
	if !local {
		return nil
	}
	space, err := detach(ctx, d, func(context.Context) (disk.Space, error) { return disk.OS{}.Space(f.path(name)) })
	if space.InMemory {
		return fmt.Errorf("%s %w", f.path(name), ErrInMemory)
	} else if errors.Is(err, errors.ErrUnsupported) {
		return nil
	}
	return f.explain(name, err)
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
