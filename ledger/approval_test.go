package ledger_test

import (
	"bytes"
	"errors"
	"fmt"
	"testing"
	"time"

	"tally/ledger"
	"tally/machine"
)

// newGuardedBank has bob approve what takes over 10 from ann's account 10.
func newGuardedBank(t *testing.T, bounds map[string]uint64) *bank {
	t.Parallel()
	b := newBankOf(t, 6, bounds)
	b.step.IDTime = b.step.Time
	b.want(ledger.OK, "ann", ledger.Approver{Account: 10, Name: "bob", Threshold: 10, Timeout: time.Hour})
	return b
}

// await sends a command that must wait, and gives its approval.
func (b *bank) await(submitter string, c ledger.Referenced) ledger.Approve {
	b.t.Helper()
	entry := b.want(ledger.Waiting, submitter, c).Entry
	c.After = 0
	return ledger.Approve{Entry: entry, Submitter: submitter, Command: c}
}

func (b *bank) waits(name string) (entries []uint64) {
	raw, err := b.Query(machine.Caller{Name: name}, ledger.WaitsQuery(0))
	page, parseErr := ledger.ParseWaits(raw)
	if err := errors.Join(err, parseErr); err != nil {
		b.t.Fatal(err)
	}
	for _, w := range page.Waits {
		entries = append(entries, w.Entry)
	}
	return entries
}

func TestAPaymentAboveTheThresholdIsBookedOnceAndOnlyByItsApprover(t *testing.T) {
	b := newGuardedBank(t, nil)
	b.want(ledger.OK, "ann", pay(10, 30, 10))
	b.want(ledger.Denied, "ann", pay(10, 30, 11))
	b.want(ledger.NeedsApproval, "ann", ledger.Transfer{From: 10, To: 30, Amount: 11, Payee: "house"})
	b.want(ledger.Overdraft, "ann", ref("too much", pay(10, 30, 91)))
	bill := ref("A", pay(10, 30, 11))
	approval := b.await("ann", bill)
	b = b.restored()
	if again := b.await("ann", bill); again.Entry != approval.Entry {
		t.Errorf("a resend waits in entry %d, and the first try in %d", again.Entry, approval.Entry)
	}
	b.want(ledger.ReferenceReused, "ann", ref("A", pay(10, 30, 1)))
	if got := fmt.Sprint(b.waits("ann"), b.waits("bob"), b.waits("house")); got != fmt.Sprintf("[%d] [%[1]d] []", approval.Entry) {
		t.Errorf("the sender, the approver and the payee see %s", got)
	}
	for _, name := range []string{"ann", "house", issuer} {
		b.want(ledger.Denied, name, approval)
	}
	for _, other := range []ledger.Approve{
		{Entry: approval.Entry, Submitter: "ann", Command: ref("A", pay(10, 20, 11))},
		{Entry: approval.Entry, Submitter: "ann", Command: ref("B", pay(10, 30, 11))},
		{Entry: approval.Entry, Submitter: "house", Command: bill},
		{Entry: approval.Entry + 1, Submitter: "ann", Command: bill},
	} {
		b.want(ledger.NotWaiting, "bob", other)
	}
	b.has(10, 90, 0)

	b.want(ledger.OK, issuer, ledger.Freeze{Account: 30, Frozen: true})
	b.want(ledger.Frozen, "bob", approval)
	b.want(ledger.OK, issuer, ledger.Freeze{Account: 30})
	b.want(ledger.OK, "bob", approval)
	booked := b.step.Index
	b.want(ledger.NotWaiting, "bob", approval)
	if got := b.want(ledger.Duplicate, "ann", bill).Entry; got != booked {
		t.Errorf("a resend names entry %d, and not the approval", got)
	}
	b.has(10, 79, 0)
	b.want(ledger.OK, "bob", ref("A", pay(20, 30, 1))) // The approver's own references are untouched.
	b.want(ledger.OK, "house", ledger.Return{Payment: ledger.Payment{Submitter: "ann", Reference: bill.Reference, From: 10, To: 30, Amount: 11}, Amount: 11})
}

