package conformance_test

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"tally/client"
	"tally/internal/api/gen/tallyv1"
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
		refusal := alice.payUnder(doubt.Text, large)
		d.wantError("a resend under the id of an overdraft", refusal, refused, "overdraft")
		d.must(alice.pay(large.after(refusal)))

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
		ahead := verify.NewID(time.Now().AddDate(0, 0, 2).UnixMilli(), [10]byte{})
		d.wantError("an id from the future", alice.payUnder(ahead.String(), rent("ahead")), unknown, "")
	})
}

func TestOnlyATryThatNamesTheLastRefusalIsJudged(t *testing.T) {
	inEachLanguage(t, func(t *testing.T, d *driver) {
		b := startBank(t, testcluster.Options{})
		alice, large := d.connect(b.UserDir("alice")), rent("large").with(func(p *payment) { p.Amount = 2 * funds })
		first := alice.pay(large)
		d.wantError("the first try", first, refused, "overdraft")
		b.book("admin", ledger.Transfer{From: mint, To: alices, Amount: 2 * funds})

		// Each of these could be a try that has waited in a voter since before the refusal.
		d.wantError("the same again through the same client", alice.pay(large), refused, "displaced")
		last := alice.pay(large.after(first))
		d.wantError("a try that names an earlier refusal", last, refused, "displaced")
		if got := d.must(alice.balance(alices)).Account.Balance; got != 3*funds {
			t.Errorf("three refusals leave %d", got)
		}

		paid := d.must(alice.pay(large.after(last)))
		for _, again := range []answer{alice.pay(large.after(last)), alice.pay(large), b.reference().pay(large.after(last))} {
			if paid.Duplicate || !again.Duplicate || again.Index != paid.Index {
				t.Errorf("a retry gives %+v, and then %+v", paid, again)
			}
		}
	})
}

// A caller that is told "not sent" may tell its customer that the payment has failed.
func TestAnUnknownOutcomeNeverBecomesNotSent(t *testing.T) {
	inEachLanguage(t, func(t *testing.T, d *driver) {
		b := startBank(t, testcluster.Options{})
		voters, folder := b.lyingVoters()
		alice := d.connect(folder)
		closeOnce := sync.OnceFunc(func() { go alice.close() })
		voters.tell(func(m proto.Message) error {
			switch m := m.(type) {
			case *tallyv1.SubmitStreamResponse:
				m.Confirmations = nil
			case *tallyv1.ProveResultResponse, *tallyv1.GetEntryResponse: // So the client has its receipt, and lacks only the result.
				closeOnce()
				return errUnavailable
			}
			return nil
		})
		doubt := alice.pay(rent("saved"))
		d.wantError("a saved payment whose client closes", doubt, unknown, "")
		if d.language != "go" { // Its errors speak of the one call.
			if again := alice.payUnder(doubt.Text, rent("saved")); again.Error != unknown || again.Text != doubt.Text {
				t.Errorf("a resend through the closed client gives %+v", again)
			}
		}
		if d.must(d.connect(b.UserDir("alice")).payUnder(doubt.Text, rent("saved"))).Duplicate {
			t.Error("the resend was another entry")
		}
	})
}

func TestOneVoterEndsNoID(t *testing.T) {
	inEachLanguage(t, func(t *testing.T, d *driver) {
		b := startBank(t, testcluster.Options{})
		voters, folder := b.lyingVoters()
		var lied atomic.Bool
		voters.tell(func(m proto.Message) error {
			if m, ok := m.(*tallyv1.SubmitStreamResponse); ok && saves(m) && !lied.Swap(true) {
				m.Outcomes[0] = &tallyv1.Outcome{Sequence: m.Outcomes[0].GetSequence(), Refusal: tallyv1.Refusal_REFUSAL_UNKNOWN}
				m.JointProof, m.Confirmations = nil, nil
			}
			return nil
		})
		alice := d.connect(folder)
		paid := alice.pay(rent("called too old"))
		if paid.Error == unknown && paid.Text != "" { // The client may not have reached another voter yet.
			paid = alice.payUnder(paid.Text, rent("called too old"))
		}
		if d.must(paid).Duplicate {
			t.Error("the payment was sent under a second id")
		}
	})
}

// A voter refuses like that when its caller has used up its share, or when it remembers as many ids as it can.
func TestVotersThatRefuseWithoutCuttingTheirCreditGetFewCopies(t *testing.T) {
	inEachLanguage(t, func(t *testing.T, d *driver) {
		const payments = 50
		b := startBank(t, testcluster.Options{})
		voters, folder := b.lyingVoters()
		alice := d.connect(folder)
		d.must(alice.pay(rent("first")))
		var refusals atomic.Int64
		began := time.Now()
		voters.tell(func(m proto.Message) error {
			if m, ok := m.(*tallyv1.SubmitStreamResponse); ok && len(m.GetOutcomes()) > 0 && refusals.Load() < 4*payments {
				var copies int64
				for i, o := range m.GetOutcomes() {
					m.Outcomes[i] = &tallyv1.Outcome{Sequence: o.GetSequence(), Expected: o.GetExpected(), Refusal: tallyv1.Refusal_REFUSAL_FULL}
					if !o.GetExpected() { // On a detour a voter also answers for commands of which it was sent only the hash.
						copies++
					}
				}
				m.JointProof, m.Confirmations = nil, nil
				// Each payment may go three times, and then about 37 copies a second.
				if count := refusals.Add(copies); float64(count) > 3*payments+10+40*time.Since(began).Seconds() {
					t.Errorf("%d copies of %d payments came in %v", count, payments, time.Since(began))
				}
			}
			return nil
		})
		var together sync.WaitGroup
		for i := range payments {
			together.Go(func() {
				if a := alice.pay(rent(fmt.Sprint("copied ", i)).with(func(p *payment) { p.Amount = 1 })); a.Error != "" || a.Duplicate {
					t.Errorf("payment %d gives %+v", i, a)
				}
			})
		}
		together.Wait()
	})
}

// The voter that is away may hold the payment, and a successor would book it.
func TestAnIDExpiresOnlyByAllThreeVoters(t *testing.T) {
	inEachLanguage(t, func(t *testing.T, d *driver) {
		b := startBank(t, testcluster.Options{Horizon: 10 * time.Second})
		away, reader := b.Voters[2], b.Client("alice", b.Voters[0])
		away.Kill()
		id := client.NewID()
		b.book("bob", ledger.Transfer{From: bobs, To: alices, Amount: 1}) // The voters forget only up to an id that they have logged.
		b.Await(func() error {
			certificate, err := reader.Certificate(b.Context(), client.Freshness{})
			if err == nil && certificate.Forgotten < id.Time() {
				err = errors.New("the id is not forgotten yet")
			}
			return err
		})
		alice := d.connectFor(b.UserDir("alice"), 5*time.Second)
		if a := alice.payUnder(id.String(), rent("late")); a.Error != retry && (a.Error != unknown || a.Text != id.String()) {
			t.Errorf("while a voter is away, an old id gives %+v", a)
		}
		away.Start()
		b.Await(func() error { // A program that always resends with the error's id must end.
			if a := alice.payUnder(id.String(), rent("late")); a.Error != unknown || a.Text != "" {
				return fmt.Errorf("an old id gives %+v", a)
			}
			return nil
		})
	})
}
