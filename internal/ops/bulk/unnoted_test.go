package bulk

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"tally/client"
	"tally/ledger"
	"tally/machine"
)

func TestAPaymentByHandFromBeforeTheUpgradeStopsAnEqualLine(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 3)
	invoice := func(text string, c ledger.Command) ledger.Command {
		return ledger.Referenced{Reference: ledger.Reference{Text: text, Date: w.now}, Command: c}
	}
	w.must(pay(1, 2, 7), ledger.Legs{pay(1, 3, 7), pay(1, 9, 1)}, invoice("A", pay(1, 4, 7)), invoice("000417", pay(1, 5, 7)))
	w.begin(newest, nil)
	for _, line := range []string{"1,2,7", "1,2,7,B", "1,3,7", "1,4,7", "1,5,7,0417"} {
		w.want(w.job("may", "1,6,1 "+line), "1 of its unpaid lines", "[{3 ", "add --waive-before")
	}
	w.wantPaid(6, 0)
	w.want(w.job("may", "1,2,8 1,4,7,B 1,5,7,0418"), "ok, 3 booked")
	w.want(w.job("may", "1,2,8 1,4,7,B 1,5,7,0418 1,2,7"), "1 of its unpaid lines")
	w.want(w.waiving(w.job("june", "1,2,7")), "ok, 1 booked")
}

func TestAQuietAccountOfABusyOwnerIsStillCompared(t *testing.T) {
	t.Parallel()
	w := newWorld(t, newest)
	w.begin(newest, map[string]uint64{"payments": 64})
	w.must(pay(1, 2, 100), pay(2, 3, 7))
	for amount := range int64(200) {
		w.must(pay(1, 9, 1+amount))
	}
	w.want(w.job("may", "2,3,7"), "1 of its unpaid lines", "add --waive-before")
	w.wantPaid(3, 7)
}

// shut is a cluster that gives an error for the history of account 1.
type shut struct {
	*world
	err error
}

func (s shut) History(ctx context.Context, query client.HistoryQuery, fresh client.Freshness) (client.History, error) {
	if query.Account == 1 {
		return client.History{}, s.err
	}
	return s.world.History(ctx, query, fresh)
}

func TestThePayeesHistoryServesWhereThePayersDoesNot(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 3)
	w.must(pay(1, 2, 7))
	w.begin(newest, nil)
	for err, want := range map[error]string{client.ErrDenied: "1 of its unpaid", client.ErrPruned: "1 of its unpaid", client.ErrUnavailable: "unavailable"} {
		j := w.job("may", "1,2,7")
		j.Cluster = shut{w, err}
		w.want(j, want)
	}
	w.want(w.job("flood", strings.Repeat("1,3,1 ", 100_001)), "ok")
	w.read = 0
	if w.want(w.job("may", "1,2,7"), "1 of its unpaid"); w.read > 100_010*64 {
		t.Errorf("it read %d bytes", w.read)
	}
}

// Whoever takes out the listed lines sends the others.
func TestAListOfPaidLinesIsWholeHoweverManyAccountsAFileHas(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 3)
	w.must(ledger.Open{Account: 10_000, Count: 5000, Amount: 100_000, From: 1})
	var rows strings.Builder
	for order := range 2500 {
		fmt.Fprintf(&rows, "%d,%d,950 ", 10_000+order, 12_500+order)
	}
	for amount := range int64(2 * fewMovements) {
		w.must(pay(12_100, 14_600, 1+amount))
		fmt.Fprintf(&rows, "12100,14600,%d ", 1+amount)
	}
	w.begin(newest, nil)
	w.want(w.job("may", rows.String()), "200 of its unpaid")
}

// blind is a sender that may read no history.
type blind struct{ *world }

func (blind) History(context.Context, client.HistoryQuery, client.Freshness) (client.History, error) {
	return client.History{}, client.ErrDenied
}

// payerOnly is a sender that may read account 1 alone, and waits for each page.
type payerOnly struct {
	*world
	delay time.Duration
}

func (p payerOnly) History(ctx context.Context, query client.HistoryQuery, fresh client.Freshness) (client.History, error) {
	if query.Account != 1 {
		return client.History{}, client.ErrDenied
	}
	time.Sleep(p.delay)
	return p.world.History(ctx, query, fresh)
}

