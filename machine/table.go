package machine

import (
	"bytes"
	"container/heap"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/bits"
	"runtime"
	"slices"
	"sync"
)

// Tables is a machine's whole state, as named tables of fixed-width rows in one Memory.
// Look-ups such as maps are not part of it: derive them from the rows again after Restore.
//
// The zero value has no tables. Its methods follow Machine's rule: many readers, or one writer.
type Tables struct {
	memory Memory
	tables []*Table

	noting  bool
	written []Place // for TakeWritten
}

// TablesMagic starts every snapshot of Tables, so that a machine can tell it from its earlier formats.
const TablesMagic = "tally tables v1\n"

// After a page with the magic, the memory is a list of extents in the order that they were needed.
// An extent is a header page, and then rows. The header has the number of rows in use, the width and the table's name.
const (
	extentBits  = 15
	extentPages = 1 + 1<<extentBits/PageSize
	widthAt     = 4
	nameAt      = 8
	maxName     = 64
)

// Slot is a row's place in its table.
type Slot uint32

// Table is rows of one width. A row in use must never be all zeros, which is how a free one looks.
type Table struct {
	owner     *Tables
	memory    *Memory
	name      string
	widthBits int
	provable  bool
	deferred  bool

	extents []int64 // where each one's rows start
	length  Slot
	free    slotHeap
	frozen  bool // it has been in a snapshot, or was restored from one
}

// Declare adds a table whose rows cannot be proved one by one, which makes it cheaper.
// The width is a power of two from 16 to 512. A table without rows leaves no trace in the state,
// so a new build may declare one before its version is in force.
func (s *Tables) Declare(name string, width int) *Table {
	if width < 16 || width > PageSize || width&(width-1) != 0 || name == "" || len(name) > maxName || s.named(name) != nil {
		panic(fmt.Sprintf("machine: the table %q has a bad name or width, or is declared twice", name))
	}
	t := &Table{owner: s, memory: &s.memory, name: name, widthBits: bits.TrailingZeros(uint(width))}
	s.tables = append(s.tables, t)
	return t
}

// DeclareProvable adds a table whose rows can be proved. A row's first 16 bytes choose its salt,
// so start it with its key and the index of its last change. Then a proof tells nothing about other rows or versions.
func (s *Tables) DeclareProvable(name string, width int) *Table {
	t := s.Declare(name, width)
	t.provable = true
	return t
}

// DeclareDeferred adds a provable table whose rows need be up to date only when the machine takes a snapshot.
// So a state hash proves them, and an attestation does not. An entry must still add each row, since that fixes its place.
func (s *Tables) DeclareDeferred(name string, width int) *Table {
	t := s.DeclareProvable(name, width)
	t.deferred = true
	return t
}

func (s *Tables) named(name string) *Table {
	if i := slices.IndexFunc(s.tables, func(t *Table) bool { return t.name == name }); i >= 0 {
		return s.tables[i]
	}
	return nil
}

// Len is one more than the highest slot that was ever used.
func (t *Table) Len() Slot { return t.length }

// Used is the number of rows in use.
func (t *Table) Used() int { return int(t.length) - len(t.free) }

// rowOffset is where a row lies in the memory.
func rowOffset(extents []int64, widthBits int, slot Slot) int64 {
	at := int64(slot) << (widthBits & 63)
	return extents[at>>extentBits] + at&(1<<extentBits-1)
}

// Read gives a row, to look at until the next write.
func (t *Table) Read(slot Slot) []byte {
	offset, width := rowOffset(t.extents, t.widthBits, slot), 1<<(t.widthBits&63)
	return t.memory.partAt(offset).data[uint64(offset)%PartSize:][:width:width]
}

// Write gives a row, to change before the next snapshot.
func (t *Table) Write(slot Slot) []byte {
	if t.noted() {
		t.owner.written = append(t.owner.written, Place{t, slot})
	}
	offset, width := rowOffset(t.extents, t.widthBits, slot), 1<<(t.widthBits&63)
	p := t.memory.partAt(offset)
	t.memory.touch(p, offset, width)
	return p.data[uint64(offset)%PartSize:][:width:width]
}

// noted says that TakeWritten lists the table's rows.
func (t *Table) noted() bool { return t.provable && !t.deferred && t.owner.noting }

// GroupRows is how many neighbouring rows are hashed again when one changes. No hash below a group is kept.
const GroupRows = 4

// Add takes the lowest free slot, and gives its row of zeros as Write does.
func (t *Table) Add() (Slot, []byte) {
	if len(t.free) == 0 {
		return t.Append()
	}
	slot := heap.Pop(&t.free).(Slot)
	return slot, t.Write(slot)
}

