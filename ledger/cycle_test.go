package ledger_test

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"testing"
	"time"

	"tally/ledger"
	"tally/verify"
)

// newClearingBank lets the issuer debit each of the bank's accounts.
func newClearingBank(t *testing.T) *bank {
	t.Parallel()
	b := newBankOf(t, 6, nil)
	for i, owner := range []string{"ann", "bob", "house"} {
		b.want(ledger.OK, owner, ledger.Mandate{Account: uint64(10 + 10*i), Name: issuer, Limit: 1000})
	}
	return b
}

func (b *bank) prepare(since, until uint64, legs ...ledger.Transfer) ledger.Settle {
	b.t.Helper()
	cycle := ledger.Cycle{Since: since, Until: until}
	b.want(ledger.OK, issuer, ledger.Prepare{Cycle: cycle, Legs: legs})
	return ledger.Settle{Cycle: cycle, Prepared: b.step.Index}
}

func TestNoEntryIsInTwoSettledCyclesOrBetweenThem(t *testing.T) {
	b := newClearingBank(t)
	b.want(ledger.Denied, "ann", ledger.Prepare{Cycle: ledger.Cycle{Since: 5, Until: 50}})
	b.want(ledger.Invalid, issuer, ledger.Prepare{Cycle: ledger.Cycle{Since: 5, Until: b.step.Index + 2}})
	b.want(ledger.WrongAsset, issuer, ledger.Prepare{Cycle: ledger.Cycle{Asset: "EUR", Since: 5, Until: 50}})
	replaced := b.prepare(5, 50, pay(10, 20, 1), pay(10, 20, 2), pay(10, 20, 3))
	first := b.prepare(5, 50, pay(10, 20, 30), pay(20, 30, 110))
	if len(b.step.Lines) > 0 {
		t.Error("preparing has lines")
	}
	b = b.restored()
	b.want(ledger.WrongCycle, issuer, replaced)
	b.want(ledger.WrongCycle, issuer, ledger.Settle{Cycle: ledger.Cycle{Since: 5, Until: 49}, Prepared: first.Prepared})
	b.want(ledger.Denied, "ann", first)
	b.want(ledger.OK, issuer, ref("CYCLE-1", first))
	settled := b.step.Index
	b = b.restored()
	b.want(ledger.Duplicate, issuer, ref("CYCLE-1", first))
	b.want(ledger.WrongCycle, issuer, ref("another", first))
	for _, since := range []uint64{0, 5, 49, 51} {
		if got := b.want(ledger.WrongCycle, issuer, ledger.Prepare{Cycle: ledger.Cycle{Since: since, Until: 60}}).Entry; got != settled {
			t.Errorf("a cycle from %d is told of entry %d", since, got)
		}
	}
	b.has(10, 70, 0)
	b.has(20, 20, 0)
	b.want(ledger.OK, issuer, b.prepare(50, 60))
	if got := ask[ledger.CycleState](b, issuer, ledger.CycleQuery("")); got != (ledger.CycleState{Since: 50, Until: 60, Entry: b.step.Index}) {
		t.Errorf("the last cycle is %+v", got)
	}
}

func TestACycleIsSettledWholeOrStaysOpen(t *testing.T) {
	b := newClearingBank(t)
	cycle := b.prepare(0, 50, pay(10, 20, 5), pay(30, 20, 101))
	if got := b.want(ledger.Overdraft, issuer, cycle).Leg; got != 2 {
		t.Errorf("the refusal names leg %d", got)
	}
	b.want(ledger.OK, issuer, pay(1, 30, 1))
	b.want(ledger.OK, "house", ledger.Approver{Account: 30, Name: "bob", Threshold: 10, Timeout: time.Hour})
	b.want(ledger.NeedsApproval, issuer, ref("CYCLE-1", cycle))
	b.want(ledger.OK, "bob", b.await("house", ref("M", ledger.Mandate{Account: 30, Name: issuer, Limit: 101})))
	b.want(ledger.OK, issuer, cycle)
	b.has(20, 206, 0)
	if ledger.SightOf(verify.Entry{Kind: verify.KindCommand, Submitter: issuer, Command: cycle.Encode()}, "ann") != ledger.Shown {
		t.Error("a member may not see the settlement")
	}
}

