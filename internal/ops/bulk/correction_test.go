package bulk

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
	"time"

	"tally/client"
	testkit "tally/internal/testing/kit"
	"tally/ledger"
	"tally/machine"
)

const week = 7 * 24 * time.Hour

// keepingRefusals gives the commands ids, as a cluster does.
func keepingRefusals(w *world) *world {
	w.idsBehind = time.Millisecond
	return w
}

// inBothVersions runs a test after the upgrade's switch, and before it.
func inBothVersions(t *testing.T, test func(w *world)) {
	t.Parallel()
	for _, version := range []uint64{6, newest} {
		t.Run(fmt.Sprint("version ", version), func(t *testing.T) { test(keepingRefusals(newWorld(t, version))) })
	}
}

func TestACorrectedFileDoesNotPayAgainUnderAChangedReference(t *testing.T) {
	inBothVersions(t, func(w *world) {
		w.want(w.job("may", "1,2,7,3/2027 1,2,7,KEPT 1,999,5,4/2027"), "2 booked")
		w.must(ledger.CloseBatch{Batch: "may"})
		w.want(w.job("other", "1,2,7,UNRELATED"), "--not-correcting may")
		for _, rows := range []string{"1,2,7,Mar-27 1,2,7,KEPT 1,3,5,4/2027", "1,2,7,Mar-27 1,3,5,Apr-27"} {
			w.want(w.job("may-2", rows), "may correct an earlier batch", "line 2 has a new reference", "--not-correcting may")
		}
		w.pass(week)
		w.want(w.job("weekly", "1,2,7,WEEK-2"), "ok, 1 booked")
		w.want(w.job("may-2", "1,2,7,Mar-27 1,2,7,KEPT 1,3,5,Apr-27"), `under "3/2027", which this file lacks`)
		w.pruned = uint64(len(w.log))
		w.want(w.job("may-2", "1,2,7,Mar-27 1,2,7,KEPT"), "pruned")
		w.pruned = 0
		w.wantPaid(2, 21)

		w.want(w.job("may-2", "1,2,7,3/2027 1,2,7,KEPT 1,3,5,4/2027 1,2,7,FURTHER"), "ok, 2 booked, 2 before")
		further := w.job("may-3", "1,2,7,KEPT 1,2,7,ANOTHER")
		further.NotCorrecting = []string{"may"}
		w.want(further, "ok, 1 booked, 1 before")
	})
}

func TestALineThatItsBatchFoundBookedIsNotPaidByTheCorrection(t *testing.T) {
	inBothVersions(t, func(w *world) {
		w.must(referenced("3/2027", pay(1, 2, 7)))
		w.want(w.job("may", "1,2,7,3/2027 1,999,5,B"), "0 booked, 1 before, 1 refused")
		w.want(w.job("may-2", "1,2,7,Mar-27 1,3,5,B"), "--not-correcting may")
	})
}

// approve has bob approve a line of a file, which waits.
func (w *world) approve(j *Job, place int) {
	w.t.Helper()
	w.approveCommand(j.File.Line(place).Command().(ledger.Referenced))
}

func (w *world) approveCommand(line ledger.Referenced) {
	w.t.Helper()
	entry, _, _ := w.WaitOf(w.t.Context(), user, line.Reference.Text, client.Freshness{})
	step := machine.Step{Index: uint64(len(w.log)), Time: w.now.UnixMilli()}
	data := ledger.Approve{Entry: entry, Submitter: user, Command: line}.Encode()
	if result, err := ledger.ParseResult(w.ledger.Execute(&step, "bob", data)); err != nil || result.Code != ledger.OK {
		w.t.Fatalf("the approval: %+v, %v", result, err)
	}
	w.log = append(w.log, data)
}

func TestALineThatWasApprovedIsNotSentAgainUnderAChangedReference(t *testing.T) {
	inBothVersions(t, func(w *world) {
		const rows = "2,3,1500,3/2027 2,999,5,B"
		w.must(referenced("FUNDS", pay(1, 2, 9000)), ledger.Approver{Account: 2, Name: "bob", Threshold: 10, Timeout: time.Hour})
		may := w.job("may", rows)
		w.want(may, "0 booked", "waiting")
		w.approve(may, 0)
		w.must(ledger.CloseBatch{Batch: "may"})
		w.want(w.job("may-2", "2,3,1500,Mar-27 2,4,5,B"), "line 2 has a new reference", "waited for approval", "--not-correcting may")
		w.want(w.job("may-2", "2,3,1500,3/2027 2,4,5,B 2,5,1,C"), "ok, 2 booked, 1 before")
		w.pass(week)
		w.want(w.job("june", "2,3,1500,4/2027"), "waiting")
	})
}