func TestEveryOtherEndOfAWaitIsARefusalOfItsReference(t *testing.T) {
	bill := ref("A", pay(10, 30, 11))
	for name, end := range map[string]func(*bank, ledger.Approve){
		"rejected":  func(b *bank, a ledger.Approve) { b.want(ledger.OK, "bob", ledger.Reject{Entry: a.Entry}) },
		"withdrawn": func(b *bank, a ledger.Approve) { b.want(ledger.OK, "ann", ledger.Reject{Entry: a.Entry}) },
		"expired":   func(b *bank, _ ledger.Approve) { b.pass(time.Hour) },
		"refused":   func(b *bank, _ ledger.Approve) { b.want(ledger.Invalid, "ann", ref("A", pay(10, 10, 11))) },
	} {
		t.Run(name, func(t *testing.T) {
			b := newGuardedBank(t, nil)
			first := b.await("ann", bill)
			b.want(ledger.Denied, "house", ledger.Reject{Entry: first.Entry})
			b = b.restored()
			end(b, first)
			b.step.IDTime = b.step.Time
			b.want(ledger.NotWaiting, "bob", first)
			b.want(ledger.Displaced, "ann", bill)
			retry := bill
			retry.After = b.step.Index
			second := b.await("ann", retry)
			b.want(ledger.NotWaiting, "bob", first) // It may have been on its way all along.
			b.want(ledger.OK, "bob", second)
			b.has(10, 89, 0)
		})
	}
}

func TestNoOtherCommandTakesMoreThanTheThresholdAlone(t *testing.T) {
	hold := ledger.Hold{From: 10, To: 30, Amount: 11, Timeout: time.Hour}
	paid := ledger.Payment{Submitter: "house", Reference: ref("paid", nil).Reference, From: 30, To: 10, Amount: 20}
	for name, c := range map[string]struct {
		submitter string
		command   ledger.Command
	}{
		"legs that are each small":    {"ann", ledger.Legs{pay(10, 30, 6), pay(10, 20, 5)}},
		"a funded open":               {"ann", ledger.Open{Account: 11, Amount: 11, From: 10}},
		"a hold":                      {"ann", hold},
		"the post of an older hold":   {"ann", ledger.Post{Hold: ledger.HoldID{Reference: "older"}, Amount: 11}},
		"a mandate":                   {"ann", ledger.Mandate{Account: 10, Name: "house", Limit: 11}},
		"a debit by an older mandate": {"house", pay(10, 30, 11)},
		"a return":                    {"ann", ledger.Return{Payment: paid, Amount: 11}},
		"a higher threshold":          {"ann", ledger.Approver{Account: 10, Name: "bob", Threshold: 11, Timeout: time.Hour}},
		"another approver":            {"ann", ledger.Approver{Account: 10, Name: "house", Timeout: time.Hour}},
		"no approver":                 {"ann", ledger.Approver{Account: 10}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			b := newBankOf(t, 6, nil)
			b.want(ledger.OK, "ann", ref("older", hold))
			b.want(ledger.OK, "ann", ledger.Mandate{Account: 10, Name: "house", Limit: 50})
			b.want(ledger.OK, "house", ref("paid", pay(30, 10, 20)))
			b.want(ledger.OK, "ann", ledger.Approver{Account: 10, Name: "bob", Threshold: 10, Timeout: time.Hour})
			b = b.restored()
			if code := b.execute(c.submitter, c.command.Encode())[1]; code == byte(ledger.OK) {
				t.Fatal("it is booked with no reference")
			}
			b.want(ledger.OK, "bob", b.await(c.submitter, ref("R", c.command)))
			if _, touched := c.command.Change(10); touched && len(b.step.Lines) == 0 {
				t.Error("its approval has no lines")
			}
		})
	}
}

