package conformance_test

import (
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"tally/client"
	"tally/internal/testing/kit/testcluster"
	"tally/ledger"
	"tally/verify"
)

func TestAllTriesUnderOneIDHaveOneOutcome(t *testing.T) {
	inEachLanguage(t, func(t *testing.T, d *driver) {
		b := startBank(t, testcluster.Options{Horizon: time.Hour})
		voters, folder := b.lyingVoters()
		first, large := d.connect(folder), rent("large").with(func(p *payment) { p.Amount = 2 * funds })
		closeOnce := sync.OnceFunc(first.close)
		voters.tell(func(m proto.Message) error {
			if about(saves)(m) {
				closeOnce()
			}
			return nil
		})
		doubt := first.pay(large)
		d.wantError("a payment whose client closes", doubt, unknown, "")
		closeOnce()

		b.book("admin", ledger.Transfer{From: mint, To: alices, Amount: 2 * funds})
		alice := d.connect(b.UserDir("alice"))
		d.wantError("a resend under the id of an overdraft", alice.payUnder(doubt.Text, large), refused, "overdraft")
		d.must(alice.pay(large))

		id, tries := client.NewID().String(), make([]answer, 8)
		var together sync.WaitGroup
		for i := range tries {
			together.Go(func() { tries[i] = alice.payUnder(id, rent("together")) })
		}
		together.Wait()
		for _, a := range append(tries, alice.payUnder(id, rent("together"))) {
			if d.must(a).Duplicate || a.Index != tries[0].Index {
				t.Errorf("one id gives %+v and %+v", tries[0], a)
			}
		}

		d.wantError("an id of version 4", alice.payUnder("0b5c1c0e-6f0f-4a43-9d55-0a8f4f0d7c11", rent("odd")), invalid, "")
		// This cluster has forgotten no id yet. One from the future gets the same refusal as one that has expired.
		late := alice.payUnder(verify.NewID(time.Now().AddDate(0, 0, 2).UnixMilli(), [10]byte{}).String(), rent("late"))
		d.wantError("an id outside the window", late, unknown, "")
		// Go looks such an id up. The others hand back none, or a program that always resends with the error's id would never end.
		if d.language != "go" && late.Text != "" {
			t.Errorf("an id outside the window is handed back: %+v", late)
		}
	})
}
