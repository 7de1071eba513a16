package judge

import (
	"bytes"
	"slices"

	"tally/internal/testing/check/record"
	"tally/internal/testing/check/spec"
)

func legOf(l record.FileLine) spec.Leg { return spec.Leg{From: l.From, To: l.To, Amount: l.Amount} }

func byBill(lines []record.FileLine) map[int][]spec.Leg {
	bills := map[int][]spec.Leg{}
	for _, l := range lines {
		bills[l.Bill] = append(bills[l.Bill], legOf(l))
	}
	return bills
}

// paidBills is what the clerk paid of each bill, with whatever was in no file as bill 0.
// It goes by the log's own results, so it does not rest on the reference ledger's idea of a batch.
func (f *facts) paidBills() map[int][]spec.Leg {
	billOf, paid := map[spec.Leg]int{}, map[int][]spec.Leg{}
	for _, run := range f.FileRuns {
		for _, l := range run.Lines {
			billOf[legOf(l)] = l.Bill
		}
	}
	for _, e := range f.Log {
		c, _ := spec.Decode(e.Command)
		if e.Submitter == record.Clerk && c.Op != spec.OpBeginRun && c.Op != spec.OpCloseBatch && bytes.HasPrefix(e.Result[min(1, len(e.Result)):], []byte{byte(spec.OK)}) {
			paid[billOf[c.Leg]] = append(paid[billOf[c.Leg]], c.Leg)
		}
	}
	return paid
}

// paidOnce demands that no bill is paid more often than a file had it, however it was edited and under whatever name it was sent.
func (f *facts) paidOnce(v *Verdict) {
	owed := map[int]int{}
	for _, run := range f.FileRuns {
		for bill, lines := range byBill(run.Lines) {
			owed[bill] = max(owed[bill], len(lines))
		}
	}
	for bill, paid := range f.paidBills() {
		v.that(len(paid) <= owed[bill], "bill %d has %d lines, and is paid as %+v", bill, owed[bill], paid)
	}
}

// paidExactly demands that a finished batch has paid its last file, and nothing that was edited out of it.
func (f *facts) paidExactly(v *Verdict) {
	paid, ever := f.paidBills(), map[string][]record.FileLine{}
	for _, run := range f.FileRuns {
		ever[run.Batch] = append(ever[run.Batch], run.Lines...)
	}
	for _, run := range f.FileRuns {
		if !run.Finished() || !f.outlived(run.End) {
			continue
		}
		want := byBill(run.Lines)
		for bill := range byBill(ever[run.Batch]) {
			v.that(slices.Equal(paid[bill], want[bill]), "%s was finished at %d ns with bill %d as %+v, and that is paid as %+v", run.Batch, run.End, bill, want[bill], paid[bill])
		}
	}
}

// outlived reports whether the log must have all that was saved by a time. A successor has that if it has what a later barrier read showed.
func (f *facts) outlived(at int64) bool {
	return f.founding == 0 || at > f.Disaster.Founded || slices.ContainsFunc(f.reads, func(c *record.Call) bool {
		return c.Request.Freshness.Barrier && c.Start > at && c.End < f.Disaster.Founded
	})
}
