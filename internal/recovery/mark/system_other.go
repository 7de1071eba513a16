//go:build !linux

package mark

import (
	"errors"
	"os"
)

// The command's client side builds anywhere, but a mark needs Linux.
var errNeedsLinux = errors.New("a node runs only on Linux")

const noFollow = 0

func inodeOfFile(*os.File) (inode, error) { return inode{}, errNeedsLinux }
func inodeAt(string) (inode, error)       { return inode{}, errNeedsLinux }
func deviceOf(string) (uint64, error)     { return 0, errNeedsLinux }
func shareDisk(a, b uint64) bool          { return a == b }
func mapFile(*os.File) ([]byte, error)    { return nil, errNeedsLinux }
func unmap([]byte) error                  { return errNeedsLinux }
func tryLock(*os.File) error              { return errNeedsLinux }
func isInMemory(string) (bool, error)     { return false, errNeedsLinux }
func kernelEvents() (*os.File, error)     { return nil, errNeedsLinux }
