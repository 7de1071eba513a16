package store

import (
	"crypto/rand"
	"io"
	"os"
	"path/filepath"
)

// A start and a prune only write over what is there. A file system that copies on write needs room even for that,
// so there a file holds some back. The log takes whatever is freed, so it is spent a step at a time.
const (
	spareName  = "spare"
	spareBytes = 64 << 20
	spareStep  = 4 << 20
)

// keepSpare fills the spare file, if the disk needs one and has ample room. Random bytes cannot be compressed.
func (s *Store) keepSpare() {
	fsys := s.options.FS
	if space, err := fsys.Space(s.options.Dir); err != nil || !space.CopyOnWrite || space.Free < 2*spareBytes {
		return
	}
	f, err := fsys.OpenFile(s.path(spareName), os.O_RDWR|os.O_CREATE)
	if err != nil {
		return // It is tried again later.
	}
	defer func() { _ = f.Close() }()
	// A file system may free a piece only once no part of it is in use, so each step is synced by itself.
	for size, err := f.Size(); err == nil && size < spareBytes; size += spareStep {
		if _, err = io.CopyN(io.NewOffsetWriter(f, size), rand.Reader, spareStep); err == nil {
			err = f.Sync()
		}
	}
}

// spendSpare gives one step of the spare file back, and reports whether there was any.
func spendSpare(o Options) bool {
	f, err := o.FS.OpenFile(filepath.Join(o.Dir, spareName), os.O_RDWR)
	if err != nil {
		return false
	}
	defer func() { _ = f.Close() }()
	size, err := f.Size()
	return err == nil && size > 0 && f.Truncate(max(0, size-spareStep)) == nil && f.Sync() == nil
}
