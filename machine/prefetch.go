package machine

import "tally/internal/base/cacheline"

const prefetchBatch = 128

// Prefetch asks for all that a Write of each slot will wait for: the row, the notes of what has changed,
// and the whole page if a snapshot needs it saved. It is for a Prefetcher, and changes nothing.
// It passes over slots that the table lacks, since an earlier one of the commands may have yet to add them.
func (t *Table) Prefetch(slots []Slot) {
	var room [prefetchBatch]int64
	for from := 0; from < len(slots); from += prefetchBatch { // With slices.Chunk, the caller's slots would be allocated.
		offsets := room[:0]
		for _, slot := range slots[from:min(len(slots), from+prefetchBatch)] {
			if slot < t.length {
				offsets = append(offsets, rowOffset(t.extents, t.widthBits, slot))
			}
		}
		t.memory.prefetch(offsets)
	}
}

func (m *Memory) prefetch(offsets []int64) {
	for _, offset := range offsets {
		p := m.partAt(offset)
		cacheline.Fetch(&p.written[pageAt(offset)/pagesInWord])
		cacheline.Fetch(&p.data[offset%PartSize])
	}
	if len(m.held) == 0 {
		return
	}
	for _, offset := range offsets {
		if p := m.partAt(offset); !p.written.has(pageAt(offset)) {
			cacheline.FetchAll(p.live(pageAt(offset))[:])
		}
	}
}
