//go:build knownbugs

package bulk

import (
	"fmt"
	"testing"

	"tally/internal/testing/knownbugs"
	"tally/ledger"
)

// wantPaidOnce runs a job, and shows the bug if account 2 is then paid again.
func (w *world) wantPaidOnce(j *Job) {
	w.t.Helper()
	if len(w.paid[2]) != 1 {
		w.t.Fatalf("account 2 is paid %d times beforehand", len(w.paid[2]))
	}
	if _, err := j.Run(w.t.Context()); len(w.paid[2]) > 1 {
		knownbugs.Show(w.t, "the batch %s pays account 2 again, and ends with %v", j.Batch, err)
	}
}

// halfPaid has a closed batch that paid 7 to account 2 under 3/2027, and had its line 4/2027 refused.
func halfPaid(w *world) *world {
	keepingRefusals(w).want(w.job("may", "1,2,7,3/2027 1,999,5,4/2027"), "1 booked")
	w.must(ledger.CloseBatch{Batch: "may"})
	return w
}

func TestALateCorrectionWhoseReferencesHaveAllChangedPaysNothingAgain(t *testing.T) {
	w := halfPaid(start(t))
	w.pass(week)
	w.wantPaidOnce(w.job("may-2", "1,2,7,Mar-27 1,3,5,Apr-27"))
}

func TestAnUnsentLineThatWasPaidByHandIsNotPaidByTheCorrection(t *testing.T) {
	w := keepingRefusals(start(t))
	w.interrupt(w.job("may", "1,4,1,A 1,2,7,3/2027"), 1)
	w.must(ledger.CloseBatch{Batch: "may"}, referenced("3/2027", pay(1, 2, 7)))
	w.wantPaidOnce(w.job("may-2", "1,4,1,A 1,2,7,Mar-27"))
}

func TestAPaymentWithNoReferenceStopsALineOnceItsNoteIsForgotten(t *testing.T) {
	w := start(t)
	w.begin(newest, map[string]uint64{"payments": 64})
	w.must(pay(1, 2, 7))
	w.flood(200)
	w.wantPaidOnce(w.job("may", "1,2,7,A"))
}

func TestACorrectionIsTiedToItsBatchBehindManyOthersBeforeTheUpgrade(t *testing.T) {
	w := halfPaid(newWorld(t, 6))
	for i := range ledger.MaxOpenBatches {
		w.must(ledger.CloseBatch{Batch: fmt.Sprint("other-", i)})
	}
	w.wantPaidOnce(w.job("may-2", "1,2,7,Mar-27 1,3,5,4/2027"))
}
