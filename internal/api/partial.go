package api

import (
	"math/bits"
	"sync"

	"tally/internal/net/frame"
)

// A busy client's requests are longer than a TLS record, so each is put together in a buffer. Up to this size, which holds
// the Go client's longest of small commands, those are powers of two and are used again: new memory would miss the cache for every byte.
const reusedFrameBits = 19

var frameBuffers [reusedFrameBits + 1]sync.Pool

// frameRoom is the size of the buffer for a frame.
func frameRoom(size int) int {
	if size > 1<<reusedFrameBits {
		return size
	}
	return 1 << bits.Len(uint(size-1))
}

func newFrameBuffer(room int) []byte {
	if room <= 1<<reusedFrameBits {
		if used, ok := frameBuffers[bits.TrailingZeros(uint(room))].Get().(*[]byte); ok {
			return (*used)[:0]
		}
	}
	return make([]byte, 0, room)
}

func freeFrameBuffer(buffer []byte) {
	if cap(buffer) <= 1<<reusedFrameBits {
		frameBuffers[bits.TrailingZeros(uint(cap(buffer)))].Put(&buffer)
	}
}

// cut returns a stream's next frame and what follows it, or keeps the bytes and returns nil if they do not complete one.
// A frame that comes in pieces is charged to its sender before it gets any memory.
func (p *sweepReader) cut(w *swept, received []byte) (raw, rest []byte, err error) {
	if len(w.partial) == 0 {
		raw, rest, whole, err := frame.Cut(received, maxRequest)
		if whole || err != nil {
			return raw, rest, err
		}
	}
	for {
		size, err := frame.Size(w.partial, maxRequest)
		switch {
		case err != nil:
			return nil, nil, err
		case size == len(w.partial):
			raw, _, _, err = frame.Cut(w.partial, maxRequest)
			w.session.memory.Release(int64(cap(w.partial)))
			p.assembled, w.partial = append(p.assembled, w.partial), nil
			return raw, received, err
		case len(received) == 0:
			return nil, nil, nil
		case size > cap(w.partial):
			room := frameRoom(size)
			if err := w.session.memory.Charge(int64(room - cap(w.partial))); err != nil {
				return nil, nil, err
			}
			w.partial = append(newFrameBuffer(room), w.partial...)
		}
		n := min(size-len(w.partial), len(received))
		w.partial, received = append(w.partial, received[:n]...), received[n:]
	}
}
