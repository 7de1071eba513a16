package bulk

import (
	"cmp"
	"context"
	"math"

	"tally/client"
	"tally/ledger"
)

// fundsAt gives what the submitter can take from an account, or at least enough. The holder of a mandate may not
// read the balance, and so narrows down what it covers. Earlier releases tell only the balance.
func (j *Job) fundsAt(ctx context.Context, number uint64, enough int64, fresh client.Freshness) (int64, error) {
	ctx, cancel := context.WithTimeout(ctx, j.Patience)
	defer cancel()
	covers := func(amount int64) (bool, error) {
		covered, _, err := client.AskLedger[bool](ctx, j.Client.Reader, ledger.CoverQuery(number, amount), fresh)
		return covered, err
	}
	covered, err := covers(enough)
	if err == nil && covered {
		return enough, nil
	}
	if b, unread := j.Client.Balance(ctx, number, fresh); unread == nil && b.Owner == j.Client.Name() {
		return fundsOf(b.Account), nil
	}
	least, most := int64(0), enough-1
	for amount := int64(1); err == nil && least < most; amount = most - (most-least)/2 {
		if covered, err = covers(amount); covered {
			least = amount
		} else {
			most = amount - 1
		}
	}
	return least, cmp.Or(err, ctx.Err())
}

func fundsOf(a ledger.Account) int64 {
	free := a.Balance - a.Held
	if a.Issuing {
		return math.MaxInt64 + min(free, 0)
	}
	return min(free, math.MaxInt64-a.Credit) + a.Credit
}
