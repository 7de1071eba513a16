package snapshot

import (
	"bufio"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"iter"
	"slices"

	"tally/internal/base/cells"
	"tally/internal/base/wire"
	"tally/internal/state"
	"tally/internal/storage/disk"
)

// A delta is what has changed in a state's arrays between two checkpoints. Its file has a section for each chunk of each array, and then a
// trailer with the sections' lengths and checksums and the later manifest. A section is runs: the cells skipped, a count of bytes, and those bytes.
// The checksums only keep damage from being copied on. What makes a state right is the manifest, against which all that is loaded is checked.

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

type delta struct {
	file     disk.File
	sections map[string][]section // by array, and then by chunk
	manifest []byte
}

type section struct {
	offset      int64
	length, sum uint32
}

// maxSection allows for a run in every second cell.
const maxSection = cells.ChunkSize + 16

// arrays yields the name and size of each array of a state.
func (m Manifest) arrays() iter.Seq2[string, int64] {
	return func(yield func(string, int64) bool) {
		more := yield(state.MachineArray, m.Bytes)
		for _, table := range m.Tables {
			more = more && yield(table.Name, state.LevelBytes(table))
		}
	}
}

// TakeDelta saves what has changed since an earlier index, at the pace of Take. A crash leaves the whole delta or none.
func (f *Folder) TakeDelta(ctx context.Context, from uint64, m Manifest, source state.Arrays, changed state.Unsaved, bytesPerSecond int64) error {
	return f.takeDelta(ctx, deltaName, from, m, source, bytesPerSecond, func(array string, chunk int) *cells.Mask { return changed[array].Chunk(chunk) })
}

// TakeTrees saves the lowest level of each tree, to go with a whole snapshot. That is a delta from its index to the same.
func (f *Folder) TakeTrees(ctx context.Context, m Manifest, source state.Arrays, bytesPerSecond int64) error {
	all := (*cells.Mask)(slices.Repeat([]uint64{^uint64(0)}, len(cells.Mask{})))
	return f.takeDelta(ctx, treesName, m.Size, m, source, bytesPerSecond, func(array string, _ int) *cells.Mask {
		if array == state.MachineArray {
			return nil
		}
		return all
	})
}

type changedCells func(array string, chunk int) *cells.Mask

func (f *Folder) takeDelta(ctx context.Context, draft string, from uint64, m Manifest, source state.Arrays, bytesPerSecond int64, changed changedCells) error {
	d, err := f.draft(draft)
	if err != nil {
		return err
	}
	paced := &pacedWriter{write: func(offset int64, b []byte) error { return d.writePaced(ctx, offset, b, bytesPerSecond) }}
	trailer, err := writeSections(paced, m, source, changed)
	if err != nil {
		return errors.Join(err, d.Discard())
	}
	return d.commitAs(step{from: from, to: m.Size}.name(), paced.end, trailer)
}

type pacedWriter struct {
	write func(offset int64, b []byte) error
	end   int64
}

func (w *pacedWriter) Write(b []byte) (int, error) {
	w.end += int64(len(b))
	return len(b), w.write(w.end-int64(len(b)), b)
}

func writeSections(to io.Writer, m Manifest, source state.Arrays, changed changedCells) (trailer wire.Writer, err error) {
	out := bufio.NewWriterSize(to, disk.Piece)
	var buf []byte
	trailer.U32(uint32(1 + len(m.Tables)))
	for name, size := range m.arrays() {
		array, chunks := source.Array(name), int((size+cells.ChunkSize-1)/cells.ChunkSize)
		trailer.Text(name)
		trailer.U32(uint32(chunks))
		for chunk := range chunks {
			if buf, err = appendRuns(buf[:0], array, int64(chunk)*cells.ChunkSize, size, changed(name, chunk)); err == nil {
				_, err = out.Write(buf)
			}
			if err != nil {
				return nil, err
			}
			trailer.U32(uint32(len(buf)))
			trailer.U32(crc32.Checksum(buf, castagnoli))
		}
	}
	text, err := json.Marshal(m)
	trailer.Bytes(text)
	return trailer, errors.Join(err, out.Flush())
}