func TestALongHistoryIsReadToItsEndOrNothingIsSent(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 3)
		w.must(pay(1, 2, 7))
		w.must(slices.Repeat([]ledger.Command{pay(1, 3, 1)}, 187_000)...)
		w.begin(newest, nil)
		w.want(through(payerOnly{w, 0}, w.job("may", "1,4,7 1,2,7")), "1 of its unpaid", "[{3 ")
		w.want(through(payerOnly{w, 10 * time.Second}, w.job("may", "1,4,7 1,2,7")), "2 unpaid lines could not be compared", "{3 out_of_time", "--timeout")
		w.want(through(payerOnly{w, 0}, w.job("may", "1,4,7")), "ok, 1 booked")
		w.wantPaid(2, 7)
	})
}

func TestALineWhoseAccountsAreBothDeniedIsNamedAndItsFlagWaivesNoNote(t *testing.T) {
	t.Parallel()
	for _, version := range []uint64{4, newest} {
		w := newWorld(t, 3)
		w.must(pay(1, 2, 100), pay(2, 3, 7))
		w.begin(version, nil)
		j := through(payerOnly{w, 0}, w.job("may", "1,4,1 2,3,7"))
		w.want(j, "1 unpaid lines could not be compared", "[{3 denied", "add --checked-before")
		w.wantPaid(3, 7)
		checked := followAdvice(t, j).CheckedBefore
		w.must(pay(2, 3, 9))
		for _, c := range [][2]string{{"2,3,9", "1 of its unpaid lines"}, {"2,3,8", "ok, 1 booked"}} {
			j = through(payerOnly{w, 0}, w.job("may", c[0]))
			j.CheckedBefore = checked
			w.want(j, c[1])
		}
	}
}

// asking does something just before a sender's first question about its lines.
type asking struct {
	*world
	do func()
}

func (a *asking) Query(ctx context.Context, query []byte, fresh client.Freshness) (client.Answer, error) {
	if overlap, _ := ledger.OverlapQuery("", nil); query[1] == overlap[1] && a.do != nil {
		a.do()
		a.do = nil
	}
	return a.world.Query(ctx, query, fresh)
}

func TestANoteThatIsForgottenDuringTheComparisonStillStopsItsLine(t *testing.T) {
	t.Parallel()
	for _, version := range []uint64{4, newest} {
		w := newWorld(t, version)
		w.begin(version, map[string]uint64{"payments": 64})
		w.must(pay(1, 2, 777))
		w.want(through(&asking{w, func() { w.flood(64) }}, w.job("may", "1,3,1 1,2,777")), "1 of its unpaid lines")
		w.wantPaid(2, 777)
	}
}

func TestAPaymentThatIsMadeAndForgottenJustBeforeARunBeginsStopsIt(t *testing.T) {
	w := start(t)
	w.begin(newest, map[string]uint64{"payments": 64})
	w.want(through(&beside{w, 1, func() {
		w.must(pay(1, 2, 777))
		w.flood(200)
	}}, w.job("may", "1,3,1 1,2,777")), "1 of its unpaid lines")
	w.wantPaid(2, 777)
}

// busy is a sender that may read no history, and whose owner makes a transfer by hand beside each line.
type busy struct{ blind }

func (b busy) SubmitAsync(ctx context.Context, c client.Command, done func(client.Receipt, error)) error {
	time.Sleep(10 * time.Millisecond)
	b.flood(1)
	return b.world.SubmitAsync(ctx, c, done)
}

func TestARunOutlastsTheNotesOfItsOwnersOtherPayments(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, newest)
		w.begin(newest, map[string]uint64{"payments": 640})
		w.must(pay(1, 2, 5000))
		if s := w.want(through(busy{blind{w}}, w.job("may", "2,999,1 "+strings.Repeat("2,3,1 ", 5000))), "ok, 5000 booked, 0 before, 1 refused"); s.Earlier != 0 {
			t.Errorf("%+v", s)
		}
		w.wantPaid(3, 5000)
	})
}

// hanging has pruned every history, and its archive does not answer.
type hanging struct{ *world }

