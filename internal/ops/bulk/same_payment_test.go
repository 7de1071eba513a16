package bulk

import (
	"context"
	"testing"
	"time"

	"tally/client"
	"tally/ledger"
)

// The ledger's notes and the sender's reading of histories must give one answer.
func TestAPaymentStopsTheSameLinesWhetherOrNotItIsNoted(t *testing.T) {
	t.Parallel()
	dated := func(text string, c ledger.Command) ledger.Command {
		return ledger.Referenced{Reference: ledger.Reference{Text: text, Date: time.Date(2027, 1, 4, 10, 11, 12, 0, time.UTC)}, Command: c}
	}
	type commands = []ledger.Command
	hold := dated("000417", ledger.Hold{From: 1, To: 2, Amount: 250, Timeout: time.Hour})
	partial := commands{hold, ledger.Post{Hold: ledger.HoldID{Reference: "000417"}, Amount: 200}}
	const wholePost = `{"post": {"hold_reference": "000417", "amount": 250}}`
	for name, c := range map[string]struct {
		paid  commands
		file  string
		stops bool
	}{
		"a partial post":                  {partial, header + "1,2,200", true},
		"a partial post, without zeros":   {partial, header + "1,2,200,417", true},
		"a partial post and another bill": {partial, header + "1,2,200,418", false},
		"a partial post to another":       {partial, header + "1,3,200", false},
		"an open":                         {commands{ledger.Open{Account: 300, Count: 3, Amount: 50, From: 1}}, header + "1,301,50", true},
		"a post of its own hold":          {commands{hold}, wholePost, false},
		"a post of what is paid":          {commands{hold, pay(1, 2, 250)}, wholePost, true},
		"no zeros and no seconds":         {commands{dated("000417", pay(1, 2, 5))}, header + "1,2,5,417,,2027-01-04T10:11:00Z", true},
		"no zeros and no date":            {commands{dated("000417", pay(1, 2, 5)), dated("9", pay(1, 2, 5))}, header + "1,2,5,417", true},
		"more zeros, of a leg":            {commands{dated("417", ledger.Legs{pay(1, 2, 5), pay(1, 3, 1)})}, header + "1,2,5,0417", true},
		"another supplier's number":       {commands{dated("9", pay(1, 3, 5)), dated("000417", pay(1, 2, 5))}, header + "1,3,5,417", false},
	} {
		for way, version := range map[string]uint64{"noted": newest, "forgotten": newest, "under version 4": 4, "under version 3": 3} {
			t.Run(name+", "+way, func(t *testing.T) {
				w := newWorld(t, version)
				w.must(c.paid...)
				if w.begin(newest, map[string]uint64{"payments": 64}); way == "forgotten" {
					w.flood(200)
				}
				w.want(w.jobOf("may", c.file+"\n"), map[bool]string{true: "1 of its unpaid lines", false: "ok, 1 booked"}[c.stops])
			})
		}
	}
}

func TestEqualLinesWithDifferentPayeesAreRefused(t *testing.T) {
	w := start(t)
	for range 2 {
		w.want(w.job("may", "1,2,30,,,,carol 1,2,30,,,,ann"), "Lines 2 and 3", "different payees")
	}
	w.wantPaid(2, 0)
	w.want(w.job("may", "1,2,30,,,,ann 1,2,30,,,,ann,bonus"), "ok, 2 booked")
}

func TestOfLinesThatDifferOnlyInTheirMemosTheUnpaidOneIsSent(t *testing.T) {
	t.Parallel()
	const first = "2,3,5,,,,,17 1,2,10 2,3,5,,,,,18"
	for _, second := range []string{first, "1,2,10 2,3,5,,,,,17 2,3,5,,,,,18", "2,3,5,,,,,18 2,3,5,,,,,17 1,2,10"} {
		w := newWorld(t, newest)
		w.want(w.job("may", first), "1 refused [{2 ")
		w.want(w.job("may", second), "ok, 3 booked")
		if memo, _ := w.memos.Load(w.booked[len(w.booked)-1].Index); string(memo.([]byte)) != "17" {
			t.Errorf("%s: invoice %s is paid twice", second, memo)
		}
	}
}

func TestAnUnpaidLineDoesNotPassForAnEqualOneThatWasTakenOut(t *testing.T) {
	t.Parallel()
	const january, february = "2,3,6,,,,,January ", "2,3,6,,,,,February "
	for _, begin := range []func(*world){
		func(w *world) { w.want(w.job("rent", january+february), "1 refused") },
		func(w *world) { w.interrupt(w.job("rent", january+february), 1) },
		func(w *world) {
			w.interrupt(w.job("rent", january+february), 1)
			w.must(ledger.CloseBatch{Batch: "rent"})
		},
	} {
		for _, edited := range []string{february, "2,3,6"} {
			w := newWorld(t, newest)
			w.must(pay(1, 2, 10))
			begin(w)
			w.must(pay(1, 2, 100))
			w.want(w.job("rent", edited), ErrChanged.Error(), "line 2 would pass")
			w.wantPaid(3, 6)
			w.want(w.job("rent", february+january+"2,4,1"), "ok, 3 booked")
			w.wantPaid(3, 12)
		}
	}
}

func TestAPaidLinesMemoMayChangeAsAnUnpaidLineIsTakenOut(t *testing.T) {
	w := start(t)
	w.want(w.job("may", "1,2,5,,,,,a 1,2,5,,,,,b 1,999,1"), "1 refused")
	w.want(w.job("may", "1,2,5,,,,,a 1,2,5,,,,,c"), "ok, 2 booked")
	w.interrupt(w.job("june", "1,3,6,,,,,a 1,3,6,,,,,b"), 1)
	w.want(w.job("june", "1,3,6,,,,,a"), "ok, 1 booked")
}

func TestAFileThatSpellsOneBillInTwoWaysIsNotHalfSent(t *testing.T) {
	w := start(t)
	w.want(w.job("may", "1,2,5,000418 1,3,1 1,2,5,418,,2027-01-04"), "Lines 2 and 4", "leading zeros")
	w.wantPaid(2, 0)
	w.want(w.job("may", "1,2,5,000418 1,2,6,418"), "ok, 2 booked")
}

// archiveless has no entries to give.
type archiveless struct{ *world }

func (archiveless) Entry(context.Context, uint64, client.Freshness) (client.Found, error) {
	return client.Found{}, client.ErrPruned
}

func TestAShorterFileWaitsForTheEntriesThatShowWhatIsPaid(t *testing.T) {
	w := newWorld(t, newest)
	w.must(pay(1, 2, 10))
	w.want(w.job("rent", "2,3,6,,,,,January 2,3,6,,,,,February"), "1 refused")
	w.want(through(archiveless{w}, w.job("rent", "2,3,6,,,,,February")), "when the archive is back", "nothing was sent")
	w.want(w.job("rent", "2,3,6,,,,,February"), "paid and taken out")
	w.want(through(archiveless{w}, w.job("rent", "2,3,6,,,,,January 2,3,1")), "ok, 2 booked")
}