func TestWhatWasApprovedAsAHoldOrAMandateNeedsNoSecondApproval(t *testing.T) {
	b := newGuardedBank(t, nil)
	b.want(ledger.OK, "bob", b.await("ann", ref("H", ledger.Hold{From: 10, To: 30, Amount: 20, Timeout: time.Hour})))
	b.want(ledger.OK, "bob", b.await("ann", ref("M", ledger.Mandate{Account: 10, Name: "house", Limit: 60})))
	b = b.restored()
	b.want(ledger.Denied, "bob", ledger.Post{Hold: ledger.HoldID{Reference: "H", Placer: "ann"}, Amount: 20})
	b.want(ledger.OK, "ann", ledger.Post{Hold: ledger.HoldID{Reference: "H"}, Amount: 20})
	b.want(ledger.OK, "house", ledger.Legs{pay(10, 20, 30)})
	b.want(ledger.OK, "house", ref("H", ledger.Hold{From: 10, To: 30, Amount: 30, Timeout: time.Hour}))
	b.want(ledger.OK, "house", ledger.Post{Hold: ledger.HoldID{Reference: "H"}, Amount: 30})
	b.want(ledger.Denied, "ann", pay(10, 30, 11))
	b.has(10, 20, 0)
}

func TestANewApproverIsNotBoundByWhatTheLastOneApproved(t *testing.T) {
	b := newGuardedBank(t, nil)
	post := ledger.Post{Hold: ledger.HoldID{Reference: "H"}, Amount: 20}
	b.want(ledger.OK, "bob", b.await("ann", ref("H", ledger.Hold{From: 10, To: 30, Amount: 20, Timeout: time.Hour})))
	b.want(ledger.OK, "bob", b.await("ann", ref("M", ledger.Mandate{Account: 10, Name: "bob", Limit: 60})))
	b.want(ledger.OK, "bob", b.await("ann", ref("lower", ledger.Approver{Account: 10, Name: "bob", Threshold: 5, Timeout: time.Hour})))
	b.want(ledger.OK, "bob", ref("same approver", pay(10, 20, 11)))
	b.want(ledger.OK, "bob", b.await("ann", ref("other", ledger.Approver{Account: 10, Name: "house", Threshold: 5, Timeout: time.Hour})))
	b = b.restored()
	b.await("bob", ref("alone", pay(10, 20, 11)))
	b.want(ledger.NeedsApproval, "ann", post)
	b.want(ledger.OK, "house", b.await("ann", ref("P", post)))
	b.want(ledger.OK, "house", b.await("ann", ref("M2", ledger.Mandate{Account: 10, Name: "bob", Limit: 60})))
	b.want(ledger.OK, "bob", ref("approved anew", pay(10, 20, 11)))
	b.has(10, 58, 0)
}

func TestNobodyIsBothNames(t *testing.T) {
	t.Parallel()
	b := newBankOf(t, 6, nil)
	b.step.Unknown = func(name string) bool { return name == "bbo" }
	rule := func(account uint64, name string) ledger.Approver {
		return ledger.Approver{Account: account, Name: name, Threshold: 10, Timeout: time.Hour}
	}
	b.want(ledger.Denied, "ann", rule(10, "ann"))
	b.want(ledger.Invalid, "ann", rule(10, "ann+till"))
	b.want(ledger.UnknownOwner, "ann", rule(10, "bbo"))
	b.want(ledger.Denied, issuer, rule(10, "bob"))
	b.want(ledger.OK, "ann", ledger.Mandate{Account: 10, Name: "bob", Limit: 50})
	b.want(ledger.OK, "ann", rule(10, "bob"))
	b.want(ledger.NeedsApproval, "bob", ref("own", pay(10, 20, 11)))

	b.want(ledger.OK, "house", ledger.Mandate{Account: 30, Name: "ann", Limit: 50})
	b.want(ledger.OK, "house", rule(30, issuer))
	b.want(ledger.NeedsApproval, "ann", ref("two approvers", ledger.Legs{pay(10, 20, 11), pay(30, 20, 11)}))

	stale := b.await("ann", ref("A", pay(10, 20, 11)))
	b.want(ledger.OK, "bob", b.await("ann", ref("rule", rule(10, "house"))))
	b.want(ledger.Denied, "bob", stale)
	b.want(ledger.OK, "house", stale)
}

