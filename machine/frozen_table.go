package machine

import (
	"iter"
	"math/bits"
	"slices"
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

	memory  Snapshot
	extents []int64
	written []uint64
}

// Snapshot freezes the present rows. It returns a *TableSnapshot, which the machine must pass on as it is.
func (s *Tables) Snapshot() Snapshot {
	if s.memory.Size() == 0 {
		copy(s.memory.Append(PageSize), TablesMagic)
	}
	frozen := &TableSnapshot{Snapshot: s.memory.Snapshot()}
	for _, t := range s.tables {
		if t.provable && t.length > 0 {
			frozen.Provable = append(frozen.Provable, &FrozenTable{t.name, 1 << t.widthBits, t.length, frozen.Snapshot, slices.Clip(t.extents), t.written})
			t.written = make([]uint64, len(t.written))
		}
	}
	return frozen
}

// Read fills b with the rows from a slot on, which must all be of one group.
func (t *FrozenTable) Read(b []byte, slot Slot) error {
	_, err := t.memory.ReadAt(b, rowOffset(t.extents, bits.TrailingZeros(uint(t.Width)), slot))
	return err
}

// Changed yields, in order, the groups that were written between the snapshot before and this one.
func (t *FrozenTable) Changed() iter.Seq[int] {
	return func(yield func(int) bool) {
		for i, word := range t.written {
			for ; word != 0; word &= word - 1 {
				if !yield(64*i + bits.TrailingZeros64(word)) {
					return
				}
			}
		}
	}
}
