package engine

import (
	"math/bits"

	"tally/internal/net/parity"
)

// ring holds the items numbered from first up to end.
type ring[T any] struct {
	items      []T // a power of two long
	first, end uint64
	peak       int // the most that it has held since it was last trimmed
}

func (r *ring[T]) len() int { return int(r.end - r.first) }

func (r *ring[T]) at(number uint64) *T { return &r.items[number&uint64(len(r.items)-1)] }

// span returns the n items from a number on, in two parts.
func (r *ring[T]) span(from uint64, n int) (head, tail []T) {
	if n == 0 {
		return nil, nil
	}
	head = r.items[from&uint64(len(r.items)-1):]
	if n <= len(head) {
		return head[:n], nil
	}
	return head, r.items[:n-len(head)]
}

func (r *ring[T]) push(item T) {
	r.reserve(1)
	*r.at(r.end) = item
	r.end++
}

func (r *ring[T]) write(items []T) {
	r.reserve(len(items))
	head, tail := r.span(r.end, len(items))
	copy(tail, items[copy(head, items):])
	r.end += uint64(len(items))
}

func (r *ring[T]) reserve(more int) {
	r.peak = max(r.peak, r.len()+more)
	if r.len()+more > len(r.items) {
		r.resize(r.len() + more)
	}
}

// trim gives back the memory of a burst that is over.
func (r *ring[T]) trim() {
	if needed := max(r.peak, 1024); 4*needed < len(r.items) {
		r.resize(2 * needed)
	}
	r.peak = r.len()
}

func (r *ring[T]) resize(atLeast int) {
	head, tail := r.span(r.first, r.len())
	r.items, r.end = make([]T, 1<<bits.Len(uint(atLeast-1))), r.first
	r.write(head)
	r.write(tail)
}

// extent is where a symbol lies in its stream.
type extent struct {
	offset uint64
	length int
}

func (x extent) end() uint64 { return x.offset + uint64(x.length) }

func (x extent) in(stream *ring[byte]) parity.Symbol {
	head, tail := stream.span(x.offset, x.length)
	return parity.Symbol{Head: head, Tail: tail}
}
