package conformance_test

import (
	"reflect"
	"strings"
	"testing"
	"time"

	"tally/client"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
	"tally/ledger"
)

// approve lists what waits, and approves the command in an entry, unless that is 0.
func (h handle) approve(entry uint64) answer {
	return h.do(request{Op: "approve", check: check{Index: entry}})
}

func TestAPaymentWaitsUntilItIsApprovedOrRejected(t *testing.T) {
	inEachLanguage(t, func(t *testing.T, d *driver) {
		b := startBank(t, testcluster.Options{})
		since := b.book("alice", ledger.Approver{Account: alices, Name: "bob", Threshold: 10, Timeout: time.Hour})
		alice, bob := d.connect(b.UserDir("alice")), d.connect(b.UserDir("bob"))
		bill := payment{From: alices, To: bobs, Amount: 11, Reference: "rent", DateMS: time.Now().UnixMilli(), Payee: "bob", Memo: "für März"}
		legs := fields(`{"legs": {"transfers": [{"from": 2, "to": 3, "amount": 6}, {"from": 2, "to": 1, "amount": 6}]}, "reference": {"text": "legs"}}`)
		unwanted := payment{From: alices, To: bobs, Amount: 12, Reference: "unwanted"}
		waits := []answer{alice.pay(bill), alice.execute(legs), alice.pay(unwanted), alice.pay(bill)}
		for _, a := range waits {
			d.wantError("a payment above the threshold", a, waiting, "")
		}
		if waits[3].Index != waits[0].Index {
			t.Errorf("a resend waits in entry %d, and the first try in %d", waits[3].Index, waits[0].Index)
		}
		if got, want := d.must(bob.approve(0)).Text, d.must(b.reference().approve(0)).Text; got != want || strings.Count(got, " alice bob ") != 3 {
			t.Errorf("the approver's list is %q, and the sender's %q", got, want)
		}

		own := alice.approve(waits[0].Index)
		if d.wantError("the sender's own approval", own, refused, "denied"); strings.Contains(own.Message, "with after") {
			t.Errorf("an approval takes no after, and its refusal says: %s", own.Message)
		}
		booked := d.must(bob.approve(waits[0].Index)).Index
		if again := d.must(alice.pay(bill)); !again.Duplicate || again.Index != booked {
			t.Errorf("after its approval in entry %d, a resend gives %+v", booked, again)
		}
		reject := fields(`{"reject": {}}`)
		reject.GetReject().Entry = &waits[2].Index
		d.must(bob.execute(reject))
		d.wantError("a resend of what was rejected", alice.pay(unwanted), refused, "displaced")

		follower := alice.follow("", alices)
		last := d.must(bob.approve(waits[1].Index)).Index
		follower.wantPostings("the sender", b.postings(last, alices))
		history := request{Op: "history", Account: alices, check: check{Index: since + 1}}
		got := d.must(alice.do(history)).Movements
		if want := d.must(b.reference().do(history)).Movements; len(got) != 2 || !reflect.DeepEqual(got, want) {
			t.Fatalf("the history is %+v, and not %+v", got, want)
		}
		if m := got[0]; m.Submitter != "bob" || m.Requester != "alice" || m.Change != -11 || m.Reference != "rent" || m.Memo != bill.Memo || m.Counterparty != "3" {
			t.Errorf("the payment shows as %+v", m)
		}
		if m := got[1]; m.Hidden || m.Change != -12 {
			t.Errorf("the sender's own legs show as %+v", m)
		}
	})
}

func TestAnApprovalKeepsAMemoThatIsNoText(t *testing.T) {
	const memo = "%PDF\xff\xfe\x00"
	inEachLanguage(t, func(t *testing.T, d *driver) {
		b := startBank(t, testcluster.Options{})
		b.book("alice", ledger.Approver{Account: alices, Name: "bob", Timeout: time.Hour})
		alice := b.users["alice"]
		waits := logtest.Must(alice.Book(b.Context(), referenced("bill", ledger.Transfer{From: alices, To: bobs, Amount: 5}), memo))
		booked := d.must(d.connect(b.UserDir("bob")).approve(waits.Index)).Index
		if got := logtest.Must(alice.Entry(b.Context(), booked, client.Freshness{MinIndex: booked + 1})).Entry.Attachment; string(got) != memo {
			t.Errorf("it is booked with the memo %q", got)
		}
	})
}
