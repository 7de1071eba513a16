package ledger

import (
	"errors"

	"tally/internal/base/wire"
)

// A batch's row has only its newest run and file. From version 5 on the earlier ones get a row each: a file so that no other
// batch sends it unnoticed, and a run so that its lines can be told in a history once they are no longer listed.
const (
	pastWidth   = 32
	pastFileAt  = 0
	pastRunAt   = 16 // zero in the row of a file
	pastBatchAt = 24
)

// formerFile is one under which a batch had booked lines when it took another.
type formerFile struct {
	batch *batch
	file  Digest
}

// leavesFile says that a batch needs a row for its present file before it takes another. The batch is nil if it is new.
func (b *book) leavesFile(x *batch, next Digest) bool {
	r := b.batches.row(x)
	file := Digest(r[batchFileAt:])
	return b.version >= 5 && r.u32(batchBookedAt) > 0 && file != next && !b.batches.formerFiles[formerFile{x, file}]
}

// keepRun comes before a run ends. An owner keeps as many as it may have batches. The lines of any more only need a wider waiver.
func (b *book) keepRun(x *batch) {
	r := b.batches.row(x)
	if run := r.u64(batchRunAt); b.version >= 5 && run != 0 && r.u32(batchDoneAt) > r.u32(batchRefusedAt) && x.owner.pastRuns < b.bounds[boundFiles] {
		b.batches.keepPast(x, Digest{}, run)
	}
}

func (t *batchTable) keepPast(x *batch, file Digest, run uint64) {
	_, bytes := t.past.Append()
	r := row(bytes)
	copy(r[pastFileAt:], file[:])
	r.setU64(pastRunAt, run)
	r.setSlot(pastBatchAt, x.lines.batch)
	t.indexPast(x, r)
}

func (t *batchTable) indexPast(x *batch, r row) {
	if run := r.u64(pastRunAt); run != 0 {
		x.pastRuns, x.owner.pastRuns = append(x.pastRuns, run), x.owner.pastRuns+1
		return
	}
	file := Digest(r[pastFileAt:])
	t.formerFiles[formerFile{x, file}] = true
	x.owner.pastFiles++
	t.byFile.Set(listedBatch{x.owner.at, file, t.row(x).u64(batchBeganAt), x})
}

func (t *batchTable) indexPasts() error {
	for at := range t.past.Len() {
		r := row(t.past.Read(at))
		if int(r.slot(pastBatchAt)) >= len(t.bySlot) {
			return errors.New("an earlier run or file in the ledger's snapshot belongs to no batch")
		}
		t.indexPast(t.bySlot[r.slot(pastBatchAt)], r)
	}
	return nil
}

func (t *batchTable) answerPastRuns(owner, batch string) []byte {
	var w wire.Writer
	if x := t.byName[batchKey{owner, batch}]; x != nil {
		for _, run := range x.pastRuns[max(0, len(x.pastRuns)-MaxBookedLines):] {
			w.U64(run)
		}
	}
	return w
}
