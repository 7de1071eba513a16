package ledger

import (
	"cmp"
	"errors"
	"slices"

	"github.com/tidwall/btree"

	"tally/internal/base/cacheline"
)

// Payments are kept and forgotten in blocks. The block in slot n is the payments in the slots from n*blockRows.
// Each belongs to one list, which fills it in order: a batch's lines, or one owner's payments by hand.
const (
	paymentBlockWidth   = 32
	paymentBlockOwnerAt = 0
	paymentBlockBatchAt = 4 // none for payments by hand
	paymentBlockCountAt = 8
	paymentBlockLinesAt = 12 // how many lines the batch had booked with its last row
	paymentBlockOrderAt = 16 // one more than in the list's block before

	// The row of payers in a name's slot has the newest entry among its forgotten payments.
	payerWidth       = 16
	payerForgottenAt = 0
	payerPaddedAt    = 8 // see padding.go
)

// list is the blocks of some payments, oldest first. Unless it is empty or an open batch's, it is in its owner's share of a pool.
type list struct {
	batch  slot // or noSlot
	next   slot // after its last row. So adding one reads no block's row, which would miss the processor's cache.
	blocks []slot
}

// room is how many more rows the last block takes.
func (l *list) room() int {
	if len(l.blocks) == 0 {
		return 0
	}
	return int(-l.next % blockRows)
}

// The pools of payments that may be forgotten. They are apart so that a stream of transfers pushes out no file.
const (
	poolByHand = iota
	poolClosed
	poolCount
)

var poolBounds = [poolCount]bound{boundPayments, boundClosedLines}

// pool is the lists of all owners under one bound. It forgets only to make room, and then the oldest block of the owner that has the most.
type pool struct {
	blocks  int
	holders *btree.BTreeG[rank] // the next to lose a block is first
}

// share is one owner's part of a pool.
type share struct {
	lists []*list // in the order in which they are forgotten
	rank  rank
}

type rank struct {
	blocks int
	oldest uint64 // the first entry in its next block to go
	owner  slot
}

func newPool() pool {
	return pool{holders: btree.NewBTreeGOptions(func(a, b rank) bool {
		return cmp.Or(cmp.Compare(b.blocks, a.blocks), cmp.Compare(a.oldest, b.oldest), cmp.Compare(a.owner, b.owner)) < 0
	}, btree.Options{NoLocks: true})}
}

// resize follows each change to the blocks in a share.
func (b *book) resize(n *name, in, change int) {
	p, s := &b.pools[in], &n.shares[in]
	if s.rank.blocks > 0 {
		p.holders.Delete(s.rank)
	}
	p.blocks, s.rank = p.blocks+change, rank{blocks: s.rank.blocks + change, owner: n.at}
	if s.rank.blocks > 0 {
		s.rank.oldest = row(b.payments.Read(s.lists[0].blocks[0] * blockRows)).paymentEntry()
		p.holders.Set(s.rank)
	}
}

// join lets a list be forgotten, after the others of its owner.
func (b *book) join(n *name, in int, l *list) {
	if len(l.blocks) > 0 {
		n.shares[in].lists = append(n.shares[in].lists, l)
		b.resize(n, in, len(l.blocks))
	}
}

// leave undoes join.
func (b *book) leave(n *name, in int, l *list) {
	if i := slices.Index(n.shares[in].lists, l); i >= 0 {
		n.shares[in].lists = slices.Delete(n.shares[in].lists, i, i+1)
		b.resize(n, in, -len(l.blocks))
	}
}

// addPayment appends a row for this entry to the list of payments by hand, or to an open batch's.
func (b *book) addPayment(n *name, l *list) (slot, row) {
	added := l.room() == 0
	if added {
		b.addPaymentBlock(n, l)
	}
	at := l.next
	l.next++
	row(b.paymentBlocks.Write(at/blockRows)).setU32(paymentBlockCountAt, uint32(at%blockRows+1))
	r := row(b.payments.Write(at))
	r.setU64(paymentEntryAt, b.step.Index)
	switch { // only now, since a rank reads the block's first entry
	case !added:
	case l.batch != noSlot:
		b.batches.countOpen(n, 1)
	case len(l.blocks) == 1:
		b.join(n, poolByHand, l)
	default:
		b.resize(n, poolByHand, 1)
	}
	return at, r
}

func (b *book) addPaymentBlock(n *name, l *list) {
	var order uint64
	var lines uint32
	in := poolByHand
	if l.batch != noSlot {
		in, lines = poolClosed, row(b.batches.rows.Read(l.batch)).u32(batchUnlistedAt)
	}
	// Two, so that a pool which a closed batch or a lowered bound has left too large shrinks with no long entry.
	for range 2 {
		if p := &b.pools[in]; p.blocks >= b.blocksUnder(poolBounds[in]) {
			biggest, _ := p.holders.Min()
			b.forgetPayments(b.namesBySlot[biggest.owner], in)
		}
	}
	if len(l.blocks) > 0 {
		before := row(b.paymentBlocks.Read(l.blocks[len(l.blocks)-1]))
		order, lines = before.u64(paymentBlockOrderAt)+1, before.u32(paymentBlockLinesAt)
	}
	at, bytes := b.paymentBlocks.Add()
	block := row(bytes)
	block.setSlot(paymentBlockOwnerAt, n.at)
	block.setSlot(paymentBlockBatchAt, l.batch)
	block.setU32(paymentBlockLinesAt, lines)
	block.setU64(paymentBlockOrderAt, order)
	for b.payments.Len() < (at+1)*blockRows {
		b.payments.Append()
	}
	l.blocks, l.next = append(l.blocks, at), at*blockRows
}

