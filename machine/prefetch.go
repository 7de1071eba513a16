package machine

const (
	prefetchBatch = 128
	cacheLine     = 64
)

// Prefetch reads all that a Write of each slot will wait for: the row, the notes of what has changed,
// and the whole page if a snapshot needs it saved. It is for a Prefetcher, and changes nothing.
// It passes over slots that the table lacks, since an earlier one of the commands may have yet to add them.
func (t *Table) Prefetch(slots []Slot) {
	var room [prefetchBatch]int64
	var sum uint64
	for from := 0; from < len(slots); from += prefetchBatch { // With slices.Chunk, the caller's slots would be allocated.
		offsets := room[:0]
		for _, slot := range slots[from:min(len(slots), from+prefetchBatch)] {
			if slot < t.length {
				offsets = append(offsets, rowOffset(t.extents, t.widthBits, slot))
			}
		}
		sum += t.memory.prefetch(offsets)
	}
	t.memory.prefetched = sum
}

// prefetch has no branch in its first loop that depends on what it reads, so the processor waits for many reads at once.
func (m *Memory) prefetch(offsets []int64) (sum uint64) {
	for _, offset := range offsets {
		p := m.partAt(offset)
		sum += uint64(p.data[offset%PartSize]) + p.written[pageAt(offset)/pagesInWord]
	}
	if len(m.held) == 0 {
		return sum
	}
	unsaved := offsets[:0]
	for _, offset := range offsets {
		if !m.partAt(offset).written.has(pageAt(offset)) {
			unsaved = append(unsaved, offset)
		}
	}
	for _, offset := range unsaved {
		page := m.partAt(offset).live(pageAt(offset))
		for line := 0; line < PageSize; line += cacheLine {
			sum += uint64(page[line])
		}
	}
	return sum
}
