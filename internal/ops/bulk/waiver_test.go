package bulk

import (
	"strings"
	"testing"

	"tally/ledger"
)

func TestAWaiverEndsWithItsFile(t *testing.T) {
	t.Parallel()
	for _, version := range []uint64{4, newest} {
		w := newWorld(t, version)
		w.must(pay(1, 2, 900), pay(1, 3, 5000))
		w.want(w.waiving(w.job("may", "1,2,900 1,999,1")), "1 booked")
		w.want(w.job("may", "1,2,900 1,999,1 1,3,5000"), "1 of its unpaid lines", "[{4 ")
		w.wantPaid(3, 5000)
	}
}

func TestALineThatWasWaivedDoesNotHideThePaymentThatItEquals(t *testing.T) {
	w := start(t)
	w.want(w.job("urgent", "1,2,900 1,4,1"), "ok")
	w.want(w.waiving(w.job("may", "1,2,900")), "ok, 1 booked")
	w.want(w.job("may", "1,2,900 1,2,900"), "1 of its unpaid lines")
}

func TestNoFlagThatAMessageGivesPaysAFileAgainUnderAnotherName(t *testing.T) {
	t.Parallel()
	const rows = "1,2,30 1,3,30"
	for _, version := range []uint64{4, newest} {
		for _, lines := range []int{1, 2} {
			w := newWorld(t, version)
			w.want(w.job("payroll-01", rows), "ok")
			w.want(w.job("payroll-02", rows), "add --repeats payroll-01")
			j := followAdvice(t, w.job("payroll-02", rows))
			_, _ = through(&dying{w, 1 + lines}, j).Run(t.Context())
			for _, name := range []string{"payroll-2", "payroll-03", "february"} {
				w.want(repeats(j.Repeats, w.job(name, rows)), "as the batch payroll-02")
				w.want(repeats(j.Repeats, w.job(name, rows+" 1,4,1")), "of its unpaid lines")
			}
			w.wantPaid(2, 60)
		}
	}
}

func TestAChangedPayrollIsToldWhichBatchItRepeats(t *testing.T) {
	w := start(t)
	w.want(w.job("january", "1,2,30 1,3,30"), "ok")
	w.want(w.job("rent", "1,9,5"), "ok")
	w.want(w.job("february", "1,2,30 1,3,31"), "add --repeats january")
	w.must(pay(1, 3, 31))
	w.want(w.job("february", "1,2,30 1,3,31"), "add --waive-before")
}

func TestOneFlagCoversSeveralUnfinishedBatches(t *testing.T) {
	w := start(t)
	w.want(w.job("rent", "1,2,1 1,999,1"), "1 refused")
	w.want(w.job("fees", "1,3,1 1,999,1"), "1 refused")
	w.want(w.job("may", "1,2,1 1,3,1"), "2 of its unpaid lines")
	w.want(followAdvice(t, w.job("may", "1,2,1 1,3,1")), "ok, 2 booked")
}

func TestRepeatsCoversTheBatchThatItNamesAndNothingLater(t *testing.T) {
	w := start(t)
	const rows = "1,2,30 1,3,30"
	repeating := func(last, name string) *Job { return repeats(last, w.job(name, rows)) }
	w.want(w.job("january", rows), "ok")
	w.want(repeating("januray", "february"), "names no earlier batch")
	w.interrupt(repeating("january", "february"), 1)
	w.want(repeating("january", "february"), "ok, 2 booked")
	w.want(repeating("january", "any-other-name"), "under another name")
	w.must(pay(1, 3, 30))
	w.want(repeating("february", "march"), "1 of its unpaid lines", "[{3 ", "add --waive-before")
	w.wantPaid(2, 60)
}

func repeats(last string, j *Job) *Job {
	j.Repeats = last
	return j
}

func TestALateLineOfTheRepeatedBatchHidesNoOtherPayment(t *testing.T) {
	t.Parallel()
	for _, payEarly := range []func(*world){
		func(w *world) { w.must(pay(1, 999, 30)) },
		func(w *world) { w.want(repeats("january", w.job("advance", "1,999,30")), "ok") },
	} {
		for _, versions := range [][2]uint64{{4, 4}, {4, newest}, {newest, newest}} {
			w := newWorld(t, versions[0])
			w.want(w.job("january", "1,999,30 1,2,1"), "1 refused")
			w.must(ledger.Open{Account: 999})
			payEarly(w)
			w.want(followAdvice(t, w.job("january", "1,999,30 1,2,1")), "ok, 2 booked")
			w.begin(versions[1], nil)
			w.want(repeats("january", w.job("february", "1,999,30 1,3,1")), "1 of its unpaid lines")
			w.wantPaid(999, 60)
		}
	}
}

func TestALateLineWithAReferenceHidesNoOtherPayment(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4)
	w.interrupt(w.job("january", "1,3,1 1,2,30,JAN"), 1)
	w.want(w.job("february", "1,2,30,FEB"), "ok")
	w.want(w.job("january", "1,3,1 1,2,30,JAN"), "ok")
	w.want(repeats("january", w.job("febuary", "1,2,30")), "1 of its unpaid lines")
}

func TestRepeatsIsNotStoppedByTheBatchsOwnEqualLine(t *testing.T) {
	w := start(t)
	w.want(w.job("january", "1,2,30 1,2,30"), "ok")
	w.interrupt(repeats("january", w.job("february", "1,2,30 1,2,30")), 1)
	w.want(repeats("january", w.job("february", "1,2,30 1,2,30")), "ok, 2 booked")
}

func TestABatchWhoseListIsForgottenStopsAFileUnlessThatRepeatsIt(t *testing.T) {
	w := start(t)
	w.begin(newest, map[string]uint64{"closed_lines": 128})
	w.want(w.job("pay-02", "1,2,30"), "ok")
	w.want(w.job("pay-02", "1,2,30 1,6,7"), "ok")
	w.must(ledger.CloseBatch{Batch: "pay-02"})
	w.want(w.job("rent", strings.Repeat("1,3,1 ", 600)), "ok")
	w.want(w.job("fees", strings.Repeat("1,4,1 ", 600)), "ok")
	w.want(w.job("pay-2", "1,2,30 1,5,1"), "1 of its unpaid lines")
	w.want(repeats("pay-02", w.job("pay-03", "1,2,30 1,6,7")), "ok, 2 booked")
	w.wantPaid(2, 60)
}
