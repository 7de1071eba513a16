package ledger

import (
	"math"
	"slices"
	"time"
)

// A name has rows that say which runs may hold blocks of its own, and what it loses with them. Each also speaks for the
// name's earlier ones. While runs last, one row serves all runs that add little to it, or the state would grow by the runs times the names.
const (
	runNameWidth     = 32
	runNameRunAt     = 0
	runNameNameAt    = 8
	runNameFurtherAt = 12 // how many runs after that one the row serves too
	runNameUndatedAt = 13 // 1 if it has undated references there
	runNameDateAt    = 16 // the latest of its dates
	runNamePaddedAt  = 24 // the lengths of its padded numbers; see padding.go
)

// noteShare follows the move of a name's block to the open run.
func (b *book) noteShare(n *name, block row) {
	const hour = int64(time.Hour / time.Millisecond)
	x, r := &b.runs, noName[:runNameWidth]
	if len(n.runs) > 0 {
		r = x.names.Write(n.runs[len(n.runs)-1])
	}
	date, padded, undated := max(r.i64(runNameDateAt), block.i64(blockDateAt)), b.payer(n).u64(payerPaddedAt), r[runNameUndatedAt]
	if block[blockQueueAt] == queueUndated {
		undated = 1
	}
	further := x.open() - r.u64(runNameRunAt)
	alike := date/hour == r.i64(runNameDateAt)/hour && padded == r.u64(runNamePaddedAt) && undated == r[runNameUndatedAt]
	if len(n.runs) > 0 && (further == 0 || x.last && alike && further <= math.MaxUint8) {
		r[runNameFurtherAt] = byte(further)
	} else {
		if len(n.runs) > 0 { // No two rows of a name serve one run, so their runs order them in a snapshot.
			r[runNameFurtherAt] = byte(min(uint64(r[runNameFurtherAt]), further-1))
		}
		var at slot
		at, r = x.names.Add()
		r.setU64(runNameRunAt, x.open())
		r.setSlot(runNameNameAt, n.at)
		b.indexRunName(at, r)
	}
	r[runNameUndatedAt] = undated
	r.setI64(runNameDateAt, date)
	r.setU64(runNamePaddedAt, padded)
}

func (b *book) indexRunName(at slot, r row) {
	n, in := b.namesBySlot[r.slot(runNameNameAt)], &b.runs.list[r.u64(runNameRunAt)-b.runs.first]
	n.runs, in.names = append(n.runs, at), append(in.names, at)
}

// forgetShare raises a name's floors over all that a row of the oldest run stands for, so that none of it is booked again unnoticed.
func (b *book) forgetShare(at slot) {
	x := &b.runs
	r := row(x.names.Write(at))
	n := b.namesBySlot[r.slot(runNameNameAt)]
	floors := row(b.names.Write(n.at))
	// A floor of 0 would tell a reader that nothing is forgotten.
	floors.setI64(nameFloorAt, max(floors.i64(nameFloorAt), r.i64(runNameDateAt), int64(r[runNameUndatedAt])))
	if r[runNameUndatedAt] != 0 {
		b.writeLosses(n)[lossUndatedAt] = 1
	}
	if r[runNameFurtherAt] == 0 {
		n.runs = n.runs[1:]
		x.names.Free(at)
		return
	}
	r[runNameFurtherAt]--
	r.setU64(runNameRunAt, x.first+1)
	x.list[1].names = append(x.list[1].names, at)
}

func (b *book) hasRunBefore(n *name, number uint64) bool {
	return n != nil && len(n.runs) > 0 && row(b.runs.names.Read(n.runs[0])).u64(runNameRunAt) < number
}

// paddedOnDisk has the lengths of a name's padded numbers in the runs that have left memory.
// A voter learnt of each before it could search its run, so every search that leaves no gap has tried them all.
func (b *book) paddedOnDisk(n *name) uint64 {
	for _, at := range slices.Backward(n.runs) {
		if r := row(b.runs.names.Read(at)); r.u64(runNameRunAt) < b.runs.kept {
			return r.u64(runNamePaddedAt)
		}
	}
	return 0
}
