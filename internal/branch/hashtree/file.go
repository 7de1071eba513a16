// Package hashtree keeps sorted tables in one file, and takes the disk's word for nothing.
//
// Each table is a copy-on-write B-tree whose pointers hold the hash of what they lead to, and the roots are in memory.
// So a transaction sees exactly what was last committed, absent keys included, or ends with ErrDamaged.
// Only Open must believe the disk: it finds some whole commit, but cannot know that it is the newest.
package hashtree

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync"

	"tally/internal/base/atomicfile"
)

// ErrDamaged means that the disk did not give back what was written.
var ErrDamaged = errors.New("the file is damaged")

// File is safe for concurrent use. Reads never wait for a write.
type File struct {
	disk *os.File

	writing  sync.Mutex
	space    space
	replaced *commit // the one before the newest, whose pages the next write may take
	failed   error   // after a failed write, nobody knows which header the disk has

	mu     sync.Mutex
	newest *commit
}

type commit struct {
	header
	readers sync.WaitGroup
}

// Open opens or creates a file. The caller keeps other processes from it.
func Open(path string) (*File, error) {
	if _, err := os.Stat(path); errors.Is(err, os.ErrNotExist) {
		if err := atomicfile.Write(path, header{}.encode(), 0o600); err != nil {
			return nil, err
		}
	}
	disk, err := os.OpenFile(filepath.Clean(path), os.O_RDWR, 0)
	if err != nil {
		return nil, err
	}
	f := &File{disk: disk, replaced: new(commit)}
	if err := f.load(); err != nil {
		return nil, errors.Join(err, disk.Close())
	}
	return f, nil
}

func (f *File) load() (err error) {
	for page := range int64(headerPages) {
		stored := make([]byte, pageSize)
		if _, err := f.disk.ReadAt(stored, page*pageSize); err != nil && !errors.Is(err, io.EOF) {
			return fmt.Errorf("%w: %w", ErrDamaged, err)
		}
		if h, whole := decodeHeader(stored); whole && (f.newest == nil || h.number > f.newest.number) {
			f.newest = &commit{header: h}
		}
	}
	if f.newest == nil {
		return fmt.Errorf("%w: neither header is whole", ErrDamaged)
	}
	f.space = space{end: headerPages}
	if f.newest.number == 0 {
		return nil
	}
	stored, err := f.read(f.newest.space)
	f.space = decodeSpace(stored)
	return err
}

// Close makes the transactions that are under way fail.
func (f *File) Close() error { return f.disk.Close() }

// read is the only way from the disk to a transaction.
func (f *File) read(p pointer) ([]byte, error) {
	stored := make([]byte, p.size)
	switch _, err := f.disk.ReadAt(stored, int64(p.page)*pageSize); {
	case errors.Is(err, os.ErrClosed):
		return nil, err
	case err != nil:
		return nil, fmt.Errorf("%w: page %d: %w", ErrDamaged, p.page, err)
	case digestOf(stored) != p.digest:
		return nil, fmt.Errorf("%w: page %d is not what was written there", ErrDamaged, p.page)
	}
	return stored, nil
}

// View calls read with the newest commit.
func (f *File) View(read func(*Tx) error) error {
	f.mu.Lock()
	c := f.newest
	c.readers.Add(1)
	f.mu.Unlock()
	defer c.readers.Done()
	return f.begin(c).run(read)
}

// Update syncs before it returns. An error or a crash leaves all of the change or none.
func (f *File) Update(change func(*Tx) error) error {
	f.writing.Lock()
	defer f.writing.Unlock()
	if f.failed != nil {
		return f.failed
	}
	tx := f.begin(f.newest)
	if err := tx.run(change); err != nil {
		return err
	}
	f.failed = f.commit(tx)
	return f.failed
}

// commit writes only to pages that the newest commit does not use, so a crash before the header is synced leaves that one whole.
func (f *File) commit(tx *Tx) error {
	f.replaced.readers.Wait()
	w := &writer{disk: f.disk, space: &f.space}
	next := &commit{header: header{number: f.newest.number + 1, note: tx.Note}}
	for i, t := range tx.tables {
		next.tables[i] = table{w.root(t.root), t.keys}
	}
	next.space = w.freeList(append(tx.dropped, f.newest.space))
	w.sync()
	w.writeAt(next.number%headerPages, next.encode())
	if w.sync(); w.err != nil {
		return w.err
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.replaced, f.newest = f.newest, next
	return nil
}
