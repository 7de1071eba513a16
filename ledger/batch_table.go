package ledger

import (
	"bytes"
	"cmp"
	"math"

	"github.com/tidwall/btree"

	"tally/machine"
)

// A batch's row is never freed, so its chain outlives the list of its lines. [BatchState] explains the fields.
const (
	batchWidth      = 256
	batchOwnerAt    = 0
	batchBookedAt   = 4
	batchRepeatedAt = 8
	batchUnlistedAt = 12
	batchPaidAt     = 16
	batchBeganAt    = 32
	batchClosedAt   = 40 // the entry that closed it, or zero while it is open
	batchWaivedAt   = 48
	batchRunAt      = 56
	batchFileAt     = 64
	batchLinesAt    = 80
	batchDoneAt     = 84
	batchRefusedAt  = 88
	batchNameAt     = 96
	batchRunBeganAt = 232 // the last entry whose refusals its newest run gets past, from version 6 on
	batchWaitedAt   = 240 // set once a line of it has waited for an approver
	batchKeptAt     = 241 // set from version 7 on, while each line that its newest run has not booked was kept as a refusal or a wait
)

type batch struct {
	owner    *name
	lines    list
	pastRuns []uint64
}

// batchTable keeps the batches' rows, and the look-ups that are derived from them. It knows no version and judges no command.
type batchTable struct {
	rows, marks, past *machine.Table

	bySlot      []*batch
	byName      map[batchKey]*batch
	byRun       map[runKey]*batch
	formerFiles map[formerFile]bool
	// byFile has those that have booked a line, under their former files too. open has the open ones, with no file.
	byFile, open *btree.BTreeG[listedBatch]
	openBlocks   int // of payments, in the open batches of all owners
}

type batchKey struct{ owner, name string }

type runKey struct {
	owner string
	run   uint64
}

type listedBatch struct {
	owner slot
	file  Digest
	began uint64
	batch *batch
}

func newBatchTable() batchTable {
	less := func(a, b listedBatch) bool {
		return cmp.Or(cmp.Compare(a.owner, b.owner), bytes.Compare(a.file[:], b.file[:]), cmp.Compare(a.began, b.began)) < 0
	}
	return batchTable{
		byName: map[batchKey]*batch{}, byRun: map[runKey]*batch{}, formerFiles: map[formerFile]bool{},
		byFile: btree.NewBTreeGOptions(less, btree.Options{NoLocks: true}), open: btree.NewBTreeGOptions(less, btree.Options{NoLocks: true}),
	}
}

var noBatch = make(row, batchWidth)

// row reads a batch's row, which is all zeros if it is nil.
func (t *batchTable) row(x *batch) row {
	if x == nil {
		return noBatch
	}
	return t.rows.Read(x.lines.batch)
}

// twin gives the entry that began the newest batch, other than x, which has booked lines of a file.
func (t *batchTable) twin(n *name, x *batch, file Digest) (began uint64) {
	if n == nil {
		return 0
	}
	t.byFile.Descend(listedBatch{owner: n.at, file: file, began: math.MaxUint64}, func(other listedBatch) bool {
		if other.owner == n.at && other.file == file && other.batch != x {
			began = other.began
		}
		return other.batch == x
	})
	return began
}

func (t *batchTable) add(n *name, text string, began uint64) *batch {
	at, bytes := t.rows.Append()
	r := row(bytes)
	r.setSlot(batchOwnerAt, n.at)
	r.setU64(batchBeganAt, began)
	r.setText(batchNameAt, text)
	return t.index(n, at, r)
}

func (t *batchTable) countOpen(n *name, blocks int) {
	n.openBlocks += blocks
	t.openBlocks += blocks
}

// change keeps the look-ups right across a change to a batch's run, its file or whether it is open.
func (t *batchTable) change(x *batch, change func(row)) {
	r := row(t.rows.Write(x.lines.batch))
	delete(t.byRun, runKey{x.owner.text, r.u64(batchRunAt)})
	if file := Digest(r[batchFileAt:]); !t.formerFiles[formerFile{x, file}] {
		t.byFile.Delete(listedBatch{owner: x.owner.at, file: file, began: r.u64(batchBeganAt)})
	}
	t.open.Delete(listedBatch{owner: x.owner.at, began: r.u64(batchBeganAt)})
	change(r)
	t.list(x)
}

func (t *batchTable) list(x *batch) {
	r := t.row(x)
	if run := r.u64(batchRunAt); run != 0 {
		t.byRun[runKey{x.owner.text, run}] = x
	}
	if r.u32(batchBookedAt) > 0 {
		t.byFile.Set(listedBatch{x.owner.at, Digest(r[batchFileAt:]), r.u64(batchBeganAt), x})
	}
	if r.u64(batchClosedAt) == 0 {
		t.open.Set(listedBatch{owner: x.owner.at, began: r.u64(batchBeganAt), batch: x})
	}
}

func (t *batchTable) index(owner *name, at slot, r row) *batch {
	x := &batch{owner: owner, lines: list{batch: at}}
	t.bySlot, x.owner.batches = append(t.bySlot, x), append(x.owner.batches, x)
	t.byName[batchKey{x.owner.text, r.text(batchNameAt, MaxReference)}] = x
	t.list(x)
	return x
}

func (t *batchTable) runsFile(x *batch, file Digest) bool {
	r := t.row(x)
	return r.u64(batchRunAt) != 0 && file == Digest(r[batchFileAt:])
}