func TestALineThatWasPaidOutsideItsBatchIsNotPaidByTheCorrection(t *testing.T) {
	w := keepingRefusals(start(t))
	w.want(w.job("may", "3,2,7,3/2027 1,999,5,B"), "2 refused")
	w.must(ledger.CloseBatch{Batch: "may"}, pay(1, 3, 100))
	w.want(w.job("urgent", "3,2,7,3/2027"), "ok, 1 booked")
	w.want(w.job("may-2", "3,2,7,Mar-27 1,5,5,B"), `under "3/2027", which this file lacks`, "--not-correcting may")
	w.want(w.job("may-2", "3,2,7,3/2027 1,5,5,B 3,2,7,FURTHER"), "ok, 2 booked, 1 before")
}

func TestABatchThatHasForgottenItsLinesStopsOnlyAFileThatMayLackThem(t *testing.T) {
	inBothVersions(t, func(w *world) {
		w.begin(w.terms.Version, map[string]uint64{"closed_lines": 64})
		w.want(w.job("may", "1,2,7,3/2027 1,2,8,A 1,999,5,B"), "2 booked")
		w.must(ledger.CloseBatch{Batch: "may"})
		w.want(w.job("many", numbered("1,4,1", 200)), "ok")
		w.want(w.job("may-2", "1,2,7,Mar-27 1,2,8,A 1,3,5,B"), "the batch may no longer lists")
		w.want(w.job("other", "1,5,1,C 1,4,1,N0"), "ok, 1 booked, 1 before")
		w.want(w.job("may-2", "1,2,7,3/2027 1,2,8,A 1,3,5,B 1,3,6,D"), "ok, 2 booked, 2 before")
	})
}

func TestTheRestOfABatchAndNextMonthsRentsNeedNoFlag(t *testing.T) {
	inBothVersions(t, func(w *world) {
		w.want(w.job("january", "1,2,7,JAN-1 1,3,7,JAN-2"), "ok")
		w.interrupt(w.job("february", "1,2,7,FEB-1 1,2,7,FEB-2 1,3,7,FEB-3"), 1)
		w.must(ledger.CloseBatch{Batch: "february"})
		w.want(w.job("february-rest", "1,2,7,FEB-2 1,3,7,FEB-3"), "ok, 2 booked")
		w.pass(week)
		w.want(w.job("march", "1,2,7,MAR-1 1,3,7,MAR-2"), "ok, 2 booked")
	})
}

func TestABatchWhoseRefusedLinesArePaidSinceCountsAsComplete(t *testing.T) {
	w := keepingRefusals(start(t))
	w.must(pay(1, 2, 7))
	w.want(w.job("may", "2,3,7,A 2,3,7,B 2,999,1,C"), "1 booked, 0 before, 2 refused")
	w.must(ledger.CloseBatch{Batch: "may"}, pay(1, 2, 100))
	w.want(w.job("may-rest", "2,3,7,B 2,4,1,C"), "ok, 2 booked")
	w.want(w.job("june", "2,3,7,D 2,3,7,E 2,4,1,F"), "ok, 3 booked")

	w.want(w.job("july", "2,5,9,3/2027 2,5,1,F"), "1 booked", "reference_reused")
	w.want(w.job("july-2", "2,5,9,Mar-27 2,5,1,G"), "--not-correcting july")
}

func TestACorrectedFileIsTiedToItsBatchBehindAnyNumberOfOthers(t *testing.T) {
	w := keepingRefusals(start(t))
	w.want(w.job("may", "1,2,7,3/2027 1,999,5,B"), "1 booked")
	w.must(ledger.CloseBatch{Batch: "may"})
	w.pass(week)
	for i := range ledger.MaxOpenBatches + 5 {
		w.must(ledger.CloseBatch{Batch: fmt.Sprint("other-", i)})
	}
	w.want(w.job("may-2", "1,2,7,Mar-27 1,3,5,B"), "--not-correcting may")
}

// madeFor gives a job for the copy of a file that has no references.
func (w *world) madeFor(name, batch string, original *Job, total int) *Job {
	var text bytes.Buffer
	testkit.Must(w.t, original.File.WriteWithReferences(&text, name))
	return w.jobOf(batch, text.Bytes(), total)
}

func TestALineThatIsChangedInTheOriginalIsNotPaidOnTopOfItsCopy(t *testing.T) {
	inBothVersions(t, func(w *world) {
		w.want(w.madeFor("may", "first", w.job("", "1,2,7 1,3,9"), 16), "ok, 2 booked")
		w.want(w.madeFor("may", "second", w.job("", "1,2,8 1,3,9"), 17), "may be a changed form")
		w.want(w.madeFor("may", "second", w.job("", "1,2,7 1,3,9 1,4,1"), 17), "ok, 1 booked, 2 before")
		w.want(w.madeFor("june", "june", w.job("", "1,2,7"), 7), "ok, 1 booked")
		w.want(w.madeFor("june", "june-2", w.job("", "1,5,7"), 7), "may be a changed form")
		w.want(w.madeFor("july", "third", w.job("", "1,6,7"), 7), "ok, 1 booked")
		w.want(w.madeFor("july", "fourth", w.job("", "1,6,8"), 8), "may be a changed form")
		w.wantPaid(2, 14)
	})
}