// appendRuns appends the section for the chunk that starts at an offset.
func appendRuns(b []byte, array io.ReaderAt, start, size int64, changed *cells.Mask) ([]byte, error) {
	if memory, is := array.(state.Prefetcher); is {
		memory.Prefetch(firstRuns(start, size, changed))
	}
	last := 0
	for first, end := range changed.Runs() {
		offset := start + int64(first)*cells.Size
		length := int(min(int64(end-first)*cells.Size, size-offset))
		if length <= 0 { // The machine has moved to a smaller memory since it wrote there.
			break
		}
		b = binary.AppendUvarint(binary.AppendUvarint(b, uint64(first-last)), uint64(length))
		b, last = slices.Grow(b, length)[:len(b)+length], end
		if n, err := array.ReadAt(b[len(b)-length:], offset); n < length {
			return nil, err
		}
	}
	return b, nil
}

// firstRuns gives the offsets of a chunk's runs, as far as the processor's cache would keep them. Most are one row, and miss that cache.
func firstRuns(start, size int64, changed *cells.Mask) (offsets []int64) {
	const most = 2048
	for first := range changed.Runs() {
		offset := start + int64(first)*cells.Size
		if offset >= size || len(offsets) == most {
			break
		}
		offsets = append(offsets, offset)
	}
	return offsets
}

// applyRuns writes a section into its chunk. It passes over what lies past the chunk's end, which an earlier state may have had.
func applyRuns(chunk, runs []byte) error {
	for cell := uint64(0); len(runs) > 0; {
		skipped, n := binary.Uvarint(runs)
		length, k := binary.Uvarint(runs[max(n, 0):])
		if n <= 0 || k <= 0 || skipped > cells.InChunk || length > uint64(len(runs)-n-k) {
			return fmt.Errorf("%w: a delta's section is unreadable", ErrDamaged)
		}
		cell, runs = cell+skipped, runs[n+k:]
		copy(chunk[min(cell*cells.Size, uint64(len(chunk))):], runs[:length])
		cell, runs = cell+length/cells.Size, runs[length:]
	}
	return nil
}

func openDelta(fsys disk.FS, name string) (*delta, error) {
	file, err := disk.Open(fsys, name)
	if err != nil {
		return nil, err
	}
	d := &delta{file: file}
	size, err := file.Size()
	if err == nil {
		d.sections, d.manifest, err = readSections(file, size)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("%s: %w", name, err), file.Close())
	}
	return d, nil
}

// CheckDelta compares each section of a delta with its checksum.
func CheckDelta(fsys disk.FS, name string) error {
	d, err := openDelta(fsys, name)
	if err != nil {
		return err
	}
	chunk, room := make([]byte, cells.ChunkSize), make([]byte, maxSection)
	for array, sections := range d.sections {
		for i := 0; i < len(sections) && err == nil; i++ {
			err = d.apply(array, i, chunk, room)
		}
	}
	return errors.Join(err, d.file.Close())
}

func readSections(file io.ReaderAt, size int64) (sections map[string][]section, manifest []byte, _ error) {
	trailer, start, err := readFooted(file, size)
	if err != nil {
		return nil, nil, err
	}
	r, sections, offset := wire.NewReader(trailer), map[string][]section{}, int64(0)
	for range r.Count(8) {
		name := r.Text()
		list := make([]section, r.Count(8))
		for i := range list {
			list[i] = section{offset, r.U32(), r.U32()}
			if offset += int64(list[i].length); list[i].length > maxSection {
				r.Fail("a section has %d bytes", list[i].length)
			}
		}
		sections[name] = list
	}
	if manifest = r.Bytes(); r.Done() != nil || offset != start {
		return nil, nil, errors.Join(fmt.Errorf("%w: a delta's trailer is unreadable", ErrDamaged), r.Err())
	}
	return sections, manifest, nil
}

// apply writes what the delta has of a chunk into b. The room is for maxSection bytes.
func (d *delta) apply(array string, chunk int, b, room []byte) error {
	sections := d.sections[array]
	if chunk >= len(sections) || sections[chunk].length == 0 {
		return nil
	}
	s := sections[chunk]
	runs := room[:s.length]
	if n, err := d.file.ReadAt(runs, s.offset); n < len(runs) {
		return err
	}
	if crc32.Checksum(runs, castagnoli) != s.sum {
		return fmt.Errorf("%w: a delta's section fails its checksum", ErrDamaged)
	}
	return applyRuns(b, runs)
}
