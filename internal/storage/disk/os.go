package disk

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"time"
)

// OS is the machine's own file system.
type OS struct{}

const (
	// descriptorPatience outlasts any read or connection that could be holding the process's descriptors.
	descriptorPatience = 5 * time.Minute
	descriptorPause    = 5 * time.Millisecond
)

// WithDescriptor repeats a call while the process or the host has no descriptor for it. That says nothing of the disk,
// and a store that took it for a failure would cost its voter the proof that it is current.
func WithDescriptor[T any](call func() (T, error)) (T, error) {
	for began := time.Now(); ; time.Sleep(descriptorPause) {
		got, err := call()
		if !errors.Is(err, syscall.EMFILE) && !errors.Is(err, syscall.ENFILE) || time.Since(began) > descriptorPatience {
			return got, err
		}
	}
}

// OpenFile implements FS.
func (OS) OpenFile(name string, flag int) (File, error) {
	f, err := WithDescriptor(func() (*os.File, error) { return os.OpenFile(filepath.Clean(name), flag, 0o600) })
	if err != nil {
		return nil, err
	}
	return osFile{f}, nil
}

// Remove implements FS.
func (OS) Remove(name string) error { return os.Remove(name) }

// Rename implements FS.
func (OS) Rename(from, to string) error { return os.Rename(from, to) }

// MkdirAll implements FS.
func (o OS) MkdirAll(dir string) error {
	dir = filepath.Clean(dir)
	if info, err := os.Stat(dir); err == nil && info.IsDir() {
		return nil
	}
	parent := filepath.Dir(dir)
	if parent != dir {
		if err := o.MkdirAll(parent); err != nil {
			return err
		}
	}
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	return o.SyncDir(parent)
}

// List implements FS.
func (OS) List(dir string) ([]Info, error) {
	entries, err := WithDescriptor(func() ([]os.DirEntry, error) { return os.ReadDir(dir) })
	if err != nil {
		return nil, err
	}
	list := make([]Info, 0, len(entries))
	for _, e := range entries {
		info, err := e.Info()
		if errors.Is(err, fs.ErrNotExist) {
			continue // Removed since the folder was read.
		} else if err != nil {
			return nil, err
		}
		list = append(list, Info{Name: e.Name(), Size: info.Size(), Holes: holesIn(info), IsDir: e.IsDir(), Special: e.Type() &^ fs.ModeDir})
	}
	return list, nil
}

// SyncDir implements FS.
func (OS) SyncDir(dir string) error {
	f, err := WithDescriptor(func() (*os.File, error) { return os.Open(filepath.Clean(dir)) })
	if err != nil {
		return err
	}
	return errors.Join(f.Sync(), f.Close())
}

type osFile struct{ *os.File }

func (f osFile) Linked() error {
	same, err := f.hasItsName()
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR) || err == nil && !same {
		return &fs.PathError{Op: "check", Path: f.Name(), Err: ErrReplaced}
	}
	return err
}

func (f osFile) sizeByStat() (int64, error) {
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}

func (f osFile) hasItsNameByStat() (bool, error) {
	own, err := f.Stat()
	if err != nil {
		return false, err
	}
	named, err := os.Stat(f.Name())
	return os.SameFile(own, named), err
}
