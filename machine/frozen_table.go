package machine

import (
	"iter"
	"math/bits"
	"slices"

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
		for first := int64(0); first < int64(t.Len); first += PageSize >> widthBits {
			offset := rowOffset(t.extents, widthBits, Slot(first))
			for in := t.memory.parts[offset/PartSize].changed.in(pageAt(offset)); in != 0; in &= in - 1 {
				slot := first + int64(bits.TrailingZeros64(in)*cells.Size>>widthBits)
				if group := int(slot / GroupRows); group != last && slot < int64(t.Len) {
					if last = group; !yield(group) {
						return
					}
				}
			}
		}
	}
}
