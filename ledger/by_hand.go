package ledger

import (
	"math/bits"
	"slices"
	"sync"

	"tally/internal/base/cacheline"
)

// Every plain transfer is a payment by hand, and one index of them all would cost each several misses in the processor's cache.
// So an owner's list is indexed in stretches. A stretch's table is made in one go, when the stretch is full or a line is
// compared with it, and goes in one go too. The tables are no part of the state.
const (
	// stretchRows keeps a table within the processor's own cache, and bounds how many rows a comparison enters.
	stretchRows   = 1 << 15
	stretchBlocks = stretchRows / blockRows
)

// byHandIndex finds an owner's newest payment by hand with a key.
type byHandIndex struct {
	mu        sync.Mutex // Queries enter rows too, from many goroutines.
	forgotten int        // blocks of the oldest stretch
	stretches []stretch  // oldest first; the newest may be missing
}

// stretch is a table with linear probing, at most half full. A cell has 16 bits of a key, and one more than its row's place in the stretch.
type stretch struct {
	cells    []uint32
	from, to int // the places that have been entered
}

// noteByHand notes the payments of a command that was booked outside any batch.
func (b *book) noteByHand(submitter string, payments []Transfer, referenced bool) {
	if len(payments) == 0 {
		return
	}
	n := b.name(submitter)
	for i := range payments {
		key := b.hasher.key(n, &payments[i]) // It would wait for the writes to the row.
		at, r := b.addPayment(n, &n.byHand)
		r.setU64(0, key.with(referenced))
		if at%blockRows == blockRows-1 && (n.byHandIndex.forgotten+len(n.byHand.blocks))%stretchBlocks == 0 {
			b.enterByHand(n, n.byHandEnd()/stretchRows-1)
		}
	}
}

// byHandEnd counts the rows from the start of the oldest stretch.
func (n *name) byHandEnd() int {
	return (n.byHandIndex.forgotten+len(n.byHand.blocks))*blockRows - n.byHand.room()
}

// byHandRow gives a row by its place in a stretch, or nil if it is forgotten.
func (b *book) byHandRow(n *name, stretch, place int) row {
	block := stretch*stretchBlocks + place/blockRows - n.byHandIndex.forgotten
	if block < 0 {
		return nil
	}
	return b.payments.Read(n.byHand.blocks[block]*blockRows + slot(place%blockRows))
}

// Keys are keyed hashes, so their own bits spread them evenly.
func (s *stretch) home(key uint64) int { return int(key>>32) & (len(s.cells) - 1) }

// probeByHand gives the cell of a key in a stretch and its row, or an empty cell.
func (b *book) probeByHand(n *name, stretch int, key uint64) (*uint32, row) {
	s := &n.byHandIndex.stretches[stretch]
	for at := s.home(key); ; at = (at + 1) & (len(s.cells) - 1) {
		cell := &s.cells[at]
		if *cell == 0 {
			return cell, nil
		}
		if *cell>>16 == uint32(key>>48) {
			if r := b.byHandRow(n, stretch, int(uint16(*cell))-1); r != nil && r.u64(0) == key {
				return cell, r
			}
		}
	}
}

// findByHand gives the entry of an owner's newest payment by hand with a key, or zero.
func (b *book) findByHand(n *name, key uint64) uint64 {
	if len(n.byHand.blocks) == 0 {
		return 0
	}
	x, newest := &n.byHandIndex, (n.byHandEnd()-1)/stretchRows
	x.mu.Lock()
	defer x.mu.Unlock()
	b.enterByHand(n, 0)
	b.enterByHand(n, newest)
	for i := range x.stretches {
		cacheline.Fetch(&x.stretches[i].cells[x.stretches[i].home(key)])
	}
	for stretch := newest; stretch >= 0; stretch-- {
		if _, r := b.probeByHand(n, stretch, key); r != nil {
			return r.paymentEntry()
		}
	}
	return 0
}

// enterByHand brings a stretch's table up to date with its rows.
func (b *book) enterByHand(n *name, i int) {
	x := &n.byHandIndex
	if i == len(x.stretches) {
		x.stretches = append(x.stretches, stretch{})
	}
	s, first, end := &x.stretches[i], max(0, x.forgotten*blockRows-i*stretchRows), min(stretchRows, n.byHandEnd()-i*stretchRows)
	if 2*(end-s.from) > len(s.cells) {
		rows := min(2*(end-first), stretchRows-first)
		*s = stretch{make([]uint32, 1<<bits.Len(uint(2*rows-1))), first, first}
	}
	var room [blockRows]uint64
	for s.to = max(s.to, first); s.to < end; {
		block := i*stretchBlocks + s.to/blockRows - x.forgotten
		keys := room[:min(blockRows-s.to%blockRows, end-s.to)]
		for k := range keys {
			keys[k] = row(b.payments.Read(n.byHand.blocks[block]*blockRows + slot(s.to%blockRows+k))).u64(0)
		}
		if s.to+len(keys) < end {
			b.fetchPayments(n.byHand.blocks[block+1])
		}
		for _, key := range keys {
			cell, _ := b.probeByHand(n, i, key)
			s.to++
			*cell = uint32(key>>48)<<16 | uint32(s.to)
		}
	}
}

// dropByHand follows the forgetting of an owner's oldest block. A table that is mostly of forgotten rows goes, and is made again if it is needed.
func (n *name) dropByHand() {
	x := &n.byHandIndex
	switch x.forgotten++; {
	case len(n.byHand.blocks) == 0:
		x.forgotten, x.stretches = 0, nil
	case x.forgotten == stretchBlocks:
		x.forgotten, x.stretches = 0, slices.Delete(x.stretches, 0, 1)
	case len(x.stretches) > 0 && 16*(min(stretchRows, n.byHandEnd())-x.forgotten*blockRows) < len(x.stretches[0].cells):
		x.stretches[0] = stretch{}
	}
}
