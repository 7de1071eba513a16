package ledger_test

import (
	"testing"
	"time"

	"tally/ledger"
)

// run lets time pass as a running cluster does, which logs it whenever the ledger asks.
func (b *bank) run(d time.Duration) {
	for end := b.step.Time + d.Milliseconds(); b.step.Time < end; {
		next := end
		if due, any := b.Due(); any {
			next = min(end, max(due, b.step.Time))
		}
		b.pass(time.Duration(next-b.step.Time) * time.Millisecond)
	}
}

func TestNoLeapOfTimeShortensAHoldOrAWait(t *testing.T) {
	for _, placedUnder := range []uint64{6, 7} {
		b := newBankOf(t, placedUnder, nil)
		b.want(ledger.OK, "bob", ledger.Approver{Account: 20, Name: "house", Timeout: time.Minute})
		b.pass(time.Hour)
		wait := func(text string) uint64 { return b.want(ledger.Waiting, "bob", ref(text, pay(20, 10, 1))).Entry }
		approved, expired := wait("approved"), wait("expired")
		for _, text := range []string{"posted", "expired"} {
			b.want(ledger.OK, "ann", ref(text, ledger.Hold{From: 10, To: 20, Amount: 5, Timeout: time.Minute}))
		}
		shown := ask[ledger.HoldState](b, "ann", ledger.HoldQuery(ledger.HoldID{Reference: "posted"}))
		b.upgradeTo(7)
		b.run(20 * time.Second)
		for _, leap := range []time.Duration{5001 * time.Millisecond, 25 * time.Second, 400 * time.Hour} {
			b.pass(leap)
			b = b.restored()
		}
		b.run(40*time.Second - time.Millisecond)
		if now := ask[ledger.HoldState](b, "ann", ledger.HoldQuery(ledger.HoldID{Reference: "posted"})); now != shown {
			t.Errorf("the hold is shown as %+v, and its row proves %+v", now, shown)
		}
		b.want(ledger.OK, "ann", ledger.Post{Hold: ledger.HoldID{Reference: "posted"}, Amount: 5})
		b.want(ledger.OK, "house", ledger.Approve{Entry: approved, Submitter: "bob", Command: ref("approved", pay(20, 10, 1))})
		b.has(10, 96, 5)

		b.run(time.Millisecond)
		b.has(10, 96, 0)
		b.want(ledger.NotWaiting, "house", ledger.Reject{Entry: expired})
		if due, any := b.Due(); any && due < b.step.Time+time.Hour.Milliseconds() {
			t.Errorf("with nothing open, the ledger asks for the time in %d ms", due-b.step.Time)
		}
		b.pass(time.Hour)
		b.want(ledger.OK, "ann", ref("later", ledger.Hold{From: 10, To: 20, Amount: 7, Timeout: time.Second}))
		if got := ask[ledger.HoldState](b, "ann", ledger.HoldQuery(ledger.HoldID{Reference: "later"})).Expires; got != b.step.Time+1000 {
			t.Errorf("a new hold of a second is shown to end in %d ms", got-b.step.Time)
		}
		b.run(time.Second)
		b.has(10, 96, 0)
	}
}

func TestOneThresholdCoversAllThatLegsIssue(t *testing.T) {
	for version, code := range map[uint64]ledger.Code{6: ledger.OK, 7: ledger.NeedsApproval} {
		b := newBankOf(t, version, nil)
		b.want(ledger.OK, issuer, ledger.Open{Account: 2, Issuing: true})
		b.want(ledger.OK, issuer, ledger.Approver{Account: 1, Name: "house", Threshold: 100, Timeout: time.Hour})
		b.want(ledger.OK, issuer, ledger.Legs{pay(1, 10, 50), pay(2, 10, 50)})
		b.want(code, issuer, ledger.Legs{pay(1, 10, 100), pay(2, 10, 1)})
	}
}

func TestLegsMoveNoPositionBeyondAMandateOrAThreshold(t *testing.T) {
	for version, beyond := range map[uint64][2]ledger.Code{6: {ledger.OK, ledger.OK}, 7: {ledger.OverLimit, ledger.NeedsApproval}} {
		b := newBankOf(t, version, nil)
		b.want(ledger.OK, "ann", ledger.Mandate{Account: 10, Name: "house", Limit: 1})
		b.want(ledger.OK, "house", pay(10, 30, 1))
		b.want(ledger.OK, "house", ledger.Legs{pay(30, 10, 50), pay(10, 20, 50)}) // That leaves ann's position as it is.
		b.want(beyond[0], "house", ledger.Legs{pay(30, 10, 5), pay(10, 1, 5)})

		b.want(ledger.OK, "ann", ledger.Mandate{Account: 10, Name: issuer, Limit: 60})
		through := ledger.Legs{pay(1, 10, 40), pay(10, 20, 40)}
		b.want(ledger.OK, issuer, through)
		b.want(beyond[0], issuer, through)
		b.want(ledger.OK, "ann", ledger.Approver{Account: 10, Name: "bob", Threshold: 10, Timeout: time.Hour})
		b.want(beyond[1], issuer, ledger.Legs{pay(1, 10, 11), pay(10, 20, 11)})
	}
}

func TestAMandateAndAReservationNameAnOwnerThatExists(t *testing.T) {
	for version, code := range map[uint64]ledger.Code{6: ledger.OK, 7: ledger.UnknownOwner} {
		b := newBankOf(t, version, nil)
		b.step.Unknown = func(owner string) bool { return owner == "hosue" }
		b.want(code, "ann", ledger.Mandate{Account: 10, Name: "hosue", Limit: 5})
		b.want(code, issuer, ledger.Reserve{First: 100, Last: 199, Owner: "hosue"})
		b.upgradeTo(7)
		b.want(ledger.OK, "ann", ledger.Mandate{Account: 10, Name: "hosue"})
		b.want(ledger.OK, issuer, ledger.Reserve{First: 100, Last: 199, Release: true})
		b.want(ledger.OK, "ann", ledger.Mandate{Account: 10, Name: "house", Limit: 5})
	}
}
