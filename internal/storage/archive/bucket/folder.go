package bucket

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"tally/internal/storage/disk"
)

// folder keeps each object as a file. The root must exist already: when a volume is not
// mounted, creating its path would put the only copy of the log on the wrong disk.
type folder string

// Files whose names start with a dot are no objects.
const (
	unfinished = ".unfinished-" // it is still being written, or its writer died
	unreadable = ".unreadable-" // it has been replaced
)

const pieceSize = 512 << 10

func (f folder) path(name string) string { return filepath.Join(string(f), filepath.FromSlash(name)) }

func (f folder) checkRoot() error {
	if _, err := os.Stat(string(f)); err != nil {
		return fmt.Errorf("the archive's folder is not there, so create or mount it: %w", err)
	}
	return nil
}

// explain tells a missing object from a missing root.
func (f folder) explain(name string, err error) error {
	if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := f.checkRoot(); err != nil {
		return err
	}
	return fmt.Errorf("%s: %w", name, ErrMissing)
}

func (folder) Remote() bool { return false }

// Create may replace what a racing writer has just put there. A folder keeps no versions, so that costs nothing.
func (f folder) Create(ctx context.Context, name string, data []byte) error {
	if _, err := os.Lstat(f.path(name)); err == nil {
		return ErrExists
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return f.Put(ctx, name, data)
}

func (f folder) Put(ctx context.Context, name string, data []byte) error {
	if err := errors.Join(ctx.Err(), f.checkRoot()); err != nil {
		return err
	}
	top := "."
	if known, ok := ctx.Value(besideKey{}).(string); ok {
		if _, err := os.Stat(f.path(known)); errors.Is(err, fs.ErrNotExist) {
			return ErrMoved
		}
		top = path.Dir(known)
	}
	if err := f.makeBelow(top, path.Dir(name)); err != nil {
		return err
	}
	file, err := os.CreateTemp(f.path(path.Dir(name)), unfinished)
	if err != nil {
		return err
	}
	f.handOver(file, path.Dir(name))
	err = errors.Join(writeInPieces(ctx, file, data), file.Chmod(0o640), file.Sync(), file.Close(), f.keepIfUnreadable(name), ctx.Err())
	if err == nil {
		// A crash before this leaves only an unfinished file, which nothing reads.
		err = os.Rename(file.Name(), f.path(name))
	}
	if err != nil {
		return errors.Join(err, os.Remove(file.Name()))
	}
	return f.syncParents(name)
}

// makeBelow makes a folder and its parents, but not one of those, nor any above it.
func (f folder) makeBelow(top, dir string) error {
	if _, err := os.Stat(f.path(dir)); err == nil || dir == top || dir == "." {
		return err
	}
	if err := f.makeBelow(top, path.Dir(dir)); err != nil {
		return err
	}
	if err := os.Mkdir(f.path(dir), 0o750); !errors.Is(err, fs.ErrExist) {
		return err
	}
	return nil
}

// keepIfUnreadable gives a second name to a file that is about to be replaced unread. It may be another history's, or readable tomorrow.
func (f folder) keepIfUnreadable(name string) error {
	if _, err := os.ReadFile(f.path(name)); !disk.IsUnreadable(err) {
		return nil
	}
	return os.Link(f.path(name), f.path(path.Join(path.Dir(name), unreadable+path.Base(name)+"-"+rand.Text())))
}

// writeInPieces waits for the disk after each piece, so that a log on the same disk never has to wait behind a whole object.
func writeInPieces(ctx context.Context, file *os.File, data []byte) error {
	offset := int64(0)
	for piece := range slices.Chunk(data, pieceSize) {
		if _, err := file.Write(piece); err != nil {
			return err
		}
		if err := disk.WriteOut(file, offset, int64(len(piece))); err != nil && !errors.Is(err, errors.ErrUnsupported) {
			return err
		}
		offset += int64(len(piece))
		noteProgress(ctx)
	}
	return nil
}

func (f folder) Holds(ctx context.Context, name string, data []byte) (bool, error) {
	stored, err := f.Get(ctx, name, 0, int64(len(data))+1)
	if errors.Is(err, ErrMissing) {
		return false, nil
	}
	if err != nil || !bytes.Equal(stored, data) {
		return false, err
	}
	if fromMedium(ctx) {
		return true, nil
	}
	// Whoever put the file there may not have synced it, or its name, yet.
	if err := syncPath(f.path(name)); err != nil {
		return false, err
	}
	err = f.syncParents(name)
	return err == nil, err
}

func (f folder) syncParents(name string) error {
	for name != "." {
		name = path.Dir(name)
		if err := syncPath(f.path(name)); err != nil {
			return err
		}
	}
	return nil
}

func syncPath(name string) error {
	file, err := os.Open(name)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

func (f folder) Get(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	var fsys disk.FS = disk.OS{}
	if fromMedium(ctx) {
		fsys = disk.Uncached{FS: fsys}
	}
	file, err := disk.Open(fsys, f.path(name))
	if err != nil {
		return nil, f.explain(name, err)
	}
	defer func() { _ = file.Close() }()
	if fromMedium(ctx) {
		if err := f.syncParents(name); err != nil && !disk.IsUnsyncable(err) {
			return nil, err
		}
	}
	size, err := file.Size()
	if err != nil {
		return nil, err
	}
	data := make([]byte, max(0, min(length, size-offset)))
	if n, err := file.ReadAt(data, offset); n < len(data) { // Objects are replaced, and never cut, so an early end is the file server's fault.
		return nil, fmt.Errorf("%s gave %d of %d bytes: %w", name, n, len(data), err)
	}
	return data, nil
}

func (f folder) List(_ context.Context, dir string) ([]string, error) {
	files, err := os.ReadDir(f.path(dir))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, f.checkRoot()
	}
	var names []string
	for _, file := range files {
		if !strings.HasPrefix(file.Name(), ".") {
			names = append(names, file.Name())
		}
	}
	return names, err
}
