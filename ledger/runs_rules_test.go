package ledger_test

import (
	"testing"
	"time"

	"tally/ledger"
)

func TestAReferenceThatMovesToARunIsNotTakenForLost(t *testing.T) {
	t.Parallel()
	for _, version := range []uint64{5, 6} {
		h := newHostedBank(t, version, map[string]uint64{"recent_references": 128, "dated": 0})
		h.flood("ann")
		h.searched(ledger.OK, "ann", dated("new", time.Time{}, pay(10, 20, 5)))
	}
}

func TestAFalseSearchReturnsNothingTwice(t *testing.T) {
	t.Parallel()
	h, bill := newHostedBank(t, 6, smallRuns), ref("A", pay(10, 20, 5))
	back := ledger.Return{Payment: ledger.Payment{Submitter: "ann", Reference: bill.Reference, From: 10, To: 20, Amount: 5}, Amount: 5}
	h.searched(ledger.OK, "ann", bill)
	h.searched(ledger.OK, "bob", back)
	h.flood("ann")
	h.searched(ledger.OverLimit, "bob", back)
	for lost := range 2 { // It has found the payment, and the total returned.
		s := h.search("bob", back)
		s.Found = s.Found[1-lost:][:1]
		h.side.TakeSearch(s.Append(nil))
		h.execute("bob", back.Encode())
	}
	h.has(10, 100, 0)
}

func TestTheDefaultBoundsAreThoseOfTheVersionAndTheHost(t *testing.T) {
	t.Parallel()
	embedded, hosted := ledger.New(issuer), ledger.New(issuer)
	hosted.UseRuns(hosted)
	for name, c := range map[string]struct {
		bounds               map[string]uint64
		references, accounts uint64
	}{
		"version 5": {hosted.BoundsUnder(5), 1 << 24, ledger.MaxRecords},
		"version 6": {hosted.Bounds(), 3_600_000_000, ledger.MaxAccounts},
		"embedded":  {embedded.Bounds(), 1 << 24, ledger.MaxAccounts},
	} {
		if c.bounds["references"] != c.references || c.bounds["all_accounts"] != c.accounts {
			t.Errorf("%s: the bounds are %v", name, c.bounds)
		}
	}
}