// forgetPayments drops the next block of an owner's share, and records that no line can be compared with it any more.
func (b *book) forgetPayments(n *name, in int) {
	s := &n.shares[in]
	l := s.lists[0]
	oldest := l.blocks[0]
	b.fetchPayments(oldest)
	block := row(b.paymentBlocks.Read(oldest))
	first, count := oldest*blockRows, slot(block.u32(paymentBlockCountAt))
	forgotten := max(b.forgotten(n), row(b.payments.Read(first+count-1)).paymentEntry())
	b.writePayer(n).setU64(payerForgottenAt, forgotten)
	if l.batch != noSlot {
		row(b.batches.rows.Write(l.batch)).setU32(batchUnlistedAt, block.u32(paymentBlockLinesAt))
		b.lineSlots.prefetch(first, count)
		for at := first; at < first+count; at++ {
			b.lineSlots.remove(at)
		}
	}
	b.payments.Clear(first, count)
	b.paymentBlocks.Free(oldest)
	if l.blocks = l.blocks[1:]; len(l.blocks) == 0 {
		s.lists = s.lists[1:]
	}
	if l.batch == noSlot {
		n.dropByHand()
	}
	b.resize(n, in, -1)
}

// fetchPayments asks for the memory of a block's rows.
func (b *book) fetchPayments(block slot) {
	for at := block * blockRows; at < (block+1)*blockRows; at += cacheline.Size / paymentWidth {
		cacheline.Fetch(&b.payments.Read(at)[0])
	}
}

// forgotten is the newest entry among an owner's forgotten payments, or zero.
func (b *book) forgotten(n *name) uint64 { return b.payer(n).u64(payerForgottenAt) }

var noPayer = make(row, payerWidth)

func (b *book) payer(n *name) row {
	if n == nil || n.at >= b.payers.Len() {
		return noPayer
	}
	return b.payers.Read(n.at)
}

func (b *book) writePayer(n *name) row {
	for b.payers.Len() <= n.at {
		b.payers.Append()
	}
	return b.payers.Write(n.at)
}

// indexPayments derives the lists and pools again, once the names and batches are known.
func (b *book) indexPayments() error {
	for at, r := range used(b.paymentBlocks) {
		switch owner, batch := r.slot(paymentBlockOwnerAt), r.slot(paymentBlockBatchAt); {
		case (at+1)*blockRows > b.payments.Len():
			return errors.New("a block of payments in the ledger's snapshot has no rows")
		case int(batch) < len(b.batches.bySlot):
			l := &b.batches.bySlot[batch].lines
			l.blocks = append(l.blocks, at)
			b.lineSlots.prefetch(at*blockRows, blockRows)
			for line := at * blockRows; line < (at+1)*blockRows; line++ {
				if row(b.payments.Read(line)).u64(0) != 0 {
					b.lineSlots.add(line)
				}
			}
		case batch == noSlot && int(owner) < len(b.namesBySlot):
			l := &b.namesBySlot[owner].byHand
			l.blocks = append(l.blocks, at)
		default:
			return errors.New("a block of payments in the ledger's snapshot belongs to no name or batch")
		}
	}
	order := func(at slot) uint64 { return row(b.paymentBlocks.Read(at)).u64(paymentBlockOrderAt) }
	sortBlocks := func(l *list) {
		slices.SortFunc(l.blocks, func(x, y slot) int { return cmp.Compare(order(x), order(y)) })
		if n := len(l.blocks); n > 0 {
			l.next = l.blocks[n-1]*blockRows + slot(row(b.paymentBlocks.Read(l.blocks[n-1])).u32(paymentBlockCountAt))
		}
	}
	for _, n := range b.namesBySlot {
		sortBlocks(&n.byHand)
		for stretch := range n.byHandEnd() / stretchRows {
			b.enterByHand(n, stretch)
		}
		b.join(n, poolByHand, &n.byHand)
	}
	closed := func(x *batch) uint64 { return b.batches.row(x).u64(batchClosedAt) }
	for _, x := range slices.SortedFunc(slices.Values(b.batches.bySlot), func(x, y *batch) int { return cmp.Compare(closed(x), closed(y)) }) {
		sortBlocks(&x.lines)
		if closed(x) == 0 {
			b.batches.countOpen(x.owner, len(x.lines.blocks))
		} else {
			b.join(x.owner, poolClosed, &x.lines)
		}
	}
	return nil
}