// Append is Add with the slot Len, whatever is free.
func (t *Table) Append() (Slot, []byte) {
	slot := t.length
	inExtent := slot % t.extentRows()
	if inExtent == 0 {
		t.extend()
	}
	binary.BigEndian.PutUint32(t.memory.Write(t.extents[len(t.extents)-1]-PageSize, widthAt), uint32(inExtent+1))
	t.length++
	return slot, t.Write(slot)
}

func (t *Table) extentRows() Slot { return 1 << (extentBits - t.widthBits) }

func (t *Table) extend() {
	if t.memory.Size() == 0 {
		copy(t.memory.Append(PageSize), TablesMagic)
	}
	header := t.memory.Append(PageSize)
	binary.BigEndian.PutUint32(header[widthAt:], 1<<t.widthBits)
	copy(header[nameAt:], t.name)
	t.extents = append(t.extents, t.memory.Size())
	for range extentPages - 1 {
		t.memory.Append(PageSize)
	}
}

// Free zeroes a row that is in use, and lets Add take its slot.
func (t *Table) Free(slot Slot) {
	clear(t.Write(slot))
	heap.Push(&t.free, slot)
}

// Clear zeroes some rows as a Write of each would. Their slots stay taken.
func (t *Table) Clear(first, count Slot) {
	inPage := Slot(PageSize >> t.widthBits)
	for end := first + count; first < end; {
		rows := min(end-first, inPage-first%inPage)
		for slot := first; slot < first+rows && t.noted(); slot++ {
			t.owner.written = append(t.owner.written, Place{t, slot})
		}
		clear(t.memory.Write(rowOffset(t.extents, t.widthBits, first), int(rows)<<t.widthBits))
		first += rows
	}
}

// IsFree reports whether a row is all zeros.
func IsFree(row []byte) bool { return bytes.Equal(row, zeroPage[:len(row)]) }

var zeroPage [PageSize]byte

// Restore loads a snapshot into tables that are declared and still empty.
func (s *Tables) Restore(snapshot io.Reader) error {
	if err := s.memory.Restore(snapshot); err != nil {
		return err
	}
	size := s.memory.Size()
	if size%(extentPages*PageSize) != PageSize || !bytes.HasPrefix(s.memory.Read(0, PageSize), []byte(TablesMagic)) {
		return errors.New("the snapshot is not one of tables")
	}
	for at := int64(PageSize); at < size; at += extentPages * PageSize {
		if err := s.restoreExtent(at); err != nil {
			return err
		}
	}
	for _, t := range s.tables {
		t.findFree()
	}
	return nil
}

func (s *Tables) restoreExtent(at int64) error {
	header := s.memory.Read(at, PageSize)
	rows, width := Slot(binary.BigEndian.Uint32(header)), binary.BigEndian.Uint32(header[widthAt:])
	name := string(bytes.TrimRight(header[nameAt:], "\x00"))
	t := s.named(name)
	if t == nil || width != 1<<t.widthBits || rows == 0 || rows > t.extentRows() || t.length%t.extentRows() != 0 {
		return fmt.Errorf("the snapshot has %d rows of %d bytes in a table %.64q, which this build does not declare so", rows, width, name)
	}
	t.extents, t.frozen = append(t.extents, at+PageSize), true
	t.length += rows
	return nil
}

// findFree looks through the rows on all processors. It lists them in ascending order, which is a heap.
func (t *Table) findFree() {
	found, width := make([][]Slot, min(runtime.GOMAXPROCS(0), len(t.extents))), 1<<t.widthBits
	bound := func(i int) Slot { return Slot(min(int(t.length), len(t.extents)*i/len(found)*int(t.extentRows()))) }
	var looking sync.WaitGroup
	for i := range found {
		looking.Go(func() {
			for slot, end := bound(i), bound(i+1); slot < end; {
				for page := t.memory.Read(rowOffset(t.extents, t.widthBits, slot), PageSize); len(page) > 0 && slot < end; page, slot = page[width:], slot+1 {
					if binary.NativeEndian.Uint64(page) == 0 && IsFree(page[:width]) {
						found[i] = append(found[i], slot)
					}
				}
			}
		})
	}
	looking.Wait()
	t.free = slices.Concat(found...)
}

type slotHeap []Slot

func (h *slotHeap) Len() int           { return len(*h) }
func (h *slotHeap) Less(i, j int) bool { return (*h)[i] < (*h)[j] }
func (h *slotHeap) Swap(i, j int)      { (*h)[i], (*h)[j] = (*h)[j], (*h)[i] }
func (h *slotHeap) Push(slot any)      { *h = append(*h, slot.(Slot)) }

func (h *slotHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}
