package ledger

import (
	"iter"
	"math"
	"sort"

	"tally/internal/base/wire"
	"tally/internal/references"
)

func (b *book) batchState(owner, batch string, file Digest) BatchState {
	n, x := b.namesByText[owner], b.batches.byName[batchKey{owner, batch}]
	r := b.batches.row(x)
	return BatchState{
		Began: r.u64(batchBeganAt), Paid: Digest(r[batchPaidAt:]), Booked: r.u32(batchBookedAt), Repeated: r.u32(batchRepeatedAt),
		Unlisted: r.u32(batchUnlistedAt), Open: x != nil && r.u64(batchClosedAt) == 0,
		Run: r.u64(batchRunAt), File: Digest(r[batchFileAt:]), Lines: r.u32(batchLinesAt), Done: r.u32(batchDoneAt), Refused: r.u32(batchRefusedAt),
		Waived: r.u64(batchWaivedAt), Forgotten: max(b.forgotten(n), b.notesBegan()), Twin: b.batches.twin(n, x, file),
	}
}

func (b *book) standing(owner, batch string, file Digest) BatchStanding {
	x := b.batches.byName[batchKey{owner, batch}]
	s := BatchStanding{BatchState: b.batchState(owner, batch, file), Compared: b.batches.marksOf(x).u64(markComparedAt), Decided: b.batches.marksOf(x).u64(markDecidedAt)}
	s.Unnoted, s.Issuer = max(s.Forgotten, b.partlyNotedUntil(owner)), owner == b.issuer
	if b.partlyNoted.Len() > 0 {
		s.Upgraded = row(b.partlyNoted.Read(0)).u64(0)
	}
	if x != nil {
		blocks := x.owner.byHand.blocks
		older := sort.Search(len(blocks), func(i int) bool { return row(b.payments.Read(blocks[i]*blockRows)).paymentEntry() >= s.Compared })
		free := max(0, b.blocksUnder(boundPayments)-b.pools[poolByHand].blocks)
		s.Ageing = 2*(len(blocks)-older) > older+free
	}
	return s
}

func (b *book) answerBookedLines(owner, batch string, skip uint32) []byte {
	x := b.batches.byName[batchKey{owner, batch}]
	r := b.batches.row(x)
	if skip < r.u32(batchUnlistedAt) || skip >= r.u32(batchBookedAt) {
		return nil
	}
	want := min(r.u32(batchBookedAt)-skip, MaxBookedLines)
	w, blocks := make(wire.Writer, 0, want*uint32(len(Digest{})+8)), x.lines.blocks
	linesUpTo := func(i int) uint32 {
		if i < 0 {
			return r.u32(batchUnlistedAt)
		}
		return row(b.paymentBlocks.Read(blocks[i])).u32(paymentBlockLinesAt)
	}
	for next := skip; next < skip+want; {
		// A search for each block, since a line of many legs fills blocks that list nothing.
		i := sort.Search(len(blocks), func(i int) bool { return linesUpTo(i) > next })
		for at, line := blocks[i]*blockRows, linesUpTo(i-1); line < min(linesUpTo(i), skip+want); at++ {
			p := row(b.payments.Read(at))
			if Digest(p[paymentLineAt:]) == (Digest{}) {
				continue
			}
			if line++; line > next {
				w.Raw(p[paymentLineAt:])
				w.U64(p.paymentEntry())
				next++
			}
		}
	}
	return w
}

// overlapLines yields the lines of an OverlapQuery, and nil for one that is not valid.
func overlapLines(r *wire.Reader) iter.Seq[Command] {
	return func(yield func(Command) bool) {
		for lines, size := 0, r.Len(); r.Len() > 0 && r.Err() == nil; lines++ {
			if lines == MaxLinesQuery || size-r.Len() >= maxOverlapQuery {
				r.Fail("it asks about too many lines")
				return
			}
			line := readInner(r, r.U8())
			if r.Err() != nil || line.check() != nil {
				line = nil
			}
			if !yield(line) {
				return
			}
		}
	}
}

func (b *book) answerOverlap(s *references.Search, owner, batch string, r *wire.Reader) []byte {
	n, x, hasher := b.namesByText[owner], b.batches.byName[batchKey{owner, batch}], b.hasher
	var w wire.Writer
	for line := range overlapLines(r) {
		var entry uint64
		if line != nil && n != nil {
			entry = max(b.equalPayment(&hasher, s, n, x, line), b.unnotedSpelling(s, n, line))
		}
		w.U64(entry)
	}
	return w
}

func (b *book) answerOpenBatches(owner string, after uint64) []byte {
	var batches []*batch
	if n := b.namesByText[owner]; n != nil && after < math.MaxUint64 {
		b.batches.open.Ascend(listedBatch{owner: n.at, began: after + 1}, func(open listedBatch) bool {
			if open.owner != n.at {
				return false
			}
			batches = append(batches, open.batch)
			return len(batches) < MaxOpenBatches
		})
	}
	return b.answerBatches(batches)
}

func (b *book) answerNewestBatches(owner string) []byte {
	n := b.namesByText[owner]
	if n == nil {
		return b.answerBatches(nil)
	}
	return b.answerBatches(n.batches[max(0, len(n.batches)-MaxOpenBatches):])
}

func (b *book) answerEditedBatches(owner string, after uint64) []byte {
	var edited []*batch
	if n := b.namesByText[owner]; n != nil && b.partlyNoted.Len() > 0 {
		upgraded := row(b.partlyNoted.Read(0)).u64(0)
		first := sort.Search(len(n.batches), func(i int) bool { return b.batches.row(n.batches[i]).u64(batchBeganAt) > after })
		for _, x := range n.batches[first:] {
			if r := b.batches.row(x); r.u64(batchBeganAt) > upgraded || len(edited) == MaxOpenBatches {
				break
			} else if r.u32(batchBookedAt) > r.u32(batchDoneAt)-r.u32(batchRefusedAt) {
				edited = append(edited, x)
			}
		}
	}
	return b.answerBatches(edited)
}

func (b *book) answerBatches(batches []*batch) []byte {
	var w wire.Writer
	w.U32(uint32(len(batches)))
	for _, x := range batches {
		r := b.batches.row(x)
		w.Text(r.text(batchNameAt, MaxReference))
		w.U64(r.u64(batchBeganAt))
		w.U32(r.u32(batchBookedAt))
	}
	return w
}
