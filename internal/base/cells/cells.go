// Package cells notes which parts of a large array of bytes have been written, at one bit for every 32 bytes.
package cells

import (
	"iter"
	"math/bits"
)

// An array is cut into chunks, and each of those into cells.
const (
	Size      = 32
	ChunkSize = 1 << 20
	InChunk   = ChunkSize / Size
)

// Mask has a bit for each cell of a chunk.
type Mask [InChunk / 64]uint64

// Runs yields, in order, the first cell and the end of each longest run of cells that are set. A nil mask has none.
func (m *Mask) Runs() iter.Seq2[int, int] {
	return func(yield func(first, end int) bool) {
		for end := 0; m != nil; {
			first := m.next(end, 0)
			if end = m.next(first, ^uint64(0)); first == InChunk || !yield(first, end) {
				return
			}
		}
	}
}

// next finds the first cell from one on whose bit differs from those of skipped, or gives InChunk.
func (m *Mask) next(cell int, skipped uint64) int {
	for ; cell < InChunk; cell += 64 - cell%64 {
		if word := (m[cell/64] ^ skipped) >> (cell % 64); word != 0 {
			return cell + bits.TrailingZeros64(word)
		}
	}
	return InChunk
}

// Set is some cells of an array. The zero value is empty.
type Set struct {
	masks []*Mask
	count int64
}

// Bytes is what its cells hold.
func (s *Set) Bytes() int64 { return s.count * Size }

// Chunk is nil for one with no cell in the set. A nil set is empty.
func (s *Set) Chunk(chunk int) *Mask {
	if s == nil || chunk >= len(s.masks) {
		return nil
	}
	return s.masks[chunk]
}

// Add adds a cell, counted from the array's start.
func (s *Set) Add(cell int) { s.addWord(&s.mask(cell / InChunk)[cell%InChunk/64], 1<<(cell%64)) }

// AddChunk adds a chunk's cells. The mask may be nil.
func (s *Set) AddChunk(chunk int, cells *Mask) {
	if cells == nil {
		return
	}
	own := s.mask(chunk)
	for i, word := range cells {
		if word != 0 {
			s.addWord(&own[i], word)
		}
	}
}

// AddAll adds another set's cells.
func (s *Set) AddAll(other *Set) {
	for chunk, mask := range other.masks {
		s.AddChunk(chunk, mask)
	}
}

func (s *Set) addWord(own *uint64, word uint64) {
	s.count += int64(bits.OnesCount64(word &^ *own))
	*own |= word
}

func (s *Set) mask(chunk int) *Mask {
	for len(s.masks) <= chunk {
		s.masks = append(s.masks, nil)
	}
	if s.masks[chunk] == nil {
		s.masks[chunk] = new(Mask)
	}
	return s.masks[chunk]
}
