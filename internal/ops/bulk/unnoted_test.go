package bulk

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"

	"tally/client"
	"tally/ledger"
)

func TestAPaymentByHandFromBeforeTheUpgradeStopsAnEqualLine(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 3)
	invoice := func(text string, c ledger.Command) ledger.Command {
		return ledger.Referenced{Reference: ledger.Reference{Text: text, Date: w.now}, Command: c}
	}
	w.must(pay(1, 2, 7), ledger.Legs{pay(1, 3, 7), pay(1, 9, 1)}, invoice("A", pay(1, 4, 7)), invoice("000417", pay(1, 5, 7)))
	w.begin(4, nil)
	for _, line := range []string{"1,2,7", "1,2,7,B", "1,3,7", "1,4,7", "1,5,7,0417"} {
		w.want(w.job("may", "1,6,1 "+line), "1 of its unpaid lines", "[{3 ", "--again")
	}
	w.wantPaid(6, 0)
	w.want(w.job("may", "1,2,8 1,4,7,B 1,5,7,0418"), "ok, 3 booked")
	w.want(w.job("may", "1,2,8 1,4,7,B 1,5,7,0418 1,2,7"), "1 of its unpaid lines")
	w.want(again(w.job("june", "1,2,7")), "ok, 1 booked")
}

func TestAQuietAccountOfABusyOwnerIsStillCompared(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4)
	w.begin(4, map[string]uint64{"payments": 64})
	w.must(pay(1, 2, 100), pay(2, 3, 7))
	for amount := range int64(200) {
		w.must(pay(1, 9, 1+amount))
	}
	w.want(w.job("may", "2,3,7"), "1 of its unpaid lines", "--again")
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
	w.begin(4, nil)
	for err, want := range map[error]string{client.ErrDenied: "1 of its unpaid", client.ErrPruned: "1 of its unpaid", client.ErrUnavailable: "unavailable"} {
		j := w.job("may", "1,2,7")
		j.Cluster = shut{w, err}
		w.want(j, want)
	}
	w.want(w.job("flood", strings.Repeat("1,3,1 ", maxMovements+1)), "ok")
	w.read = 0
	if w.want(w.job("may", "1,2,7"), "1 of its unpaid"); w.read > (maxMovements+10)*64 {
		t.Errorf("it read %d bytes", w.read)
	}
}

// Whoever takes out the listed lines sends the others.
func TestAListOfPaidLinesIsWholeOrSaysThatItIsNot(t *testing.T) {
	t.Parallel()
	for paid, want := range map[int]string{fewMovements + 1: "101 of its unpaid", 2 * fewMovements: "Other lines may be paid too"} {
		w := newWorld(t, 3)
		var rows strings.Builder
		for amount := range int64(paid) {
			w.must(pay(1, 2, 1+amount))
			fmt.Fprintf(&rows, "1,2,%d ", 1+amount)
		}
		for payee := range maxMovements/fewMovements - 1 { // So each account gets the smallest share.
			fmt.Fprintf(&rows, "1,%d,1 ", 1000+payee)
		}
		w.begin(4, nil)
		j := w.job("may", rows.String())
		j.Cluster = shut{w, client.ErrDenied}
		s, err := j.Run(t.Context())
		if text := fmt.Sprint(err); !strings.Contains(text, want) || strings.Contains(text, "Other lines") == (len(s.Overlaps) == paid) {
			t.Errorf("%d lines are paid: %v", paid, err)
		}
	}
}

// hanging has pruned every history, and its archive does not answer.
type hanging struct{ *world }

func (hanging) History(ctx context.Context, query client.HistoryQuery, _ client.Freshness) (client.History, error) {
	if query.SkipArchive {
		return client.History{}, client.ErrPruned
	}
	<-ctx.Done()
	return client.History{}, ctx.Err()
}

func TestAnArchiveThatHangsStopsNoFile(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 3)
		w.begin(4, nil)
		j := w.job("may", "1,2,7")
		j.Cluster = hanging{w}
		w.want(j, "ok, 1 booked")
	})
}

func TestAClusterThatHasNotedEveryPaymentIsAskedForNoHistory(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4)
	j := w.job("may", "1,2,7")
	j.Cluster = shut{w, client.ErrUnavailable}
	w.want(j, "ok, 1 booked")
}
