package client_test

import (
	"errors"
	"testing"

	"tally/client"
	"tally/internal/testing/kit/logtest"
	"tally/ledger"
)

// The first try is held up on its way, and arrives after its resend was refused and the account has been filled.
func TestARefusalIsFinalForAnEarlierTry(t *testing.T) {
	b := startBank(t)
	for account, sameID := range map[uint64]bool{10: true, 11: false} {
		first, second := client.NewID(), client.NewID()
		want, balance := ledger.Displaced, int64(200) // From version 5 on, a refusal binds the earlier tries of its reference too.
		if sameID {
			second, want, balance = first, ledger.Overdraft, 200
		}
		payment := ledger.Referenced{Reference: ledger.Reference{Text: first.String()}, Command: ledger.Transfer{From: account, To: 20, Amount: 150}}

		if resent := logtest.Must(b.alice.BookAs(b.Context(), second, payment, "rent")); resent.Outcome.Code != ledger.Overdraft || resent.ID != second {
			t.Fatalf("the resend: %+v", resent)
		}
		b.book(b.admin, ledger.Transfer{From: 1, To: account, Amount: 100}, "")
		late := logtest.Must(b.alice.BookAs(b.Context(), first, payment, "rent"))
		if left := logtest.Must(b.alice.Balance(b.Context(), account, barrier)).Balance; late.Outcome.Code != want || left != balance {
			t.Errorf("same id %v: the first try is %v and leaves %d, want %v and %d", sameID, late.Outcome.Code, left, want, balance)
		}
		if _, err := b.alice.BookAs(b.Context(), first, payment, "another memo"); !errors.Is(err, client.ErrClash) {
			t.Errorf("another memo under that id: %v", err)
		}
	}
}
