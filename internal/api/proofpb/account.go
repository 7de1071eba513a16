package proofpb

import (
	"tally/internal/api/gen/tallyv1"
	"tally/ledger"
)

// FromAccount encodes an account.
func FromAccount(a ledger.Account) *tallyv1.Account {
	return &tallyv1.Account{
		Number: a.Number, Owner: a.Owner, Issuing: a.Issuing, Balance: a.Balance, Last: a.Last,
		Asset: a.Asset, Held: a.Held, Credit: a.Credit, Frozen: a.Frozen, Closed: a.Closed,
	}
}
