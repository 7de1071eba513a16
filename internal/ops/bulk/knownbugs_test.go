//go:build knownbugs

package bulk

import (
	"errors"
	"fmt"
	"testing"
	"time"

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

// withAWaitingLine has a batch whose line 3/2027 waits for an approver, and whose line B is refused.
func withAWaitingLine(t *testing.T) (*world, *Job) {
	w := keepingRefusals(start(t))
	w.must(referenced("FUNDS", pay(1, 2, 9000)), ledger.Approver{Account: 2, Name: "bob", Threshold: 10, Timeout: time.Hour})
	may := w.job("may", "2,3,1500,3/2027 2,999,5,B")
	w.want(may, "0 booked", "waiting")
	return w, may
}

func TestALineThatStillWaitsIsNotSentAgainByTheCorrection(t *testing.T) {
	w, may := withAWaitingLine(t)
	corrected := w.job("may-2", "2,3,1500,Mar-27 2,4,5,B")
	if _, err := corrected.Run(t.Context()); errors.Is(err, ErrCorrects) {
		return
	}
	w.approve(may, 0)
	w.approve(corrected, 0)
	knownbugs.Show(t, "the bill has waited under both references, and both approvals have booked it")
}

func TestALaterEqualPaymentHidesNoApprovedLineFromTheCorrection(t *testing.T) {
	w, may := withAWaitingLine(t)
	w.approve(may, 0)
	w.must(ledger.CloseBatch{Batch: "may"}, referenced("FUNDS-2", pay(1, 2, 9000)))
	raise := ledger.Referenced{Reference: ledger.Reference{Text: "RAISE"}, Command: ledger.Approver{Account: 2, Name: "bob", Threshold: 5000, Timeout: time.Hour}}
	w.apply(raise.Encode())
	w.approveCommand(raise)
	w.must(referenced("OTHER", pay(2, 3, 1500)))
	before := len(w.paid[3])
	if _, err := w.job("may-2", "2,3,1500,Mar-27 2,4,5,Apr-27").Run(t.Context()); len(w.paid[3]) > before {
		knownbugs.Show(t, "the correction pays account 3 again, and ends with %v", err)
	}
}
