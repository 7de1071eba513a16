package ledger

import (
	"sort"

	"tally/internal/references"
	"tally/machine"
)

// The rows of the runs in memory lie in blocks, as the window's do. Each block is of one run, and only a run's last is not full.
const (
	runBlockWidth    = 32
	runBlockNumberAt = 0 // from 1
	runBlockRunAt    = 8
	runBlockCountAt  = 16

	// readBlocks bounds how long commands wait for a voter that copies a run.
	readBlocks = 128
)

// residentRows is a queue of those blocks. Dropping a run touches none of them: each is emptied only when its room is needed,
// and until then nobody heeds it. So the methods take kept, the number of the oldest run in memory.
type residentRows struct {
	rows, blocks *machine.Table

	slots   keyIndex // of the newest row of each key
	queue   []slot   // oldest first
	entered slot     // how many rows of the last block are in slots
}

func (x *residentRows) declare(tables *machine.Tables) {
	x.rows, x.blocks = tables.Declare("run_rows", referenceWidth), tables.Declare("run_blocks", runBlockWidth)
	x.slots.rows, x.slots.size = x.rows, len(Digest{})
}

func (x *residentRows) runOf(block slot) uint64 { return row(x.blocks.Read(block)).u64(runBlockRunAt) }
func (x *residentRows) count(block slot) slot {
	return slot(row(x.blocks.Read(block)).u32(runBlockCountAt))
}
func (x *residentRows) last() slot { return x.queue[len(x.queue)-1] }

// add gives a further row of the open run. It cannot be found before it is filled in and enter is called.
func (x *residentRows) add(open, kept uint64) row {
	if len(x.queue) == 0 || x.runOf(x.last()) != open || x.count(x.last()) == blockRows {
		x.addBlock(open, kept)
	}
	row(x.blocks.Write(x.last())).increment(runBlockCountAt)
	return x.rows.Write(x.last()*blockRows + x.count(x.last()) - 1)
}

// enter indexes the rows that were added, all at once so that their misses in the processor's cache overlap.
func (x *residentRows) enter() {
	if len(x.queue) == 0 {
		return
	}
	first, count := x.last()*blockRows, x.count(x.last())
	x.slots.prefetch(first+x.entered, count-x.entered)
	for ; x.entered < count; x.entered++ {
		x.slots.replace(first + x.entered)
	}
}

func (x *residentRows) addBlock(open, kept uint64) {
	var number uint64
	if x.enter(); len(x.queue) > 0 {
		number = row(x.blocks.Read(x.last())).u64(runBlockNumberAt)
		if oldest := x.queue[0]; x.runOf(oldest) < kept {
			x.slots.prefetch(oldest*blockRows, x.count(oldest))
			for i := range x.count(oldest) {
				x.slots.remove(oldest*blockRows + i)
				clear(x.rows.Write(oldest*blockRows + i))
			}
			x.blocks.Free(oldest)
			x.queue = x.queue[1:]
		}
	}
	at, block := x.blocks.Add()
	row(block).setU64(runBlockNumberAt, number+1)
	row(block).setU64(runBlockRunAt, open)
	for x.rows.Len() < (at+1)*blockRows {
		x.rows.Append()
	}
	x.queue, x.entered = append(x.queue, at), 0
}

func (x *residentRows) find(key Digest, kept uint64) (references.Found, bool) {
	at, found := x.slots.find(key)
	if !found || x.runOf(at/blockRows) < kept {
		return references.Found{}, false
	}
	return references.Found{Run: x.runOf(at / blockRows), Row: references.Row(x.rows.Read(at))}, true
}

// read appends some further rows of a run to all those before them.
func (x *residentRows) read(rows []references.Row, run uint64) []references.Row {
	next := sort.Search(len(x.queue), func(i int) bool { return x.runOf(x.queue[i]) >= run }) + (len(rows)+blockRows-1)/blockRows
	for i := next; i < min(next+readBlocks, len(x.queue)) && x.runOf(x.queue[i]) == run; i++ {
		for j := range x.count(x.queue[i]) {
			rows = append(rows, references.Row(x.rows.Read(x.queue[i]*blockRows+j)))
		}
	}
	return rows
}

// index derives the look-ups again.
func (x *residentRows) index(kept uint64) {
	for _, at := range inOrder(x.blocks, runBlockNumberAt) {
		if x.queue, x.entered = append(x.queue, at), 0; x.runOf(at) >= kept {
			x.enter()
		}
	}
}
