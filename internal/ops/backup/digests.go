package backup

import (
	"context"
	"crypto/sha256"
	"hash"
	"os"
	"sync"

	"tally/internal/storage/disk"
	"tally/verify"
)

// digestingFS hashes files as they are written, so that a backup need not read itself back for its manifest.
// It must be the only writer of those files.
type digestingFS struct {
	disk.FS
	digests sync.Map // of *digest, by the file's name
}

// digest is the hash of a file's first bytes.
type digest struct {
	mu    sync.Mutex
	hash  hash.Hash // nil once the file was changed other than by appending
	bytes int64
}

func (d *digestingFS) OpenFile(name string, flag int) (disk.File, error) {
	f, err := d.FS.OpenFile(name, flag)
	if err != nil || flag == os.O_RDONLY {
		return f, err
	}
	known, _ := d.digests.LoadOrStore(name, &digest{hash: sha256.New()})
	file := digestedFile{f, known.(*digest)}
	if flag&os.O_TRUNC != 0 {
		file.digest.changedFrom(0)
	}
	return file, nil
}

func (d *digestingFS) Remove(name string) error {
	d.digests.Delete(name)
	return d.FS.Remove(name)
}

func (d *digestingFS) Rename(from, to string) error {
	moved, known := d.digests.LoadAndDelete(from)
	d.digests.Delete(to)
	err := d.FS.Rename(from, to)
	if known && err == nil {
		d.digests.Store(to, moved)
	}
	return err
}

// sum returns the SHA-256 of a finished file of a size. It reads only one that was not written in order.
func (d *digestingFS) sum(ctx context.Context, name string, size int64) (verify.Hash, error) {
	if known, ok := d.digests.Load(name); ok {
		written := known.(*digest)
		written.mu.Lock()
		defer written.mu.Unlock()
		if written.hash != nil && written.bytes == size {
			return verify.Hash(written.hash.Sum(nil)), nil
		}
	}
	return hashFile(ctx, d.FS, name)
}

func (d *digest) changedFrom(offset int64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if offset < d.bytes {
		d.hash = nil
	}
}

type digestedFile struct {
	disk.File
	digest *digest
}

func (f digestedFile) WriteAt(p []byte, offset int64) (int, error) {
	d := f.digest
	d.mu.Lock()
	defer d.mu.Unlock()
	n, err := f.File.WriteAt(p, offset)
	if err != nil || offset != d.bytes {
		d.hash = nil
	} else if d.hash != nil {
		d.hash.Write(p)
		d.bytes += int64(n)
	}
	return n, err
}

func (f digestedFile) Truncate(size int64) error {
	f.digest.changedFrom(size)
	return f.File.Truncate(size)
}

func (f digestedFile) Punch(offset, length int64) {
	f.digest.changedFrom(offset)
	f.File.Punch(offset, length)
}
