package disk

import (
	"cmp"
	"errors"
	"io/fs"
	"os"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"
)

// errCorrupted is how ext4 and XFS report damage to their own structures.
const errCorrupted = unix.EUCLEAN

// Sync leaves out the modification time, which would cost a journal commit each time.
func (f osFile) Sync() error {
	return f.control("sync", unix.Fdatasync)
}

// statFields leaves out the times. Once anybody has read those, Linux 6.13 and later stamp the file's next write exactly, and not by the clock's tick.
// Every write then changes the inode, and on some file systems every sync waits for the disk once more. See journal/run-to-completion.md.
const statFields = unix.STATX_INO | unix.STATX_SIZE

// hasStatx is false before Linux 4.11, and in a container whose filter of system calls is as old.
var hasStatx = sync.OnceValue(tryStatx)

func tryStatx() bool { return unix.Statx(unix.AT_FDCWD, "/", 0, statFields, new(unix.Statx_t)) == nil }

func (f osFile) stat() (stat unix.Statx_t, _ error) {
	err := f.control("stat", func(fd int) error { return unix.Statx(fd, "", unix.AT_EMPTY_PATH, statFields, &stat) })
	return stat, err
}

func (f osFile) Size() (int64, error) {
	if !hasStatx() {
		return f.sizeByStat()
	}
	stat, err := f.stat()
	return int64(stat.Size), err
}

func (f osFile) hasItsName() (bool, error) {
	if !hasStatx() {
		return f.hasItsNameByStat()
	}
	own, err := f.stat()
	if err != nil {
		return false, err
	}
	var named unix.Statx_t
	err = f.control("stat", func(int) error { return unix.Statx(unix.AT_FDCWD, f.Name(), 0, statFields, &named) })
	return own.Ino == named.Ino && own.Dev_major == named.Dev_major && own.Dev_minor == named.Dev_minor, err
}

// WriteOut waits until a range has gone to the disk. Only a Sync makes it durable, and none does after an error here.
func WriteOut(f *os.File, offset, length int64) error {
	return osFile{f}.control("write out", func(fd int) error {
		return unix.SyncFileRange(fd, offset, length, unix.SYNC_FILE_RANGE_WRITE|unix.SYNC_FILE_RANGE_WAIT_AFTER)
	})
}

func (f osFile) WriteOut(offset, length int64) { _ = WriteOut(f.File, offset, length) }

// Evict widens the range to whole folios, since the kernel keeps every folio that reaches out of it.
func (f osFile) Evict(offset, length int64) {
	if length > 0 {
		length = (offset%Folio + length + Folio - 1) / Folio * Folio
	}
	offset -= offset % Folio
	_ = f.control("evict", func(fd int) error { return unix.Fadvise(fd, offset, length, unix.FADV_DONTNEED) })
}

func (f osFile) Allocate(offset, length int64) {
	_ = f.control("allocate", func(fd int) error { return unix.Fallocate(fd, unix.FALLOC_FL_KEEP_SIZE, offset, length) })
}

func (f osFile) Punch(offset, length int64) {
	_ = f.control("punch", func(fd int) error {
		return unix.Fallocate(fd, unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, offset, length)
	})
}

// isLastUser reports whether the file has no name, and is open nowhere else. Only then is a write lease granted.
func (f osFile) isLastUser() bool {
	var stat unix.Stat_t
	lease := func(kind int) error {
		return f.control("lease", func(fd int) error {
			_, err := unix.FcntlInt(uintptr(fd), unix.F_SETLEASE, kind)
			return err
		})
	}
	return f.control("stat", func(fd int) error { return unix.Fstat(fd, &stat) }) == nil && stat.Nlink == 0 &&
		lease(unix.F_WRLCK) == nil && lease(unix.F_UNLCK) == nil
}

// control keeps the descriptor alive during call, even if the file is closed meanwhile.
func (f osFile) control(op string, call func(fd int) error) error {
	raw, err := f.SyscallConn()
	if err != nil {
		return err
	}
	closed := raw.Control(func(fd uintptr) {
		for err = unix.EINTR; errors.Is(err, unix.EINTR); {
			err = call(int(fd))
		}
	})
	if err = errors.Join(closed, err); err != nil {
		return &fs.PathError{Op: op, Path: f.Name(), Err: err}
	}
	return nil
}

// Memory is the size of the machine's memory, or 0 if it is unknown.
func Memory() uint64 {
	var info unix.Sysinfo_t
	if unix.Sysinfo(&info) != nil {
		return 0
	}
	return uint64(info.Totalram) * uint64(info.Unit) //nolint:unconvert // The field is narrower on 32-bit machines.
}

// blockSize is the unit of the counts. Bsize is only the size of a good transfer.
func blockSize(stat *unix.Statfs_t) uint64 { return uint64(cmp.Or(stat.Frsize, stat.Bsize)) }

func holesIn(info fs.FileInfo) int64 {
	const blockSize = 512
	return max(0, info.Size()-info.Sys().(*syscall.Stat_t).Blocks*blockSize)
}
