package ledger_test

import (
	"math"
	"testing"

	"tally/ledger"
)

// These hold the limits in docs/security.md to what they say.

func TestAnIssuerLearnsABalanceOnlyAfterPayingHalfTheRangeIntoIt(t *testing.T) {
	t.Parallel()
	for amount, want := range map[int64]ledger.Code{math.MaxInt64 - 100: ledger.OK, math.MaxInt64 - 99: ledger.Overflow} {
		b := newBank(t, nil)
		b.want(ledger.OK, issuer, ledger.Open{Account: 2, Owner: "bob", Issuing: true})
		b.want(ledger.Overflow, "bob", ledger.Legs{pay(2, 10, amount)})
		b.want(ledger.OK, "bob", pay(2, 10, 1<<62))
		b.want(want, "bob", ledger.Legs{pay(2, 10, amount-1<<62)})
	}
}

func TestAResultTellsWhetherAStrangersAccountExists(t *testing.T) {
	t.Parallel()
	b := newBank(t, nil)
	b.want(ledger.Exists, "bob", ledger.Open{Account: 10})
	b.want(ledger.OK, "bob", ledger.Open{Account: 11})
}