func TestTheIssuerCreatesNoMoneyAlone(t *testing.T) {
	t.Parallel()
	b := newBankOf(t, 6, nil)
	b.want(ledger.OK, issuer, ledger.Open{Account: 2, Issuing: true, Owner: "ann"})
	b.want(ledger.Denied, "ann", ledger.Approver{Account: 2, Name: "house", Timeout: time.Hour})
	b.want(ledger.OK, issuer, ledger.Limit{Account: 10, Credit: 5})
	b.want(ledger.OK, issuer, ledger.Approver{Account: 1, Name: "bob", Timeout: time.Hour})
	b.want(ledger.OK, issuer, ledger.Open{Account: 3, Issuing: true})
	b = b.restored()
	b.want(ledger.OK, issuer, ledger.Limit{Account: 10, Credit: 4})
	for i, c := range []ledger.Command{
		pay(1, 10, 1), pay(3, 10, 1), ledger.Open{Account: 40, Count: 2, Amount: 1, From: 3}, ledger.Limit{Account: 10, Credit: 5}, ledger.Approver{Account: 3},
	} {
		b.want(ledger.Waiting, issuer, ref(fmt.Sprint(i), c))
	}
	b.await("ann", ref("own issuing account", pay(2, 10, 1)))
	b.want(ledger.OK, issuer, ledger.Open{Account: 4, Issuing: true, Asset: "EUR"})
	b.want(ledger.OK, issuer, ledger.Open{Account: 50, Asset: "EUR", Amount: 1, From: 4})
}

func TestABatchsLineWaitsAndIsBookedByARunAfterItsApproval(t *testing.T) {
	b := newGuardedBank(t, nil)
	lines := []ledger.Command{ref("large", pay(10, 30, 11))}
	b.start(ledger.OK, "may", 0, lines...).send(ledger.Waiting, lines...)
	b.want(ledger.OK, "bob", ledger.Approve{Entry: b.step.Index, Submitter: "ann", Command: lines[0].(ledger.Referenced)})
	b.start(ledger.OK, "may", 0, lines...).send(ledger.Duplicate, lines...)
	b.has(10, 89, 0)
}

func TestALineDoesNotWaitBesideItsNumberWithOtherLeadingZeros(t *testing.T) {
	for _, texts := range [][2]string{{"000417", "417"}, {"417", "000417"}} {
		t.Run(texts[0], func(t *testing.T) {
			b := newGuardedBank(t, nil)
			first, respelt := ref(texts[0], pay(10, 30, 11)), ref(texts[1], pay(10, 30, 11))
			b.start(ledger.OK, "may", 0, first).send(ledger.Waiting, first)
			waiting := b.step.Index
			b = b.restored()
			b.start(ledger.OK, "saved again", 0, respelt).send(ledger.Overlap, respelt)
			b.want(ledger.OK, "bob", ledger.Reject{Entry: waiting})
			b.start(ledger.OK, "saved again", 0, respelt).send(ledger.Waiting, respelt)
		})
	}
}

func TestOnlySoManyCommandsOfOneOwnerWait(t *testing.T) {
	b := newGuardedBank(t, map[string]uint64{"holds": 1})
	first := b.await("ann", ref("A", pay(10, 30, 11)))
	b = b.restored()
	b.want(ledger.Full, "ann", ref("B", pay(10, 30, 11)))
	b.want(ledger.OK, "bob", first)
	b.await("ann", ref("C", pay(10, 30, 11)))
}

func TestTheBytesOfApprovalsAreAsDocumentedAndNeedVersion6(t *testing.T) {
	t.Parallel()
	b := newBank(t, nil)
	for text, c := range map[string]ledger.Command{
		"02 1c 000000000000000a 00000003 626f62 0000000000000005 00000000000003e8": ledger.Approver{Account: 10, Name: "bob", Threshold: 5, Timeout: time.Second},
		"02 1d 0000000000000009 00000003 616e6e 00000001 52 0000000000000001 0b 000000000000000a": ledger.Approve{
			Entry: 9, Submitter: "ann", Command: dated("R", time.UnixMilli(1), ledger.Close{Account: 10}),
		},
		"02 1e 0000000000000009": ledger.Reject{Entry: 9},
	} {
		if !bytes.Equal(c.Encode(), unhex(t, text)) {
			t.Errorf("%x, want %s", c.Encode(), text)
		}
		b.want(ledger.Malformed, "ann", c)
	}
}
