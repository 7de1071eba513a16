package runs

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"math/bits"

	"tally/internal/base/hugepage"
	"tally/internal/references"
)

// An index is one filter for several consecutive runs, which also says in which of them a key may be.
// The stub of a key chooses a bucket and a tag. Each row has a cell in its bucket, with the tag and its run.
// One absent key in 8,192 meets an equal tag, and costs a read.
const (
	bucketRows = 32 // on average
	cellSize   = 3
	runBits    = 6
	tagBits    = 8*cellSize - runBits

	// Indexes have 1, 4, 16 or 64 runs, and start at a multiple of that.
	fanIn     = 4
	indexRuns = 1 << runBits

	// sweepBuckets are filled at a time, which keeps them in the processor's cache.
	sweepBuckets = 1024
)

var (
	castagnoli = crc32.MakeTable(crc32.Castagnoli)

	errIndexDamaged = errors.New("its index has changed in this process's memory")
)

// index never changes once it is built.
type index struct {
	files   []*file
	buckets []bucket // and one more, where the last ends
	cells   []byte
}

// bucket has a checksum, since a flipped bit would otherwise say "not there" of a reference that was paid.
type bucket struct{ start, sum uint32 }

func (x *index) first() uint64 { return x.files[0].Number }
func (x *index) next() uint64  { return x.first() + uint64(len(x.files)) }

// place keeps the order of the keys, so that an index is built in one pass over its runs.
func (x *index) place(p references.Prefix) (bucket int, tag uint32) {
	const pastStub = 1<<(64-8*stubSize) - 1
	whole, fraction := bits.Mul64(uint64(p)&^pastStub, uint64(len(x.buckets)-1))
	return int(whole), uint32(fraction >> (64 - tagBits))
}

// buildIndex reads the summaries to their ends. If it fails, it says which one it was reading.
func buildIndex(ctx context.Context, summaries []*summary) (_ *index, failed ID, _ error) {
	x, rows := &index{}, 0
	for _, s := range summaries {
		x.files, rows = append(x.files, s.file), rows+s.rows
	}
	x.buckets, x.cells = hugepage.Make[bucket](rows/bucketRows+2), hugepage.Make[byte](rows*cellSize+1)
	var cells []placedCell
	for from := 0; from < len(x.buckets)-1 && ctx.Err() == nil; from += sweepBuckets {
		to := min(from+sweepBuckets, len(x.buckets)-1)
		cells = cells[:0]
		for run, s := range summaries {
			var err error
			if cells, err = x.takeCells(cells, s, uint32(run), from, to); err != nil {
				return nil, s.ID, err
			}
		}
		x.fill(from, to, cells)
	}
	return x, ID{}, ctx.Err()
}

type placedCell struct{ bucket, cell uint32 }

// takeCells appends a run's cells for some buckets, counted from the first of those.
func (x *index) takeCells(cells []placedCell, s *summary, run uint32, from, to int) ([]placedCell, error) {
	for {
		for ; len(s.stubs) > 0; s.stubs = s.stubs[stubSize:] {
			bucket, tag := x.place(references.Prefix(binary.BigEndian.Uint32(s.stubs))<<32 | references.Prefix(binary.BigEndian.Uint16(s.stubs[4:]))<<16)
			if bucket >= to {
				return cells, nil
			} else if bucket < from {
				return nil, ErrDamaged
			}
			cells = append(cells, placedCell{uint32(bucket - from), tag<<runBits | run})
		}
		if s.done() {
			return cells, nil
		}
		if err := s.nextPage(); err != nil {
			return nil, err
		}
	}
}

func (x *index) fill(from, to int, cells []placedCell) {
	var next [sweepBuckets]uint32
	for _, c := range cells {
		next[c.bucket] += cellSize
	}
	for b := from; b < to; b++ {
		x.buckets[b+1].start, next[b-from] = x.buckets[b].start+next[b-from], x.buckets[b].start
	}
	for _, c := range cells {
		cell := x.cells[next[c.bucket]:][:cellSize]
		cell[0], cell[1], cell[2] = byte(c.cell>>16), byte(c.cell>>8), byte(c.cell)
		next[c.bucket] += cellSize
	}
	for b := from; b < to; b++ {
		x.buckets[b].sum = crc32.Update(^uint32(b), castagnoli, x.cells[x.buckets[b].start:x.buckets[b+1].start])
	}
}

// candidate is a run that may have rows with a prefix.
type candidate struct {
	file   *file
	prefix references.Prefix
}

// together is how many buckets are fetched in one short loop, so that their misses in the processor's cache overlap.
const together = 16

// probe appends the candidates for up to together prefixes.
func (x *index) probe(to []candidate, prefixes []references.Prefix) ([]candidate, error) {
	var starts [together]uint32
	for i, p := range prefixes {
		b, _ := x.place(p)
		starts[i] = x.buckets[b].start
	}
	x.touch(starts[:len(prefixes)])
	for _, p := range prefixes {
		b, tag := x.place(p)
		start, end := x.buckets[b].start, x.buckets[b+1].start
		if start > end || int(end) > len(x.cells) || crc32.Update(^uint32(b), castagnoli, x.cells[start:end]) != x.buckets[b].sum {
			return nil, errIndexDamaged
		}
		for cells := x.cells[start:end]; ; cells = cells[cellSize:] {
			at := bytes.IndexByte(cells, byte(tag>>(tagBits-8))) // It passes over most cells several times as fast as a loop.
			if at < 0 {
				break
			}
			cells = cells[at-at%cellSize:]
			cell := uint32(cells[0])<<16 | uint32(cells[1])<<8 | uint32(cells[2])
			if cell>>runBits != tag {
				continue
			}
			if c := (candidate{x.files[cell%indexRuns], p}); len(to) == 0 || to[len(to)-1] != c {
				to = append(to, c)
			}
		}
	}
	return to, nil
}

//go:noinline
func (x *index) touch(starts []uint32) (sum byte) {
	const cacheLine = 64
	for _, start := range starts {
		sum += x.cells[min(int(start), len(x.cells)-1)] + x.cells[min(int(start)+cacheLine, len(x.cells)-1)]
	}
	return sum
}
