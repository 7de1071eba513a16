// Package disk is the seam between a node and the files in its data folder.
//
// Every such file is reached through an [FS]: [OS] in production ([Shedding] on a running node), and [Mem], which
// crashes, tears and fails on demand, in tests. Callers may rely on no more than this:
// a file's bytes are durable after [File.Sync], and its name after [FS.SyncDir] of its
// folder. A power cut keeps any subset of the sectors written since.
package disk

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"syscall"
)

// ErrLocked means that another process holds the lock.
var ErrLocked = errors.New("locked by another process")

// ErrReplaced means that a file in use was removed, replaced or cut short by somebody else.
var ErrReplaced = errors.New("it was removed or replaced while the node was running")

// FS is a file system. Errors wrap those of package io/fs, such as fs.ErrNotExist.
type FS interface {
	// OpenFile takes the os.O_* flags, except O_APPEND. New files are private to their owner.
	OpenFile(name string, flag int) (File, error)
	// Remove deletes a file or an empty folder.
	Remove(name string) error
	// Rename replaces to, atomically.
	Rename(from, to string) error
	// MkdirAll makes a folder and its parents, durably.
	MkdirAll(dir string) error
	// List returns the entries of a folder, ordered by name.
	List(dir string) ([]Info, error)
	// SyncDir makes the creations, renames and removals in a folder durable.
	SyncDir(dir string) error
	// Lock takes an exclusive lock on a file, creating it, or returns ErrLocked.
	Lock(name string) (io.Closer, error)
	// Space describes the file system that holds dir.
	Space(dir string) (Space, error)
}

// File is an open file. It is safe for concurrent use.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	// Sync makes the file's bytes and size durable. After a failure, reads may return
	// bytes that are not on the disk and that no later Sync will write.
	Sync() error
	Truncate(size int64) error
	Size() (int64, error)
	// Linked gives ErrReplaced if the name that the file was opened by no longer leads to it.
	Linked() error
	// WriteOut takes a range to the disk, so that a later Sync has less to do. It promises nothing, and may take an
	// error from this File that a later Sync of it should report, so it is for one that was opened for the purpose.
	WriteOut(offset, length int64)
	// Evict drops a range's clean pages from the cache, so that reads come from the disk. It may drop up to a [Folio] more at each end.
	// A length of zero means to the end of the file.
	Evict(offset, length int64)
	// Allocate takes the room for a range now, if the file system can. It changes neither the size nor any byte.
	Allocate(offset, length int64)
	// Punch frees the room of a range, which then reads as zeros, if the file system can.
	Punch(offset, length int64)
}

// Folio is the size of the largest piece that Linux caches of a file, and drops only as a whole: 2 MiB with pages of 4 KiB.
var Folio = int64(os.Getpagesize()) * int64(os.Getpagesize()) / 8

// Info is one entry of a folder.
type Info struct {
	Name  string
	Size  int64
	Holes int64 // the bytes of Size that take no room
	IsDir bool
	// Special is the type of what is neither a file nor a folder, such as a link.
	Special fs.FileMode
}

// Space is a file system's room.
type Space struct {
	Free, Total             uint64 // in bytes
	FreeInodes, TotalInodes uint64 // both zero if their number has no limit
	CopyOnWrite             bool   // writing over a file takes room
	InMemory                bool   // a sync costs nothing
	Lasting                 bool   // its files outlast a power cut, unlike those of tmpfs or of a Mem
}

// Lasts reports whether the files in a folder outlast a power cut. It is for the copy that would be deleted, so a folder that does not say counts.
func Lasts(fsys FS, dir string) bool {
	space, err := fsys.Space(dir)
	return err != nil || space.Lasting
}

// IsFull reports whether err means that the disk or a quota is full.
func IsFull(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

// IsLost tells data that is gone from a problem that may pass, such as a read error or too many open files.
func IsLost(err error) bool {
	return errors.Is(err, io.EOF) || errors.Is(err, fs.ErrNotExist)
}

// IsUnreadable reports a read error of the device or its file system. The bytes may be sound, so it is no reason to
// delete anything, but writing a verified copy over them can mend a bad sector.
func IsUnreadable(err error) bool {
	return errors.Is(err, syscall.EIO) || errors.Is(err, syscall.EBADMSG) || errors.Is(err, errCorrupted)
}
