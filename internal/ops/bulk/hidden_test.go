package bulk

import (
	"testing"
	"time"

	"tally/ledger"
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
