package disk

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
)

// TempSuffix ends the name of a file that WriteFile has not finished.
const TempSuffix = ".tmp"

// Open opens a file for reading.
func Open(fsys FS, name string) (File, error) {
	return fsys.OpenFile(name, os.O_RDONLY)
}

// Create opens a file for reading and writing, making or emptying it.
func Create(fsys FS, name string) (File, error) {
	return fsys.OpenFile(name, os.O_RDWR|os.O_CREATE|os.O_TRUNC)
}

// ReadFile returns the whole of a file.
func ReadFile(fsys FS, name string) ([]byte, error) {
	f, err := Open(fsys, name)
	if err != nil {
		return nil, err
	}
	defer func() { _ = f.Close() }()
	size, err := f.Size()
	if err != nil {
		return nil, err
	}
	data := make([]byte, size)
	if _, err := io.ReadFull(io.NewSectionReader(f, 0, size), data); err != nil {
		return nil, &fs.PathError{Op: "read", Path: name, Err: err}
	}
	return data, nil
}

// WriteFile replaces a file durably. A crash leaves the old contents or the new.
func WriteFile(fsys FS, name string, data []byte) error {
	return WriteWith(fsys, name, func(w io.Writer) error {
		_, err := w.Write(data)
		return err
	})
}

// WriteWith is WriteFile for contents that fill produces piece by piece.
func WriteWith(fsys FS, name string, fill func(io.Writer) error) error {
	temp := name + TempSuffix
	f, err := Create(fsys, temp)
	if err != nil {
		return err
	}
	err = fill(&evenWriter{fs: fsys, file: f, name: temp})
	if err == nil {
		err = f.Sync()
	}
	if err = errors.Join(err, f.Close()); err == nil {
		err = fsys.Rename(temp, name)
	}
	if err != nil {
		_ = fsys.Remove(temp) // A full disk should not stay fuller for the attempt.
		return err
	}
	return fsys.SyncDir(filepath.Dir(name))
}

// Overwrite durably writes data over the start of a file, making it if need be. Unlike WriteFile it
// needs no free space once the file is long enough, but a crash may leave old and new sectors mixed.
func Overwrite(fsys FS, name string, data []byte) error {
	f, err := fsys.OpenFile(name, os.O_RDWR|os.O_CREATE)
	if err != nil {
		return err
	}
	if _, err = f.WriteAt(data, 0); err == nil {
		err = f.Sync()
	}
	if err = errors.Join(err, f.Close()); err != nil {
		return err
	}
	return fsys.SyncDir(filepath.Dir(name))
}

// Piece is the least of a bulk write that goes to the disk at a time.
const Piece = 256 << 10

// Drain takes a range of a file to the disk, piece by piece. Left to the final sync, a large file would reach the disk
// in one burst, and a voter's syncs would queue behind it. It promises nothing about durability.
func Drain(fsys FS, name string, offset, length int64) {
	// The file is opened anew, so that a write error that the wait meets is still reported to the writer's sync.
	f, err := Open(fsys, name)
	if err != nil {
		return
	}
	defer func() { _ = f.Close() }()
	const step = 4 * Piece
	for end := offset + length; offset < end; offset += step {
		f.WriteOut(offset, min(step, end-offset))
	}
}

// evenWriter drains each piece as it is written.
type evenWriter struct {
	fs       FS
	file     File
	name     string
	out, end int64
}

func (w *evenWriter) Write(p []byte) (int, error) {
	n, err := w.file.WriteAt(p, w.end)
	w.end += int64(n)
	if whole := w.end - w.end%Piece; whole > w.out {
		Drain(w.fs, w.name, w.out, whole-w.out)
		w.out = whole
	}
	return n, err
}

// RemoveAll durably deletes a folder and all that it holds. A missing folder is no error.
func RemoveAll(fsys FS, dir string) error {
	entries, err := fsys.List(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	for _, e := range entries {
		if name := filepath.Join(dir, e.Name); e.IsDir {
			err = RemoveAll(fsys, name)
		} else {
			err = fsys.Remove(name)
		}
		if err != nil {
			return err
		}
	}
	if err := fsys.Remove(dir); err != nil {
		return err
	}
	return fsys.SyncDir(filepath.Dir(dir))
}
