//go:build unix

package manysha

import (
	"errors"
	"os"
	"testing"

	"golang.org/x/sys/unix"
)

func TestNothingBesideAMessageIsRead(t *testing.T) {
	t.Parallel()
	size := os.Getpagesize()
	pages, err := unix.Mmap(-1, 0, 3*size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = unix.Munmap(pages) }()
	page := pages[size : 2*size]
	copy(page, noise)
	if err := errors.Join(unix.Mprotect(pages, unix.PROT_NONE), unix.Mprotect(page, unix.PROT_READ)); err != nil {
		t.Fatal(err)
	}
	var jobs []job
	for n := range 5 * block {
		jobs = append(jobs, job{message: page[:n]}, job{message: page[size-n:], flush: n%13 == 0})
	}
	compare(t, jobs)
}