func TestTheBytesOfCyclesAreAsDocumentedAndNeedVersion6(t *testing.T) {
	t.Parallel()
	const head = " 00000001 45 0000000000000001 0000000000000002 "
	b, cycle := newBank(t, nil), ledger.Cycle{Asset: "E", Since: 1, Until: 2}
	for text, c := range map[string]ledger.Command{
		"02 1f" + head + "00000001 000000000000000a 0000000000000014 0000000000000005": ledger.Prepare{Cycle: cycle, Legs: ledger.Legs{pay(10, 20, 5)}},
		"02 20" + head + "0000000000000009":                                            ledger.Settle{Cycle: cycle, Prepared: 9},
	} {
		if !bytes.Equal(c.Encode(), unhex(t, text)) {
			t.Errorf("%x, want %s", c.Encode(), text)
		}
		b.want(ledger.Malformed, issuer, c)
	}
}

// newNetting has ann's clearing accounts 10 and 11, bob's 20 and cy's 30, their euros a hundred higher, and the issuing account 1.
func newNetting(chosen ...uint64) *ledger.Netting {
	n := ledger.NewNetting("C", new("EUR"), chosen)
	for _, a := range []ledger.Account{{Number: 1, Owner: issuer, Issuing: true}, {Number: 10, Owner: "ann"}, {Number: 11, Owner: "ann"}, {Number: 20, Owner: "bob"}, {Number: 30, Owner: "cy"}} {
		a.Asset = "C"
		n.Add(a)
		a.Asset, a.Number, a.Closed = "EUR", a.Number+100, a.Number == 11
		n.Add(a)
	}
	return n
}

func credit(from, to uint64, amount int64) ledger.Posting {
	return ledger.Posting{Account: to, Amount: amount, Counterparty: &from}
}

func TestPositionsCountOnlyWhatMembersPayEachOther(t *testing.T) {
	t.Parallel()
	n := newNetting(11)
	sums, later := n.NewSums(), n.NewSums()
	sums.Add([]ledger.Posting{credit(1, 10, 500), credit(20, 1, 9), credit(10, 11, 8), credit(110, 120, 7), {Account: 20, Amount: 6}, credit(20, 10, -50)})
	sums.Add([]ledger.Posting{credit(10, 20, 50), credit(11, 30, 20), {Account: 10, More: 1, Amount: 1, Counterparty: new(uint64(30))}})
	for range 3 {
		later.Add([]ledger.Posting{credit(20, 30, 1<<62)})
		sums.Add([]ledger.Posting{credit(30, 20, 1<<62)})
	}
	if _, err := later.Positions(); err == nil {
		t.Error("a position over 64 bits is given")
	}
	sums.Merge(later)
	positions, err := sums.Positions()
	legs, legsErr := n.Legs(positions)
	want := "[{ann -68 4} {bob 50 7} {cy 18 9}] [{110 120 50 bob EUR} {20 11 50 ann C} {110 130 18 cy EUR} {30 11 18 ann C}]"
	if got := fmt.Sprint(positions, legs); got != want || errors.Join(err, legsErr, n.CheckChosen()) != nil {
		t.Errorf("%s: %v, %v", got, err, legsErr)
	}
	if _, err := newNetting().Legs(positions); !errors.Is(err, ledger.ErrSeveralAccounts) {
		t.Errorf("with no account of ann's chosen: %v", err)
	}
	for _, chosen := range [][]uint64{{10, 11}, {1}, {math.MaxUint64}} {
		if newNetting(chosen...).CheckChosen() == nil {
			t.Errorf("%v may be chosen", chosen)
		}
	}
}
