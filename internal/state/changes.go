package state

import (
	"encoding/binary"
	"iter"
	"math"
	"slices"
	"sort"
	"sync"

	"tally/internal/base/cacheline"
	"tally/machine"
	"tally/verify"
)

const (
	// maxChangeBytes bounds the copies of rows, at several seconds of the busiest log. Past it the oldest spans go, and their rows wait for a state hash.
	maxChangeBytes = 256 << 20
	slabBytes      = 64 << 10
	// A copy is the entry's index, the table's number, the slot, and then the row.
	copyTableAt = 8
	copySlotAt  = 12
	copyRowAt   = 16
)

// Changes are the provable rows that the newest entries have written, in spans that start at checkpoints. The applying
// goroutine only copies each row. Whoever asks for a span hashes it, so a node that nobody reads from pays for no hash.
type Changes struct {
	// Only the applying goroutine touches these.
	source *machine.Tables
	open   *span  // nil while nothing is noted
	slab   []byte // copies that are not shared yet, and room for more
	last   uint64 // the index of the newest copy

	mu     sync.Mutex
	size   uint64  // the entries whose rows are all shared
	spans  []*span // oldest first, with no gap
	tables []noted // only ever appended to, by the applying goroutine
}

type noted struct {
	table *machine.Table
	width int
}

// span is the copies from one checkpoint up to the next.
type span struct {
	from  uint64
	facts *Facts // for the salts

	// Guarded by Changes.mu.
	to      uint64 // the largest there is while it is open
	batches []batch
	bytes   int
	spent   bool // its copies have been dropped

	trees spanTrees
}

// batch is copies in the order of their entries.
type batch struct {
	copies []byte
	last   uint64
}

// rowCopy is a row as one entry left it.
type rowCopy struct {
	index uint64
	table int
	slot  machine.Slot
	row   []byte
}

// NoteChanges has the Applier note rows from the next checkpoint on, if its machine has tables and the rules use them.
func (a *Applier) NoteChanges() *Changes {
	a.changes = &Changes{}
	a.tabled, _ = a.machine.(machine.Tabled)
	return a.changes
}

// note follows one entry.
func (c *Changes) note(index uint64, kind verify.Kind, tables *machine.Tables, facts *Facts) {
	if tables != c.source { // Rows may have changed without a write.
		c.source = tables
		c.abandon()
	}
	if tables == nil {
		return
	}
	for _, place := range tables.TakeWritten() {
		if c.open != nil {
			c.copyRow(index, place)
		}
	}
	if kind == verify.KindCheckpoint && facts.Rules() >= verify.FourthRules {
		c.begin(index, facts)
	}
}

func (c *Changes) copyRow(index uint64, place machine.Place) {
	row := place.Table.Read(place.Slot)
	if cap(c.slab)-len(c.slab) < copyRowAt+len(row) {
		if c.Share(index); c.open == nil {
			return
		}
		c.slab = make([]byte, 0, slabBytes)
	}
	number := slices.Index(c.tables, noted{place.Table, len(row)})
	if number < 0 {
		c.mu.Lock()
		number, c.tables = len(c.tables), append(c.tables, noted{place.Table, len(row)})
		c.mu.Unlock()
	}
	b := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(c.slab, index), uint32(number))
	c.slab, c.last = append(binary.BigEndian.AppendUint32(b, uint32(place.Slot)), row...), index
	cacheline.Claim(c.slab, 512, 1)
}

// Share lets other goroutines see the rows of the first size entries, which must have been applied. It is for the applying goroutine.
func (c *Changes) Share(size uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.size = size
	if c.open == nil || len(c.slab) == 0 {
		return
	}
	c.open.batches, c.open.bytes = append(c.open.batches, batch{slices.Clip(c.slab), c.last}), c.open.bytes+len(c.slab)
	c.slab = c.slab[len(c.slab):]
	total := 0
	for i, s := range slices.Backward(c.spans) {
		if total += s.bytes; total > maxChangeBytes {
			c.spans = slices.Clone(c.spans[i+1:])
			break
		}
	}
	if len(c.spans) == 0 {
		c.open = nil
	}
}

func (c *Changes) begin(index uint64, facts *Facts) {
	c.Share(index)
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.open != nil {
		c.open.to = index
	}
	// One more is kept than a statement has, since a peer's may be from just before this checkpoint.
	c.open = &span{from: index, facts: facts, to: math.MaxUint64}
	c.spans = append(slices.Clone(c.spans[max(0, len(c.spans)-verify.MaxSpans):]), c.open)
}

func (c *Changes) abandon() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.open, c.spans, c.slab = nil, nil, nil
}

// Forget drops the rows written before an index, which a state hash now proves. The roots of those spans stay, for slower nodes.
func (c *Changes) Forget(before uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, s := range c.spans {
		if s.to <= before {
			s.batches, s.bytes, s.spent = nil, 0, true
			s.trees.forget(s.to)
		}
	}
}

// stretch is a span's copies, as far as they were shared at one moment.
type stretch struct {
	*span
	end     uint64
	batches []batch
	spent   bool
	tables  []noted
}

// stretches lists the spans, newest first, unless fewer than size entries are shared.
func (c *Changes) stretches(size uint64) (list []stretch) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, s := range slices.Backward(c.spans) {
		if size <= c.size {
			list = append(list, stretch{s, min(s.to, c.size), s.batches, s.spent, c.tables})
		}
	}
	return list
}

// copies yields those of the entries from one index up to another.
func (s stretch) copies(from, to uint64) iter.Seq[rowCopy] {
	return func(yield func(rowCopy) bool) {
		first := sort.Search(len(s.batches), func(i int) bool { return s.batches[i].last >= from })
		for _, batch := range s.batches[first:] {
			for b := batch.copies; len(b) > 0; {
				r := rowCopy{index: binary.BigEndian.Uint64(b), table: int(binary.BigEndian.Uint32(b[copyTableAt:])), slot: machine.Slot(binary.BigEndian.Uint32(b[copySlotAt:]))}
				end := copyRowAt + s.tables[r.table].width
				r.row, b = b[copyRowAt:end:end], b[end:]
				if r.index >= to || r.index >= from && !yield(r) {
					return
				}
			}
		}
	}
}
