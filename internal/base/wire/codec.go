// Package wire is the binary encoding that Tally's formats are built from: big-endian
// integers of fixed width, and byte strings behind a length. One value has one encoding,
// so encoded bytes can be hashed and signed.
package wire

import (
	"encoding/binary"
	"errors"
	"fmt"
)

// ErrMalformed is wrapped by every decoding error.
var ErrMalformed = errors.New("malformed encoding")

// Writer is a buffer that values are appended to.
type Writer []byte

// U8 appends one byte.
func (w *Writer) U8(v uint8) { *w = append(*w, v) }

// U32 appends four bytes.
func (w *Writer) U32(v uint32) { *w = binary.BigEndian.AppendUint32(*w, v) }

// U64 appends eight bytes.
func (w *Writer) U64(v uint64) { *w = binary.BigEndian.AppendUint64(*w, v) }

// I64 appends eight bytes in two's complement.
func (w *Writer) I64(v int64) { w.U64(uint64(v)) }

// Bool appends 0 or 1.
func (w *Writer) Bool(v bool) {
	if v {
		w.U8(1)
	} else {
		w.U8(0)
	}
}

// Raw appends b with no length.
func (w *Writer) Raw(b []byte) { *w = append(*w, b...) }

// Bytes appends b behind a four-byte length.
func (w *Writer) Bytes(b []byte) {
	w.U32(uint32(len(b)))
	w.Raw(b)
}

// Text appends s behind a four-byte length.
func (w *Writer) Text(s string) {
	w.U32(uint32(len(s)))
	*w = append(*w, s...)
}

// Reader decodes what a Writer wrote. After the first error every read gives a zero value,
// so a decoder reads all its fields and checks Done once.
type Reader struct {
	rest []byte
	err  error
}

// NewReader reads from b. Byte strings that it returns share b's memory.
func NewReader(b []byte) *Reader { return &Reader{rest: b} }

// Fail records a decoding error, unless there is one already.
func (r *Reader) Fail(format string, args ...any) {
	if r.err == nil {
		r.err = fmt.Errorf("%w: %s", ErrMalformed, fmt.Sprintf(format, args...))
		r.rest = nil
	}
}

// Raw reads the next n bytes, or gives nil.
func (r *Reader) Raw(n int) []byte {
	if n < 0 || n > len(r.rest) {
		r.Fail("it ends early")
		return nil
	}
	b := r.rest[:n:n]
	r.rest = r.rest[n:]
	return b
}

// Fill reads len(dst) bytes into dst.
func (r *Reader) Fill(dst []byte) { copy(dst, r.Raw(len(dst))) }

var zeros [8]byte

// integer is Raw for the bytes of an integer, which are zeros after an error.
func (r *Reader) integer(n int) []byte {
	if b := r.Raw(n); b != nil {
		return b
	}
	return zeros[:n]
}

// U8 reads one byte.
func (r *Reader) U8() uint8 { return r.integer(1)[0] }

// U32 reads four bytes.
func (r *Reader) U32() uint32 { return binary.BigEndian.Uint32(r.integer(4)) }

// U64 reads eight bytes.
func (r *Reader) U64() uint64 { return binary.BigEndian.Uint64(r.integer(8)) }

// I64 reads eight bytes in two's complement.
func (r *Reader) I64() int64 { return int64(r.U64()) }

// Below reads one byte that must be less than limit.
func (r *Reader) Below(limit uint8) uint8 {
	v := r.U8()
	if v >= limit {
		r.Fail("%d is out of range", v)
		return 0
	}
	return v
}

// Bool reads 0 or 1.
func (r *Reader) Bool() bool { return r.Below(2) == 1 }

// Bytes reads a byte string behind a four-byte length.
func (r *Reader) Bytes() []byte { return r.Raw(int(r.U32())) }

// Text reads a string behind a four-byte length.
func (r *Reader) Text() string { return string(r.Bytes()) }

// Count reads the four-byte length of a list whose items take at least itemSize bytes each.
// It refuses a length that the input cannot hold, so the caller may allocate that many.
func (r *Reader) Count(itemSize int) int {
	n := int(r.U32())
	if n < 0 || n > len(r.rest)/itemSize {
		r.Fail("a list of %d items does not fit", n)
		return 0
	}
	return n
}

// Version reads one byte that must be the version of the named format that this build writes.
func (r *Reader) Version(format string, want uint8) {
	if got := r.U8(); got != want {
		r.Fail("%s has format version %d, and this build reads version %d", format, got, want)
	}
}

// Len is the number of unread bytes.
func (r *Reader) Len() int { return len(r.rest) }

// Rest reads all that is left.
func (r *Reader) Rest() []byte { return r.Raw(len(r.rest)) }

// Err is the first error so far.
func (r *Reader) Err() error { return r.err }

// Done is Err, and also refuses unread bytes.
func (r *Reader) Done() error {
	if len(r.rest) > 0 {
		r.Fail("%d bytes follow its end", len(r.rest))
	}
	return r.err
}
