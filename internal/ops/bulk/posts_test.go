package bulk

import (
	"strings"
	"testing"
	"time"

	"tally/ledger"
)

const (
	salaryLine = `{"transfer": {"from": 1, "to": 5, "amount": 8}}` + "\n"
	holdLine   = `{"hold": {"from": 1, "to": 6, "amount": 250, "timeout": "3600s"}, "reference": {"text": "H1"}}` + "\n"
	postLine   = `{"post": {"hold_reference": "H1", "amount": 200}}` + "\n"
)

var billsHold = referenced("H1", ledger.Hold{From: 1, To: 6, Amount: 250, Timeout: time.Hour})

// afterJanuary has some commands come amid that batch, so that a waiver of its last line would cover them too.
func afterJanuary(t *testing.T, amid ...ledger.Command) (_ *world, february func(file string) *Job) {
	w := newWorld(t, newest)
	w.interrupt(w.job("jan", "1,4,7 1,5,8"), 1)
	w.must(amid...)
	w.want(w.job("jan", "1,4,7 1,5,8"), "ok, 2 booked")
	return w, func(file string) *Job {
		j := w.jobOf("feb", file)
		j.Repeats = "jan"
		return j
	}
}

func TestAPostIsComparedByTheHoldThatItsFilePlaces(t *testing.T) {
	w, february := afterJanuary(t, pay(1, 6, 200))
	w.want(february(salaryLine+holdLine+postLine), "1 of its unpaid lines", "nothing was sent")
	w.want(w.jobOf("mar", holdLine+postLine), "1 of its unpaid lines", "nothing was sent")
	w.want(w.waiving(february(salaryLine+holdLine+postLine)), "ok, 3 booked")

	w, february = afterJanuary(t, pay(1, 6, 199), referenced("H2", pay(1, 6, 200)))
	w.want(february(salaryLine+holdLine+postLine), "ok, 3 booked")
}

func TestAPostOfAHoldThatIsStillToComeGetsNoWaiverUnseen(t *testing.T) {
	w, february := afterJanuary(t, pay(1, 6, 200))
	w.want(february(salaryLine+postLine), "Line 2 posts the hold H1", "nothing was sent")
	w.must(billsHold)
	w.want(february(salaryLine+postLine), "1 of its unpaid lines")
}

func TestAPostThatTheLedgerWillJudgeStopsNoOtherLine(t *testing.T) {
	w, february := afterJanuary(t, billsHold, ledger.Void{Hold: ledger.HoldID{Reference: "H1"}})
	w.want(february(salaryLine+postLine), "ok, 1 booked, 0 before, 1 refused")

	w = newWorld(t, newest)
	w.want(w.jobOf("feb", salaryLine+postLine), "ok, 1 booked, 0 before, 1 refused")
}

// labelled is the user under another of its names.
type labelled struct{ *world }

func (labelled) Name() string { return user + "+payroll" }

func TestAnyNameOfAnOwnerFindsItsHold(t *testing.T) {
	w, february := afterJanuary(t, billsHold)
	w.want(through(labelled{w}, february(salaryLine+postLine)), "ok, 2 booked")
}

func TestAPostIsNotTakenForComparedOnceItsHoldStandsElsewhere(t *testing.T) {
	w, february := afterJanuary(t, pay(1, 6, 200))
	file := salaryLine + strings.Replace(holdLine, `"to": 6`, `"to": 906`, 1) + postLine
	w.want(february(file), "ok, 1 booked, 0 before, 2 refused")
	w.must(billsHold)
	w.want(february(file), "Line 3 posts the hold H1", "other accounts", "nothing was sent")
	w.want(february(salaryLine+postLine), "1 of its unpaid lines")
}
