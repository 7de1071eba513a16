package disk

import (
	"errors"
	"io"
	"sync"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// A direct read's offset, length and memory are multiples of directUnit, which covers the usual sectors.
	directUnit = 4 << 10
	// maxDirect is the most that a sync may have to wait behind.
	maxDirect = 256 << 10
)

var directBuffers = sync.Pool{New: func() any {
	room := make([]byte, maxDirect+directUnit)
	return new(room[-uintptr(unsafe.Pointer(&room[0]))%directUnit:][:maxDirect]) //nolint:gosec // Only the address is read.
}}

// directFile reads with O_DIRECT, until the file system refuses that.
type directFile struct {
	evictingFile
	refused atomic.Bool
}

func (f osFile) uncached() File {
	d := &directFile{evictingFile: evictingFile{f}}
	d.refused.Store(f.setFlags(unix.O_DIRECT) != nil)
	return d
}

func (f osFile) setFlags(flags int) error {
	return f.control("set flags", func(fd int) error {
		_, err := unix.FcntlInt(uintptr(fd), unix.F_SETFL, flags)
		return err
	})
}

func (f *directFile) ReadAt(p []byte, offset int64) (int, error) {
	if !f.refused.Load() {
		if n, err := f.readDirect(p, offset); !errors.Is(err, unix.EINVAL) || f.setFlags(0) != nil {
			return n, err
		}
		f.refused.Store(true)
	}
	return f.evictingFile.ReadAt(p, offset)
}

func (f *directFile) readDirect(p []byte, offset int64) (done int, _ error) {
	buffer := directBuffers.Get().(*[]byte)
	defer directBuffers.Put(buffer)
	for done < len(p) {
		at, n := offset+int64(done), 0
		before := int(at % directUnit)
		units := (*buffer)[:min(maxDirect, (before+len(p)-done+directUnit-1)/directUnit*directUnit)]
		// The file's own ReadAt would go on from a short read, at an offset that is not aligned.
		err := f.control("read", func(fd int) (err error) {
			n, err = unix.Pread(fd, units, at-int64(before))
			return err
		})
		if err != nil {
			return done, err
		} else if n <= before {
			return done, io.EOF
		}
		done += copy(p[done:], units[before:n])
	}
	return done, nil
}
