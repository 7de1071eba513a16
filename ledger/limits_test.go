package ledger_test

import (
	"math"
	"testing"

	"tally/ledger"
)

func TestAnIssuerThatHasPaidNothingIntoAnAccountLearnsNothingOfItsBalance(t *testing.T) {
	underVersions5And6(t, func(t *testing.T, newBank bankMaker) {
		b := newBank(t, nil)
		b.want(ledger.OK, issuer, ledger.Open{Account: 2, Owner: "bob", Issuing: true})
		for _, amount := range []int64{math.MaxInt64 - 100, math.MaxInt64 - 99} { // Only the first would fit.
			b.want(ledger.Overflow, "bob", ledger.Legs{pay(2, 10, amount)})
		}
	})
}