func (hanging) History(ctx context.Context, query client.HistoryQuery, _ client.Freshness) (client.History, error) {
	if query.SkipArchive {
		return client.History{}, client.ErrPruned
	}
	ctx, cancel := context.WithTimeout(ctx, query.Patience)
	defer cancel()
	<-ctx.Done()
	return client.History{}, ctx.Err()
}

func TestAnArchiveThatHangsHasNothingSent(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 3)
		w.begin(newest, nil)
		j := w.job("may", "1,2,7")
		w.want(through(hanging{w}, j), "nothing was sent", "{2 archive_unavailable")
		w.want(through(w, j), "ok, 1 booked")
	})
}

func TestAClusterThatHasNotedEveryPaymentIsAskedForNoHistory(t *testing.T) {
	t.Parallel()
	w := newWorld(t, newest)
	j := w.job("may", "1,2,7")
	j.Cluster = shut{w, client.ErrUnavailable}
	w.want(j, "ok, 1 booked")
}

func TestASearchSkipsThePaymentsThatAreNoted(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 3)
	w.must(pay(1, 2, 7))
	w.begin(newest, nil)
	w.flood(20_000)
	if w.want(through(payerOnly{w, 0}, w.job("may", "1,2,7")), "1 of its unpaid"); w.read > 20_000 {
		t.Errorf("it read %d bytes", w.read)
	}
}

func TestAnUpgradeStopsOnlyTheLinesOfACollectorThatMayRepeatAPost(t *testing.T) {
	t.Parallel()
	for _, held := range []bool{false, true} {
		w := emptyWorld(t)
		w.ledger = ledger.New("bank")
		w.begin(4, nil)
		for _, c := range []ledger.Command{ledger.Open{Account: 2, Issuing: true}, ledger.Open{Account: 3}, ledger.Mandate{Account: 2, Name: user, Limit: 1000}} {
			w.ledger.Execute(&machine.Step{Index: uint64(len(w.log)), Time: w.now.UnixMilli()}, "bank", c.Encode())
			w.log = append(w.log, nil)
		}
		w.must(referenced("INV-1", pay(2, 3, 5)))
		doubtful := "ok, 2 booked"
		if held {
			w.must(referenced("0417", ledger.Hold{From: 2, To: 3, Amount: 20, Timeout: time.Hour}), ledger.Post{Hold: ledger.HoldID{Reference: "0417"}, Amount: 7})
			doubtful = "2 unpaid lines could not be compared"
		}
		w.begin(newest, nil)
		w.want(through(payerOnly{w, 0}, w.job("monday", "2,3,6,INV-2 2,3,8,7002")), "ok, 2 booked")
		if held {
			w.want(through(payerOnly{w, 0}, w.job("respelt", "2,3,7,417")), ErrOverlap.Error())
		}
		w.want(through(payerOnly{w, 0}, w.job("tuesday", "2,3,7,417 2,3,7")), doubtful)
	}
}

func TestAForgottenPostIsKnownByItsOwnReferenceToo(t *testing.T) {
	w := start(t)
	w.begin(newest, map[string]uint64{"payments": 64})
	w.must(referenced("H1", ledger.Hold{From: 1, To: 2, Amount: 25, Timeout: time.Hour}), referenced("000417", ledger.Post{Hold: ledger.HoldID{Reference: "H1"}, Amount: 20}))
	w.flood(300)
	w.want(w.job("may", "1,2,20,417"), "1 of its unpaid lines")
	w.wantPaid(2, 20)
}

func TestARunGoesOnIfTheUpgradeIsFinishedWhileItCompares(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 3)
	w.begin(4, nil)
	w.want(through(&beside{w, 1, func() { w.begin(newest, nil) }}, w.job("may", "1,2,7")), "ok, 1 booked")
}

func TestAnIssuersLineIsNotComparedUntilItsUnnotedOpensAre(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4)
	w.must(pay(1, 2, 20), ledger.Open{Account: 500, Owner: "bob", From: 2, Amount: 7})
	w.begin(newest, nil)
	w.want(through(payerOnly{w, 0}, w.job("may", "2,500,7,INV-1")), "1 unpaid lines could not be compared")
}
