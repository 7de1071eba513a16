// Package disktest makes any call to a file system fail, reads included.
package disktest

import (
	"io"
	"io/fs"
	"strings"
	"sync/atomic"
	"syscall"

	"tally/internal/storage/disk"
)

// Fault is asked before each call that can fail. If it returns an error, the call gives that and does nothing.
type Fault func(op, name string) error

// Failing gives EIO for one kind of call, on the names that contain a text.
func Failing(op, text string) Fault {
	return func(called, name string) error {
		if called == op && strings.Contains(name, text) {
			return syscall.EIO
		}
		return nil
	}
}

// Faulty is a file system with a Fault.
type Faulty struct {
	disk.FS
	fault atomic.Pointer[Fault]
}

// Wrap returns a file system that does not fail yet.
func Wrap(inner disk.FS) *Faulty { return &Faulty{FS: inner} }

// Set replaces the fault. Nil heals the file system.
func (f *Faulty) Set(fault Fault) { f.fault.Store(&fault) }

func (f *Faulty) do(op, name string, call func() error) error {
	if fault := f.fault.Load(); fault != nil && *fault != nil {
		if err := (*fault)(op, name); err != nil {
			return &fs.PathError{Op: op, Path: name, Err: err}
		}
	}
	return call()
}

func get[T any](f *Faulty, op, name string, call func() (T, error)) (value T, _ error) {
	err := f.do(op, name, func() (err error) {
		value, err = call()
		return err
	})
	return value, err
}

// OpenFile implements disk.FS.
func (f *Faulty) OpenFile(name string, flag int) (disk.File, error) {
	inner, err := get(f, "open", name, func() (disk.File, error) { return f.FS.OpenFile(name, flag) })
	if err != nil {
		return nil, err
	}
	return file{inner, f, name}, nil
}

// Remove implements disk.FS.
func (f *Faulty) Remove(name string) error {
	return f.do("remove", name, func() error { return f.FS.Remove(name) })
}

// Rename implements disk.FS.
func (f *Faulty) Rename(from, to string) error {
	return f.do("rename", to, func() error { return f.FS.Rename(from, to) })
}

// MkdirAll implements disk.FS.
func (f *Faulty) MkdirAll(dir string) error {
	return f.do("mkdir", dir, func() error { return f.FS.MkdirAll(dir) })
}

// List implements disk.FS.
func (f *Faulty) List(dir string) ([]disk.Info, error) {
	return get(f, "list", dir, func() ([]disk.Info, error) { return f.FS.List(dir) })
}

// SyncDir implements disk.FS.
func (f *Faulty) SyncDir(dir string) error {
	return f.do("sync folder", dir, func() error { return f.FS.SyncDir(dir) })
}

// Lock implements disk.FS.
func (f *Faulty) Lock(name string) (io.Closer, error) {
	return get(f, "lock", name, func() (io.Closer, error) { return f.FS.Lock(name) })
}

// Space implements disk.FS.
func (f *Faulty) Space(dir string) (disk.Space, error) {
	return get(f, "space", dir, func() (disk.Space, error) { return f.FS.Space(dir) })
}

type file struct {
	disk.File
	fs   *Faulty
	name string
}

func (f file) ReadAt(p []byte, offset int64) (int, error) {
	return get(f.fs, "read", f.name, func() (int, error) { return f.File.ReadAt(p, offset) })
}

func (f file) WriteAt(p []byte, offset int64) (int, error) {
	return get(f.fs, "write", f.name, func() (int, error) { return f.File.WriteAt(p, offset) })
}

func (f file) Sync() error { return f.fs.do("sync", f.name, f.File.Sync) }

func (f file) Truncate(size int64) error {
	return f.fs.do("truncate", f.name, func() error { return f.File.Truncate(size) })
}

func (f file) Size() (int64, error) { return get(f.fs, "size", f.name, f.File.Size) }

func (f file) Linked() error { return f.fs.do("check", f.name, f.File.Linked) }

// Close frees the file even if it fails, as the system call does.
func (f file) Close() error {
	err := f.File.Close()
	return f.fs.do("close", f.name, func() error { return err })
}