func TestLegsThatTheSeventhReleaseGaveAReferenceAreNotPaidAgain(t *testing.T) {
	const line = `{"legs": {"transfers": [{"from": 1, "to": 3, "amount": 25}, {"from": 1, "to": 2, "amount": 1000}]}}`
	const former = "fgmqcbhmtfqqmgnv"
	inBothVersions(t, func(w *world) {
		old := func(name, batch string) *Job {
			return w.jobOf(batch, fmt.Appendf(nil, `%s, "reference": {"text": "%s-%s-1"}}`, strings.TrimSuffix(line, "}"), name, former), 1025)
		}
		w.want(old("may", "first"), "ok, 1 booked")
		w.want(w.madeFor("may", "second", w.jobOf("", []byte(line), 1025), 1025), "another release's form")
		w.want(w.madeFor("june", "third", w.jobOf("", []byte(line), 1025), 1025), "ok, 1 booked")
		w.want(old("june", "fourth"), "another release's form")
		w.wantPaid(2, 2000)
	})
}

func TestAReferenceThatWasDecodedTwiceIsNotPaidAgain(t *testing.T) {
	inBothVersions(t, func(w *world) {
		w.must(referenced("GebÃ¼hr-1", pay(1, 2, 7)))
		w.want(w.job("may", "1,2,7,Gebühr-1"), "another release's form")
		w.want(w.job("may", "1,2,7,GebÃ¼hr-2"), `looks like "Gebühr-2"`)
		w.wantPaid(2, 7)
	})
}

func TestSortedLegsAreTheSameCommand(t *testing.T) {
	inBothVersions(t, func(w *world) {
		w.want(w.job("may", "1,3,500,A,leg 1,2,5,A,leg 1,999,1,B"), "1 booked")
		w.want(w.job("may-2", "1,2,5,A,leg 1,3,500,A,leg 1,4,1,B"), "ok, 1 booked, 1 before, 0 refused")
		w.want(w.job("may-3", "1,2,6,A,leg 1,3,500,A,leg"), "reference_reused")
		w.wantPaid(3, 500)
	})
}

func TestTheSameFileUnderANewNameWaivesNoPayment(t *testing.T) {
	inBothVersions(t, func(w *world) {
		const rows = "1,2,1,A 1,3,55,B"
		w.must(pay(1, 3, 55))
		w.want(w.job("may", rows), "1 booked, 0 before, 1 refused", "overlap")
		again := w.job("may-2", rows)
		w.want(again, "line 3 equals the payment", "--waive-before")
		w.wantPaid(3, 55)
		again.WaiveBefore = uint64(len(w.log))
		w.want(again, "ok, 1 booked, 1 before")

		w.want(w.job("june", "1,2,2,C 1,999,2,D"), "1 refused")
		w.must(ledger.Open{Account: 999})
		w.want(w.job("june-2", "1,2,2,C 1,999,2,D"), "ok, 1 booked, 1 before")
	})
}

func TestLinesThatAreBookedElsewhereAreNotListedAsUnpaid(t *testing.T) {
	inBothVersions(t, func(w *world) {
		const rows = "1,2,1,A 2,3,50,B 2,4,50,C 2,5,50,D 2,6,50,E"
		w.want(w.job("may", rows), "4 refused")
		w.must(pay(1, 2, 500))
		w.want(w.job("may-rest", "2,3,50,B"), "ok, 1 booked")
		w.want(w.job("others", "2,4,50,C 2,5,51,D"), "ok, 2 booked")
		if left, err := w.job("may", rows).Unpaid(t.Context()); err != nil || fmt.Sprint(left.Places) != "[3 4]" || len(left.Taken) != 1 || left.Taken[0].Row != 5 {
			t.Errorf("%+v, %v", left, err)
		}
	})
}

func TestASenderThatWasStartedBeforeARefusalDoesNotPayTheLine(t *testing.T) {
	t.Parallel()
	const rows = "1,3,1,A 1,3,2,B 2,4,50,C"
	for calls := 1; calls < 6; calls++ { // after its first barrier, and up to its last line
		w := keepingRefusals(newWorld(t, newest))
		w.want(through(&stalled{w, calls, func() {
			w.want(w.job("may", rows), "1 refused", "overdraft")
			w.must(pay(1, 2, 100))
		}}, w.job("may", rows)), "1 refused", "displaced")
		w.wantPaid(4, 0)
		w.want(w.job("may", rows), "ok, 3 booked")
	}
}

func TestAReferenceThatOnlyWaitsIsNotCalledPaid(t *testing.T) {
	inBothVersions(t, func(w *world) {
		w.must(referenced("B", pay(1, 2, 5000)), ledger.Approver{Account: 2, Name: "bob", Threshold: 10, Timeout: time.Hour})
		w.want(w.job("may", "2,3,1500,A"), "waiting")
		if s := w.want(w.job("may-2", "2,3,1600,A 1,2,1,B"), "2 refused"); !s.Refused[0].EarlierUnbooked || s.Refused[1].EarlierUnbooked {
			t.Errorf("%+v", s.Refused)
		}
	})
}
