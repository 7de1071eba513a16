package ledger_test

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"tally/ledger"
)

func TestFromVersion6OnABatchIsOneFileAndItsCloseIsFinal(t *testing.T) {
	t.Parallel()
	b := newBankOf(t, 6, nil)
	begin := func(want ledger.Code, batch string, run uint64, file byte) {
		t.Helper()
		b.want(want, "ann", ledger.BeginRun{Batch: batch, Run: run, File: ledger.Digest{file}, Lines: 2, Asked: math.MaxUint64})
	}
	begin(ledger.OK, "may", 1, 1)
	begin(ledger.BatchChanged, "may", 2, 2)
	begin(ledger.BatchChanged, "may", 0, 2)
	begin(ledger.OK, "may", 3, 1)
	b.want(ledger.Invalid, "ann", ledger.RunLine{Run: 3, Turn: 1, Command: pay(10, 20, 1)})
	b.want(ledger.OK, "ann", ledger.CloseBatch{Batch: "may"})
	b.want(ledger.OK, "ann", ledger.CloseBatch{Batch: "june"})
	b = b.restored()
	b.want(ledger.Displaced, "ann", ledger.RunLine{Run: 3, Turn: 2, Command: ref("R", pay(10, 20, 1))})
	begin(ledger.Displaced, "may", 4, 1)
	begin(ledger.Displaced, "june", 5, 1)
	if b.batch("ann", "june").Open {
		t.Error("a batch that was only closed is open")
	}
}

func TestFromVersion6OnNoLineTakesANumberWithOtherZerosForNew(t *testing.T) {
	t.Parallel()
	b := newBankOf(t, 6, nil)
	b.want(ledger.OK, "ann", ref("000417", pay(10, 20, 1)))
	b.want(ledger.OK, "ann", ref("18", pay(10, 20, 1)))
	b.want(ledger.OK, "ann", ledger.BeginRun{Batch: "may", Run: 1, Lines: 5, Waived: math.MaxUint64, Asked: math.MaxUint64})
	for turn, line := range []struct {
		reference string
		want      ledger.Code
	}{{"417", ledger.Overlap}, {"018", ledger.Overlap}, {"19", ledger.OK}, {"019", ledger.Overlap}, {"A018", ledger.OK}} {
		b.want(line.want, "ann", ledger.RunLine{Run: 1, Turn: uint32(turn + 1), Command: ref(line.reference, pay(10, 20, 2))})
	}
}

// invoices gives each line the reference that version 6 demands.
func invoices(series string, lines []ledger.Command) (file []ledger.Command) {
	for i, line := range lines {
		file = append(file, ref(fmt.Sprint(series, i), line))
	}
	return file
}

func TestUnderVersion6ALineTakesItsTurnOnce(t *testing.T) {
	t.Parallel()
	b, file := newBankOf(t, 6, nil), invoices("A", bills(1, 2))
	r := b.start(ledger.OK, "feb", 0, file...)
	one, two := r.next(file[0]), r.next(file[1])
	b.want(ledger.OutOfTurn, "ann", two)
	b.want(ledger.Displaced, "bob", one)
	b.want(ledger.OK, "ann", one)
	if again := b.want(ledger.OK, "ann", r.begin); again.Done != 1 {
		t.Errorf("a BeginRun that is sent twice has set the run back to %d", again.Done)
	}
	b.want(ledger.Invalid, "ann", ledger.BeginRun{Batch: "mar", Run: r.begin.Run, Lines: 1})
	b.want(ledger.OutOfTurn, "ann", one)
	b.want(ledger.OK, "ann", two)
	b.want(ledger.OutOfTurn, "ann", two)
	b.want(ledger.OutOfTurn, "ann", r.next(ref("B", pay(10, 20, 9))))
	b.has(10, 97, 0)

	// A BeginRun that was held up cannot bring its lines back.
	b.start(ledger.OK, "feb", 0, file...)
	b.want(ledger.BatchChanged, "ann", r.begin)
}

func TestUnderVersion6OpenLinesAreBoundedUntilABatchIsClosed(t *testing.T) {
	t.Parallel()
	b := richBankOf(t, 6, map[string]uint64{"open_lines": 512, "closed_lines": 64, "files": 3})
	legs := ref("L", ledger.Legs{pay(10, 30, 1), pay(10, 30, 2)})
	file, next := append(invoices("A", bills(1, 255)), legs), invoices("B", bills(1000, 256))
	b.start(ledger.Full, "feb", 0, invoices("A", bills(1, 257))...)
	b.start(ledger.OK, "feb", 0, file...).send(ledger.OK, file[:255]...)
	b = b.restored()
	b.start(ledger.Full, "mar", 0, next[0])
	b.want(ledger.OK, "bob", ledger.BeginRun{Batch: "his own", Run: 1, Lines: 128, Compared: b.step.Index})
	r := b.start(ledger.OK, "feb", 0, file...)
	r.send(ledger.Full, legs)

	open, err := ledger.ParseOpenBatches(b.query("ann", ledger.OpenBatchesQuery(0)))
	if want := []ledger.OpenBatch{{Name: "feb", Began: b.batch("ann", "feb").Began, Booked: 255}}; err != nil || !slices.Equal(open, want) {
		t.Errorf("the open batches are %v, want %v (%v)", open, want, err)
	}
	b.want(ledger.OK, "bob", ledger.CloseBatch{Batch: "feb"}) // That is a name of his own.
	b.start(ledger.Full, "mar", 0, next[0])
	b.want(ledger.OK, "ann", ledger.CloseBatch{Batch: "feb"})
	b.want(ledger.Displaced, "ann", r.next(legs))
	b.start(ledger.OK, "mar", 0, next...).send(ledger.OK, next...)
	b.start(ledger.Displaced, "feb", 0, file...) // Its list is forgotten, and its close is not.
	b.start(ledger.OK, "apr", 0)
	b.start(ledger.Full, "may", 0)
}
