package ledger_test

import (
	"math"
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
