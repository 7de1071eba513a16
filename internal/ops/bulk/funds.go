package bulk

import (
	"context"
	"math"
	"sync"

	"golang.org/x/sync/errgroup"

	"tally/ledger"
)

// manyDebits is how many debits of one account make it worth asking for its funds.
const manyDebits = 16

// funds bound what an account has to spend, whichever of the lines so far are booked.
type funds struct{ least, most int64 }

// decide says whether a debit is covered, or beyond the account's means, in any order.
func (f *funds) decide(amount int64) bool {
	switch {
	case f == nil:
		return false
	case amount > f.most:
		return true
	case amount > f.least:
		f.least = -1
		return false
	}
	f.least -= amount
	return true
}

// readFunds gives the funds of the submitter's own accounts that many of the lines debit.
func (j *Job) readFunds(ctx context.Context, lines []line) (map[uint64]*funds, error) {
	var busy []uint64
	debits := map[uint64]int{}
	for _, l := range lines {
		if m, known := movesOf(l); known && m.amount != 0 {
			if debits[m.from]++; debits[m.from] == manyDebits {
				busy = append(busy, m.from)
			}
		}
	}
	if j.InOrder || len(busy) == 0 {
		return nil, nil
	}
	ctx, cancel := context.WithTimeout(ctx, j.Patience)
	defer cancel()
	fresh, err := j.Client.Barrier(ctx)
	if err != nil {
		return nil, err
	}
	all := map[uint64]*funds{}
	var mu sync.Mutex
	var asking errgroup.Group
	asking.SetLimit(16)
	for _, number := range busy {
		asking.Go(func() error {
			b, unread := j.Client.Balance(ctx, number, fresh) // The second release answers no query for it.
			// Where the funds are not known, or a mandate may run out first, debits go one at a time.
			if unread == nil && b.Owner == j.Client.Name() {
				mu.Lock()
				defer mu.Unlock()
				all[number] = fundsOf(b.Account)
			}
			return nil
		})
	}
	return all, asking.Wait()
}

func fundsOf(a ledger.Account) *funds {
	free := a.Balance - a.Held
	if a.Issuing {
		return &funds{math.MaxInt64 + min(free, 0), math.MaxInt64}
	}
	free = min(free, math.MaxInt64-a.Credit) + a.Credit
	return &funds{free, free}
}
