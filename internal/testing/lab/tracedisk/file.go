package tracedisk

import (
	"bytes"
	"errors"
	"io"
	"os"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"tally/internal/storage/disk"
)

type file struct {
	disk.File
	fs    *FS
	meter *fileMeter
	// view reads the file whatever mode the node opened it in. It is nil if there is no trace.
	view      *os.File
	inode     uint64
	lastWrite atomic.Pointer[unix.CachestatRange]
}

func (f *file) watch(name string) (err error) {
	if f.view, err = os.Open(name); err != nil {
		return err
	}
	info, err := f.view.Stat()
	if err == nil {
		f.inode = inodeOf(info)
	}
	return err
}

func (f *file) Close() error {
	if f.view != nil {
		_ = f.view.Close()
	}
	return f.File.Close()
}

func (f *file) WriteAt(p []byte, offset int64) (int, error) {
	f.fs.platter.take(f.meter.write(offset, int64(len(p))))
	if f.view == nil || len(p) == 0 {
		return f.File.WriteAt(p, offset)
	}
	if err := f.checkWritable(offset, int64(len(p))); err != nil {
		return 0, err
	}
	defer f.fs.auditor.writing()()
	size, err := f.Size()
	if err != nil {
		return 0, err
	}
	old := make([]byte, min(max(size-offset, 0), int64(len(p))))
	if _, err := f.view.ReadAt(old, offset); err != nil && !errors.Is(err, io.EOF) {
		return 0, err
	}
	if bytes.Count(old, []byte{0}) == len(old) {
		old = nil
	}
	if err := f.fs.note(record{op: opWrite, inode: f.inode, offset: offset, length: int64(len(p)), size: size, old: old}); err != nil {
		return 0, err
	}
	f.lastWrite.Store(&unix.CachestatRange{Off: uint64(offset), Len: uint64(len(p))})
	return f.File.WriteAt(p, offset)
}

// WriteOut waits for the disk, as the kernel's does.
func (f *file) WriteOut(offset, length int64) {
	time.Sleep(f.fs.platter.busyFor())
	f.File.WriteOut(offset, length)
}

func (f *file) Truncate(to int64) error {
	defer f.fs.auditor.writing()()
	size, err := f.Size()
	if err != nil {
		return err
	}
	r := record{op: opShrink, inode: f.inode, size: to}
	if to > size {
		r = record{op: opWrite, inode: f.inode, offset: size, size: size} // only the size is at stake
	}
	if err := f.File.Truncate(to); err != nil {
		return err
	}
	return f.fs.note(r)
}

func (f *file) Sync() error {
	f.meter.synced()
	covers := f.fs.beginSync()
	quietSince := f.fs.auditor.finished.Load()
	if err := f.File.Sync(); err != nil {
		return err
	}
	if f.view == nil || !f.fs.auditor.believes(f.view, f.lastWrite.Load(), quietSince) {
		return nil
	}
	return f.fs.note(record{op: opSync, inode: f.inode, offset: covers})
}

// syncAuditor asks the kernel whether a sync really cleaned the pages that it should have.
// Without it, a build whose lowest layer only pretends to sync would pass a power cut.
type syncAuditor struct {
	able            bool // the kernel and the file system can tell
	begun, finished atomic.Int64
	deceived        atomic.Bool
}

func (a *syncAuditor) calibrate(dir string) {
	probe, err := os.CreateTemp(dir, "probe")
	if err != nil {
		return
	}
	defer func() { _, _ = probe.Close(), os.Remove(probe.Name()) }()
	_, err = probe.WriteString("dirty")
	whole := new(unix.CachestatRange)
	a.able = err == nil && isDirty(probe, whole) && probe.Sync() == nil && !isDirty(probe, whole)
}

func (a *syncAuditor) writing() (done func()) {
	a.begun.Add(1)
	return func() { a.finished.Add(1) }
}

// believes judges only a sync that no write overlapped, since a write dirties pages anew.
// After one false sync it believes no other.
func (a *syncAuditor) believes(view *os.File, written *unix.CachestatRange, quietSince int64) bool {
	if a.able && written != nil && isDirty(view, written) && a.begun.Load() == quietSince {
		a.deceived.Store(true)
	}
	return !a.deceived.Load()
}

func isDirty(f *os.File, span *unix.CachestatRange) bool {
	var pages unix.Cachestat_t
	return unix.Cachestat(uint(f.Fd()), span, &pages, 0) == nil && pages.Dirty > 0
}
