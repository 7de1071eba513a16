package bulk

import (
	"testing"
	"time"

	"tally/ledger"
	"tally/machine"
)

func TestOnlyAnEqualPaymentUnderAnotherSpellingStopsAPost(t *testing.T) {
	t.Parallel()
	unrelated := referenced("000417", pay(1, 5, 77))
	for _, c := range []struct {
		before []ledger.Command
		want   string
	}{
		{[]ledger.Command{unrelated}, "ok, 1 booked"},
		{[]ledger.Command{referenced("000417", pay(1, 2, 25))}, "1 of its unpaid lines"},
		{[]ledger.Command{pay(1, 2, 25), unrelated}, "1 of its unpaid lines"},
		{[]ledger.Command{referenced("0417", pay(1, 2, 25)), unrelated}, "1 of its unpaid lines"},
	} {
		w := newWorld(t, newest)
		w.must(c.before...)
		w.must(referenced("417", ledger.Hold{From: 1, To: 2, Amount: 25, Timeout: time.Hour}))
		w.want(w.jobOf("posts", "type;hold_reference;amount\npost;417;25\n"), c.want)
	}
}

func TestAWaiverOfAHoldDoesNotCoverItsLaterPost(t *testing.T) {
	w := start(t)
	w.must(referenced("000417", ledger.Hold{From: 1, To: 2, Amount: 90, Timeout: time.Hour}))
	w.want(w.job("january", "1,3,10"), "ok")
	w.must(ledger.Post{Hold: ledger.HoldID{Reference: "000417"}, Amount: 60})
	for range 2 {
		w.want(repeats("january", w.job("february", "1,3,10 1,2,60,417")), "1 of its unpaid lines")
		j := w.job("february", "1,2,60,417")
		j.CheckedBefore = uint64(len(w.log))
		w.want(j, "1 of its unpaid lines")
		w.apply(referenced("later", pay(1, 2, 60)).Encode())
	}
}

func TestALateLineOfVersion4HidesNoPaymentAfterTheUpgrade(t *testing.T) {
	t.Parallel()
	for _, files := range [][3]string{{"1,999,30 1,2,1", "1,999,30", " 1,4,7"}, {"1,999,30,JAN", "1,999,30,FEB", ""}} {
		w := emptyWorld(t)
		w.ledger = ledger.New("bank") // An issuer's histories are read in any case.
		open := func(c ledger.Open) {
			w.ledger.Execute(&machine.Step{Index: uint64(len(w.log)), Time: w.now.UnixMilli()}, "bank", c.Encode())
			w.log = append(w.log, nil)
		}
		w.begin(4, nil)
		open(ledger.Open{Account: 1, Owner: user, Issuing: true})
		open(ledger.Open{Account: 2, Count: 5})
		w.want(w.job("january", files[0]), "1 refused")
		open(ledger.Open{Account: 999})
		w.want(repeats("january", w.job("february", files[1])), "ok")
		_, _ = followAdvice(t, w.job("january", files[0])).Run(t.Context())
		w.begin(newest, nil)
		_, _ = w.job("january", files[0]+files[2]).Run(t.Context())
		w.want(repeats("january", w.job("febuary", "1,999,30 1,3,1")), "1 of its unpaid lines")
		w.wantPaid(999, 60)
	}
}

func TestTheNotesOfABatchAndOfTheOneThatItRepeatsHideNoThirds(t *testing.T) {
	w := start(t)
	w.want(w.job("january", "1,3,1"), "ok")
	w.want(w.job("extra", "1,2,1200,INV-2"), "ok")
	w.want(w.job("january", "1,3,1 1,2,1200,INV-1"), "ok")
	w.want(w.job("february", "1,2,1200,INV-3"), "ok")
	w.want(repeats("january", w.job("february", "1,2,1200,INV-3 1,2,1200")), "1 of its unpaid lines")
	w.wantPaid(2, 3600)
}
