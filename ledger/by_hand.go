package ledger

import "sync"

// byHandIndex finds the newest payment by hand with a key. Every plain transfer is such a payment, and an index would cost
// each several misses in the processor's cache. So noting one only appends a row, and rows are entered when their block
// is full, or a line is compared with them. How far that has got is no part of the state.
type byHandIndex struct {
	mu    sync.Mutex // Queries enter rows too, from many goroutines.
	slots keyIndex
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
		if at%blockRows == blockRows-1 {
			b.enterByHand(n)
		}
	}
}

// findByHand gives the entry of an owner's newest payment by hand with a key, or zero.
func (b *book) findByHand(n *name, key Digest) uint64 {
	if len(n.byHand.blocks) == 0 {
		return 0
	}
	b.byHand.mu.Lock()
	defer b.byHand.mu.Unlock()
	b.enterByHand(n)
	if at, noted := b.byHand.slots.find(key); noted {
		return row(b.payments.Read(at)).paymentEntry()
	}
	return 0
}

// enterByHand brings the index up to date with an owner's rows.
func (b *book) enterByHand(n *name) {
	for count := len(n.byHand.blocks)*blockRows - n.byHand.room(); n.entered < count; {
		first := n.byHand.blocks[n.entered/blockRows]*blockRows + slot(n.entered%blockRows)
		rows := min(blockRows-n.entered%blockRows, count-n.entered)
		b.byHand.slots.prefetch(first, slot(rows))
		for at := first; at < first+slot(rows); at++ {
			b.byHand.slots.replace(at)
		}
		n.entered += rows
	}
}

// dropByHand takes an owner's oldest block out of the index. Rows are entered and forgotten in one order, so no older row is left with their keys.
func (b *book) dropByHand(n *name, first, count slot) {
	entered := min(count, slot(n.entered))
	b.byHand.slots.prefetch(first, entered)
	for at := first; at < first+entered; at++ {
		b.byHand.slots.remove(at)
	}
	n.entered -= int(entered)
}
