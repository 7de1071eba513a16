package client

import (
	"cmp"
	"context"
	"maps"
	"math/big"
	"slices"
)

// Total sums the accounts of one asset. The sums can pass 64 bits.
type Total struct {
	Asset    string
	Accounts uint64
	// Debit is how far the negative balances lie below zero, and Credit is the sum of the others. Over a whole ledger they are equal.
	Debit, Credit, Held *big.Int
}

// Net is the sum of the balances.
func (t Total) Net() *big.Int { return new(big.Int).Sub(t.Credit, t.Debit) }

// TrialBalance has a Total for each asset, in the order of their names.
type TrialBalance struct {
	Totals   []Total
	Verified Verified
}

// Totals adds up what [Reader.Accounts] lists, so it takes no node's word for a sum.
func (r *Reader) Totals(ctx context.Context, query AccountsQuery, fresh Freshness) (b TrialBalance, _ error) {
	totals, n := map[string]*Total{}, new(big.Int)
	for page, err := range r.Accounts(ctx, query, fresh) {
		if err != nil {
			return TrialBalance{}, err
		}
		doubted := cmp.Or(b.Verified.Unconfirmed, page.Verified.Unconfirmed) // The sums rest on every page.
		b.Verified = page.Verified
		b.Verified.Unconfirmed = doubted
		for _, a := range page.Accounts {
			t := totals[a.Asset]
			if t == nil {
				t = &Total{a.Asset, 0, new(big.Int), new(big.Int), new(big.Int)}
				totals[a.Asset] = t
			}
			if t.Accounts++; a.Balance < 0 {
				t.Debit.Sub(t.Debit, n.SetInt64(a.Balance))
			} else {
				t.Credit.Add(t.Credit, n.SetInt64(a.Balance))
			}
			t.Held.Add(t.Held, n.SetInt64(a.Held))
		}
	}
	for _, asset := range slices.Sorted(maps.Keys(totals)) {
		b.Totals = append(b.Totals, *totals[asset])
	}
	return b, nil
}
