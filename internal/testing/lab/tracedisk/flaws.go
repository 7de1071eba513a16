package tracedisk

import (
	"cmp"
	"encoding/json"
	"errors"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"syscall"
)

// Flaw is a kind of fault at one place of a traced disk.
type Flaw string

// The kinds are also the names of their files in the control folder.
const (
	// Unreadable fails each read of the place's page, and so each write of a part of it. The bytes stay as they are.
	Unreadable Flaw = "unreadable"
	// Rotten is a flipped bit of the medium, which the cache hides until the node evicts it.
	Rotten Flaw = "rotten"
)

// Place is a byte of a file.
type Place struct {
	Path   string
	Offset int64
}

// Impose gives a running node's disk a flaw.
func (c Control) Impose(flaw Flaw, at Place) error {
	text, err := json.Marshal(at)
	path := filepath.Join(c.Dir, string(flaw))
	return errors.Join(err, os.WriteFile(path+".new", text, 0o600), os.Rename(path+".new", path))
}

// MakeReadable ends [Unreadable].
func (c Control) MakeReadable() error { return os.Remove(filepath.Join(c.Dir, string(Unreadable))) }

// DropCache lets a [Rotten] bit show, if it does not yet.
func (c Control) DropCache() error {
	at, rotten := c.placeOf(Rotten)
	if !rotten || errors.Is(os.Remove(filepath.Join(c.Dir, string(Rotten))), fs.ErrNotExist) { // Whoever removes the file flips the bit.
		return nil
	}
	file, err := os.OpenFile(at.Path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	one := make([]byte, 1)
	if _, err = file.ReadAt(one, at.Offset); err == nil {
		_, err = file.WriteAt([]byte{one[0] ^ 1}, at.Offset)
	}
	return errors.Join(err, file.Close())
}

func (c Control) placeOf(flaw Flaw) (at Place, imposed bool) {
	text, err := os.ReadFile(filepath.Join(c.Dir, string(flaw)))
	imposed = err == nil && json.Unmarshal(text, &at) == nil
	return at, imposed
}

// flawedPage is the start of this file's page with a flaw, if a range touches that.
func (f *file) flawedPage(flaw Flaw, offset, length int64) (page int64, touched bool) {
	if f.view == nil {
		return 0, false
	}
	at, imposed := Control{Dir: f.fs.control}.placeOf(flaw)
	page = at.Offset / pageBytes * pageBytes
	if !imposed || page+pageBytes <= offset || page-offset >= length {
		return 0, false
	}
	info, err := os.Stat(at.Path)
	return page, err == nil && inodeOf(info) == f.inode
}

func (f *file) ReadAt(p []byte, offset int64) (int, error) {
	if _, touched := f.flawedPage(Unreadable, offset, int64(len(p))); touched {
		return 0, &fs.PathError{Op: "read", Path: f.view.Name(), Err: syscall.EIO}
	}
	return f.File.ReadAt(p, offset)
}

// checkWritable fails a write for which the kernel would have to read an unreadable page.
func (f *file) checkWritable(offset, length int64) error {
	if page, touched := f.flawedPage(Unreadable, offset, length); touched && (page < offset || offset+length < page+pageBytes) {
		return &fs.PathError{Op: "write", Path: f.view.Name(), Err: syscall.EIO}
	}
	return nil
}

func (f *file) Evict(offset, length int64) {
	if _, touched := f.flawedPage(Rotten, offset, cmp.Or(length, math.MaxInt64)); touched {
		_ = Control{Dir: f.fs.control}.DropCache() // A bit that cannot be flipped only spares the node.
	}
	f.File.Evict(offset, length)
}
