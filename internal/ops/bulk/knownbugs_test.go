//go:build knownbugs

package bulk

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tally/client"
	"tally/internal/testing/knownbugs"
	"tally/ledger"
)

// The lines of a wave reach the log in any order, and another sender's may come between them.
func TestNoDebitOvertakesAnotherWhileASecondSenderTakesTheMoney(t *testing.T) {
	book, debit := ledger.New("issuer"), ledger.Transfer{From: 1, To: 0, Amount: 1}.Encode()
	book.Apply(0, "issuer", ledger.Open{Issuing: true}.Encode())
	book.Apply(1, "issuer", ledger.Open{Account: 1, Amount: 2}.Encode())
	account, _ := book.Account(1)
	lines := slices.Repeat([]line{{isLedgers: true, command: client.Command{Data: debit}}}, 2)
	waves, _ := newSchedule(false, map[uint64]*funds{1: fundsOf(account)}).waves(lines, false)
	book.Apply(2, "issuer", debit)
	for _, wave := range waves {
		slices.Reverse(wave)
	}
	for at, i := range slices.Concat(waves...) {
		if result, _ := ledger.ParseResult(book.Apply(uint64(3+at), "issuer", debit)); i == 0 && result.Code != ledger.OK {
			knownbugs.Show(t, "the second line is booked, and the first is %v", result.Code)
		}
	}
}

// Had the first debit been refused, the funds would cover the second.
func TestDebitsTravelTogetherAfterOneThatTheFundsDoNotDecide(t *testing.T) {
	var lines []line
	for _, amount := range append([]int64{100, 120}, slices.Repeat([]int64{1}, 100)...) {
		lines = append(lines, line{isLedgers: true, command: client.Command{Data: ledger.Transfer{From: 1, To: 2, Amount: amount}.Encode()}})
	}
	waves, took := newSchedule(false, map[uint64]*funds{1: fundsOf(ledger.Account{Balance: 200})}).waves(lines, true)
	if len(waves) > manyDebits {
		knownbugs.Show(t, "%d lines take %d round trips", took, len(waves))
	}
}

// A grown file starts with lines whose references are booked, which move nothing.
func TestDebitsThatWereBookedBeforeTravelTogetherOnASmallFloat(t *testing.T) {
	var lines []line
	for i := range 99 {
		paid := ledger.Referenced{Reference: ledger.Reference{Text: fmt.Sprint(i), Date: time.UnixMilli(1)}, Command: ledger.Transfer{From: 1, To: 2, Amount: 1}}
		lines = append(lines, line{isLedgers: true, referenced: true, command: client.Command{Data: paid.Encode()}})
	}
	if waves, _ := newSchedule(false, map[uint64]*funds{1: fundsOf(ledger.Account{Balance: 10})}).waves(lines, false); len(waves) > manyDebits {
		knownbugs.Show(t, "they take %d round trips", len(waves))
	}
}
