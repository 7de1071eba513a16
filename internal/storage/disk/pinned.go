package disk

import (
	"errors"
	"io"
	"os"
	"sync/atomic"
)

// Pinned is a file system for one data folder. While the folder's lock is held, nothing is changed by name unless
// that lock file is still in its place. So a node never spoils a folder that was mounted or moved over its own.
type Pinned struct {
	FS
	lock atomic.Pointer[File]
}

// Pin returns a file system that is pinned from its first Lock on.
func Pin(inner FS) *Pinned { return &Pinned{FS: inner} }

// Lock implements FS.
func (p *Pinned) Lock(name string) (io.Closer, error) {
	held, err := p.FS.Lock(name)
	if err != nil {
		return nil, err
	}
	file, err := p.FS.OpenFile(name, os.O_RDONLY|os.O_CREATE)
	if err != nil {
		return nil, errors.Join(err, held.Close())
	}
	p.lock.Store(&file)
	return pin{p, held, file}, nil
}

type pin struct {
	fs         *Pinned
	held, file io.Closer
}

func (p pin) Close() error {
	p.fs.lock.Store(nil)
	return errors.Join(p.file.Close(), p.held.Close())
}

func (p *Pinned) check() error {
	if file := p.lock.Load(); file != nil {
		return (*file).Linked()
	}
	return nil
}

func (p *Pinned) change(do func() error) error {
	if err := p.check(); err != nil {
		return err
	}
	return p.explain(do())
}

// explain names the cause of a missing name, if the whole folder has gone since the last check.
func (p *Pinned) explain(err error) error {
	if !errors.Is(err, os.ErrNotExist) {
		return err
	}
	if cause := p.check(); errors.Is(cause, ErrReplaced) {
		return cause
	}
	return err
}

// OpenFile implements FS. What is read is checked by its reader.
func (p *Pinned) OpenFile(name string, flag int) (File, error) {
	if flag == os.O_RDONLY {
		return p.FS.OpenFile(name, flag)
	}
	if err := p.check(); err != nil {
		return nil, err
	}
	file, err := p.FS.OpenFile(name, flag)
	return file, p.explain(err)
}

// List implements FS.
func (p *Pinned) List(dir string) ([]Info, error) {
	if err := p.check(); err != nil {
		return nil, err
	}
	infos, err := p.FS.List(dir)
	return infos, p.explain(err)
}

// SyncDir implements FS.
func (p *Pinned) SyncDir(dir string) error { return p.explain(p.FS.SyncDir(dir)) }

// Remove implements FS.
func (p *Pinned) Remove(name string) error {
	return p.change(func() error { return p.FS.Remove(name) })
}

// Rename implements FS.
func (p *Pinned) Rename(from, to string) error {
	return p.change(func() error { return p.FS.Rename(from, to) })
}

// MkdirAll implements FS.
func (p *Pinned) MkdirAll(dir string) error {
	return p.change(func() error { return p.FS.MkdirAll(dir) })
}
