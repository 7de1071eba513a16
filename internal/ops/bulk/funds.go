package bulk

import (
	"context"
	"math"
	"slices"

	"golang.org/x/sync/errgroup"

	"tally/client"
	"tally/ledger"
)

// fundsAt gives what the submitter can take from an account, as exactly as these debits need it. The holder of a mandate may not
// read the balance, and so narrows down what it covers. Earlier releases tell only the balance.
func (j *Job) fundsAt(ctx context.Context, number uint64, debits []int64, fresh client.Freshness) (int64, error) {
	ctx, cancel := context.WithTimeout(ctx, j.Patience)
	defer cancel()
	j.Client.ReadNearby() // Each wave waits for this.
	covers := func(amount int64) (bool, error) {
		covered, _, err := client.AskLedger[bool](ctx, j.Client.Reader, ledger.CoverQuery(number, amount), fresh)
		return covered, err
	}
	total := sumsOf(debits, math.MaxInt64)[len(debits)-1]
	covered, err := covers(total)
	if err == nil && covered {
		return total, nil
	}
	if b, unread := j.Client.Balance(ctx, number, fresh); unread == nil && b.Owner == j.Client.Name() {
		return fundsOf(b.Account), nil
	} else if err != nil {
		return 0, err
	}
	return narrow(debits, covers)
}

// narrow finds funds that decide the debits as the true ones do. Those are held only against each debit, and against
// the running sums of the debits that they could cover.
func narrow(debits []int64, covers func(int64) (bool, error)) (int64, error) {
	largest, err := mostCovered(slices.Sorted(slices.Values(debits)), 0, covers)
	if err != nil {
		return 0, err
	}
	return mostCovered(sumsOf(debits, largest), largest, covers)
}

// sumsOf gives the running sums of the debits that are no larger than limit.
func sumsOf(debits []int64, limit int64) (sums []int64) {
	var sum int64
	for _, amount := range debits {
		if amount <= limit {
			sum += min(amount, math.MaxInt64-sum)
			sums = append(sums, sum)
		}
	}
	return sums
}

// probes is how many amounts are asked about in one round trip.
const probes = 8

// mostCovered searches rising amounts for the last that is covered, given that least is.
func mostCovered(amounts []int64, least int64, covers func(int64) (bool, error)) (int64, error) {
	amounts = slices.Compact(slices.DeleteFunc(amounts, func(amount int64) bool { return amount <= least }))
	for len(amounts) > 0 {
		parts := slices.Collect(slices.Chunk(amounts, (len(amounts)+probes-1)/probes))
		covered := make([]bool, len(parts))
		var asking errgroup.Group
		for i, part := range parts {
			asking.Go(func() (err error) {
				covered[i], err = covers(part[len(part)-1])
				return err
			})
		}
		if err := asking.Wait(); err != nil {
			return 0, err
		}
		amounts = nil
		for i, part := range parts {
			if !covered[i] {
				amounts = part[:len(part)-1]
				break
			}
			least = part[len(part)-1]
		}
	}
	return least, nil
}

func fundsOf(a ledger.Account) int64 {
	if a.Frozen || a.Closed {
		return 0
	}
	free := a.Balance - a.Held
	if a.Issuing {
		return math.MaxInt64 + min(free, 0)
	}
	return min(free, math.MaxInt64-a.Credit) + a.Credit
}
