package bulk

import (
	"strings"
	"testing"

	"tally/internal/ops/bulkfile"
	"tally/internal/testing/kit/logtest"
	"tally/ledger"
)

func TestAnAccountThatItsCommaHasSplitIsNeverPaid(t *testing.T) {
	w := start(t)
	w.must(ledger.Open{Account: 101_500}, ledger.Open{Account: 1102})
	withTotal := func(text, total string) *Job {
		j := w.jobOf("may", text)
		j.File = logtest.Must(bulkfile.Read("pay.csv", strings.NewReader(text), bulkfile.Format{Total: total}))
		return j
	}
	w.want(withTotal("amount,from,to,reference\n7000,1,101,500\n", "7000"), "line 2: its to could be 101 or 101,500")
	w.want(w.jobOf("may", "from,to,amount,reference\n1,101,500,7000\n"), "its to could be 101 or 101,500", "--total")
	w.wantPaid(101, 0)
	w.want(withTotal("from,to,amount,reference\n1,102,7000,417\n", "7000"), "ok, 1 booked")
	w.want(w.jobOf("june", "amount,from,to,reference\n7000,1,101,501\n"), "ok, 1 booked")
}

func TestAnAccountThatTheSenderMayNotDebitStopsNoRow(t *testing.T) {
	w := start(t)
	w.must(ledger.Open{Account: 1102, Owner: "bob"})
	w.want(w.jobOf("may", "from,to,amount,reference\n1,102,7000,417\n"), "ok, 1 booked")
}
