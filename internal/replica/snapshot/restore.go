package snapshot

import (
	"io"
	"slices"
	"sync/atomic"

	"tally/internal/state"
	"tally/machine"
)

// Restore loads the snapshot into a new machine, which must be dropped if this fails.
func (f *File) Restore(m machine.Machine) error {
	r := &reader{file: f}
	err := m.Restore(r)
	if err == nil {
		_, err = io.Copy(io.Discard, r) // A decoder may stop short of the end.
	}
	if failure := r.failure.Load(); failure != nil { // A machine may have passed over it.
		return *failure
	}
	return err
}

// reader gives a machine its bytes, each part only after it has been checked. A machine.Memory takes the parts side by side.
type reader struct {
	file      *File
	next      int // the first part that has not been read
	buf, rest []byte
	begun     bool // the machine has had some bytes
	failure   atomic.Pointer[error]
}

// Peek gives the next bytes of a part, and leaves them to be read.
func (r *reader) Peek(n int) ([]byte, error) {
	if len(r.rest) == 0 && r.next < len(r.file.Manifest.Parts) {
		_, length := r.file.Manifest.span(r.next)
		r.buf = slices.Grow(r.buf[:0], length)[:length]
		if err := r.ReadPart(r.next, r.buf, machine.PartDigest); err != nil {
			return nil, err
		}
		r.next, r.rest = r.next+1, r.buf
	}
	if len(r.rest) < n {
		return r.rest, io.EOF
	}
	return r.rest[:n], nil
}

func (r *reader) Read(b []byte) (int, error) {
	_, err := r.Peek(1)
	n := copy(b, r.rest)
	r.rest, r.begun = r.rest[n:], true
	return n, err
}

// TakeParts and ReadPart are what a machine.Memory looks for.
func (r *reader) TakeParts() (size int64, ok bool) {
	if r.begun {
		return 0, false
	}
	r.next, r.rest, r.begun = len(r.file.Manifest.Parts), nil, true
	return r.file.Manifest.Bytes, true
}

// ReadPart is safe for concurrent use.
func (r *reader) ReadPart(part int, b []byte, digest func([]byte) machine.Digest) error {
	_, err := readPartBy(r.file.Array(state.MachineArray), r.file.Manifest, part, b, digest)
	if err != nil {
		r.failure.CompareAndSwap(nil, new(err))
	}
	return err
}
