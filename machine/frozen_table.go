package machine

import (
	"iter"
	"math/bits"
	"slices"

	"tally/internal/base/cacheline"
	"tally/internal/base/cells"
)

// TableSnapshot is a Snapshot of Tables, whose provable tables a node hashes row by row.
type TableSnapshot struct {
	Snapshot
	// Provable lists those that have rows.
	Provable []*FrozenTable
}

// FrozenTable is a provable table as it was at a snapshot. It is safe for concurrent use until that is released.
type FrozenTable struct {
	Name  string
	Width int
	Len   Slot
	// First says that no earlier snapshot had the table, so that Changed does not tell all.
	First bool

	memory  *frozen
	extents []int64
}

// Snapshot freezes the present rows. It returns a *TableSnapshot, which the machine must pass on as it is.
func (s *Tables) Snapshot() Snapshot {
	if s.memory.Size() == 0 {
		copy(s.memory.Append(PageSize), TablesMagic)
	}
	memory := s.memory.freeze()
	snapshot := &TableSnapshot{Snapshot: memory}
	for _, t := range s.tables {
		if t.provable && t.length > 0 {
			snapshot.Provable = append(snapshot.Provable, &FrozenTable{t.name, 1 << t.widthBits, t.length, !t.frozen, memory, slices.Clip(t.extents)})
			t.frozen = true
		}
	}
	return snapshot
}

func (t *FrozenTable) offset(slot Slot) int64 {
	return rowOffset(t.extents, bits.TrailingZeros(uint(t.Width)), slot)
}

// Overwritten yields the slots that have been written since the snapshot, and their neighbours in a page.
func (t *FrozenTable) Overwritten() iter.Seq[Slot] {
	return func(yield func(Slot) bool) {
		inPage := Slot(PageSize / t.Width)
		for first := Slot(0); first < t.Len; first += inPage {
			if !t.memory.overwritten(t.offset(first)) {
				continue
			}
			for slot := first; slot < min(t.Len, first+inPage); slot++ {
				if !yield(slot) {
					return
				}
			}
		}
	}
}

// Read fills b with the rows from a slot on, which must all be of one group.
func (t *FrozenTable) Read(b []byte, slot Slot) error {
	_, err := t.memory.ReadAt(b, t.offset(slot))
	return err
}

// Changed yields, in order, the groups that were written between the snapshot before and this one.
func (t *FrozenTable) Changed() iter.Seq[int] {
	return func(yield func(int) bool) {
		last, widthBits := -1, bits.TrailingZeros(uint(t.Width))
		for i, start := range t.extents {
			before := int64(i) << extentBits // bytes of the table
			end := start + min(1<<extentBits, int64(t.Len)<<widthBits-before)
			for at := start; at < end; at += PartSize - at%PartSize { // An extent may lie in two parts.
				part := at - at%PartSize
				for cell := range t.memory.parts[at/PartSize].changed.cells(int(at-part)/cells.Size, int(min(PartSize, end-part)+cells.Size-1)/cells.Size) {
					if group := int((before+part+int64(cell)*cells.Size-start)>>widthBits) / GroupRows; group != last {
						if last = group; !yield(group) {
							return
						}
					}
				}
			}
		}
	}
}

// Prefetch asks for the memory of a group that is about to be read.
func (t *FrozenTable) Prefetch(group int) {
	offset := t.offset(Slot(group * GroupRows))
	rows := t.memory.parts[offset/PartSize].data[offset%PartSize:]
	cacheline.FetchAll(rows[:min(len(rows), GroupRows*t.Width)])
}
