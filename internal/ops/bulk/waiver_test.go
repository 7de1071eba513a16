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
		w.want(again(w.job("may", "1,2,900 1,999,1")), "1 booked")
		w.want(w.job("may", "1,2,900 1,999,1 1,3,5000"), "1 of its unpaid lines", "[{4 ")
		w.wantPaid(3, 5000)
	}
}

func TestALineThatWasWaivedDoesNotHideThePaymentThatItEquals(t *testing.T) {
	w := start(t)
	w.want(w.job("urgent", "1,2,900 1,4,1"), "ok")
	w.want(again(w.job("may", "1,2,900")), "ok, 1 booked")
	w.want(w.job("may", "1,2,900 1,2,900"), "1 of its unpaid lines")
}

func TestAgainDoesNotCoverABatchThatTheUserMayHaveMeant(t *testing.T) {
	w := start(t)
	const rows, mended = "1,2,30 1,999,30", "1,2,30 1,3,30"
	w.want(again(w.job("payroll-2027-02", rows)), "1 refused")
	for _, file := range []string{rows, mended} {
		w.want(again(w.job("wages", file)), "payroll-2027-02, which is unfinished")
	}
	w.want(again(w.job("payroll-2027-02", mended)), "ok, 2 booked")
	for _, file := range []string{rows, mended} {
		w.want(again(w.job("payroll-2027-2", file)), "payroll-2027-02, which has nearly the same name")
	}
	w.wantPaid(2, 30)
	w.want(again(w.job("payroll-2027-03", mended)), "ok, 2 booked")
	w.want(followAdvice(t, again(w.job("payroll-2027-03b", mended))), "ok, 2 booked")
}

func TestOneFlagCoversSeveralUnfinishedBatches(t *testing.T) {
	w := start(t)
	w.want(w.job("rent", "1,2,1 1,999,1"), "1 refused")
	w.want(w.job("fees", "1,3,1 1,999,1"), "1 refused")
	w.want(again(w.job("may", "1,2,1 1,3,1")), "batch rent", "batch fees")
	w.want(followAdvice(t, again(w.job("may", "1,2,1 1,3,1"))), "ok, 2 booked")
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

func TestWhichNamesLookMistyped(t *testing.T) {
	t.Parallel()
	for name, want := range map[string]bool{
		"payroll-2027-2": true, "Payroll_2027_02": true, "payrol-2027-02": true, "pyaroll-2027-02": true, "payroll-202702": true, "payroll-20270-2": true,
		"payroll-2027-03": false, "payroll-2028-02": false, "bonus-2027-02": false, "payroll": false,
	} {
		if mistyped(name, "payroll-2027-02") != want || mistyped("payroll-2027-02", name) != want {
			t.Errorf("%s: want %v", name, want)
		}
	}
	if mistyped("2027-jun", "2027-jul") {
		t.Error("July is taken for June")
	}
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
		w := newWorld(t, newest)
		w.want(w.job("january", "1,999,30 1,2,1"), "1 refused")
		w.must(ledger.Open{Account: 999})
		payEarly(w)
		w.want(followAdvice(t, w.job("january", "1,999,30 1,2,1")), "ok, 2 booked")
		w.want(repeats("january", w.job("february", "1,999,30 1,3,1")), "1 of its unpaid lines")
		w.wantPaid(999, 60)
	}
}

func TestRepeatsIsNotStoppedByTheBatchsOwnEqualLine(t *testing.T) {
	w := start(t)
	w.want(w.job("january", "1,2,30 1,2,30"), "ok")
	w.interrupt(repeats("january", w.job("february", "1,2,30 1,2,30")), 1)
	w.want(repeats("january", w.job("february", "1,2,30 1,2,30")), "ok, 2 booked")
}

func TestABatchWhoseListIsForgottenIsStillSuspectedAndRepeated(t *testing.T) {
	w := start(t)
	w.begin(newest, map[string]uint64{"closed_lines": 128})
	w.want(w.job("pay-02", "1,2,30"), "ok")
	w.want(w.job("rent", strings.Repeat("1,3,1 ", 600)), "ok")
	w.want(w.job("fees", strings.Repeat("1,4,1 ", 600)), "ok")
	w.want(again(w.job("pay-2", "1,2,30 1,5,1")), "nearly the same name")
	w.want(repeats("pay-02", w.job("pay-03", "1,2,30")), "ok, 1 booked")
	w.wantPaid(2, 60)
}
