package bulk

import (
	"context"
	"errors"
	"math"
	"sync"

	"golang.org/x/sync/errgroup"

	"tally/client"
	"tally/ledger"
)

// manyDebits is how many debits of one account make it worth asking for its funds.
const manyDebits = 16

// funds bound what an account has to spend, whichever of the lines so far are booked.
type funds struct {
	least, most int64
	room        int64 // how much of what is paid in could be spent too, since a mandate has its limit
}

var unknownFunds = funds{least: -1, most: math.MaxInt64}

// decide says whether a debit is covered, or beyond the account's means, in any order.
func (f *funds) decide(amount int64) bool {
	switch {
	case f == nil:
		return false
	case amount <= 0, amount > f.most:
		return true
	case amount > f.least:
		f.least = -1
		return false
	}
	f.least -= amount
	return true
}

// pass keeps an account's funds true across a command that travels alone, and may be booked or refused.
func (f *funds) pass(account uint64, command ledger.Command) {
	if command == nil {
		return
	}
	change, touched := command.Change(account)
	switch c := command.(type) {
	case ledger.Hold:
		if c.From == account {
			change = -c.Amount
		}
	case ledger.Post, ledger.Void:
		f.most = math.MaxInt64
	case ledger.Freeze: // A frozen account covers nothing, whatever it holds.
		if touched {
			f.most = math.MaxInt64
		}
	case ledger.Limit:
		if touched {
			*f = unknownFunds
		}
	case ledger.Return: // which needs no mandate, and so may take more than most
		if change < 0 {
			f.most = math.MaxInt64
		}
	}
	if change < 0 {
		f.decide(-max(change, -math.MaxInt64))
	}
	f.mayGain(change)
}

// mayGain allows for a credit that may be booked or refused.
func (f *funds) mayGain(amount int64) { f.most += min(max(amount, 0), math.MaxInt64-max(f.most, 0)) }

// outdatesFunds says whether a command may free funds by an amount that only reading them again shows.
func outdatesFunds(command ledger.Command) bool {
	switch command.(type) {
	case ledger.Post, ledger.Void, ledger.Limit, ledger.Freeze:
		return true
	}
	return false
}

// readFunds gives the funds of the accounts that many of the lines debit, and of the first few that they fund and then debit twice.
// Those can wait for each other, so that their debits would add up to many waves.
func (j *Job) readFunds(ctx context.Context, lines []line) (map[uint64]*funds, error) {
	busy := map[uint64]bool{}
	debits, totals := map[uint64]int{}, map[uint64]int64{}
	funded, chained := map[uint64]bool{}, 0
	for _, l := range lines {
		plain, _ := ledger.Unwrap(l.parsed())
		taken := transfersOf(plain) // Those that travel alone use up funds too.
		if open, is := plain.(ledger.Open); is {
			change, _ := open.Change(open.From)
			taken = []ledger.Transfer{{From: open.From, Amount: -change}}
		}
		for _, t := range taken {
			totals[t.From] += min(max(t.Amount, 0), math.MaxInt64-totals[t.From])
		}
		if m, known := movesOf(l); known && m.amount > 0 {
			funded[m.to] = true
			switch debits[m.from]++; {
			case debits[m.from] == manyDebits:
				busy[m.from] = true
			case debits[m.from] > 1 && funded[m.from] && !busy[m.from] && chained < maxChunkWaves:
				busy[m.from], chained = true, chained+1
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
	for number := range busy {
		asking.Go(func() error {
			f, unread := j.fundsAt(ctx, number, totals[number], fresh)
			if unread != nil {
				f = new(unknownFunds) // Its debits go one at a time.
			}
			mu.Lock()
			defer mu.Unlock()
			all[number] = f
			return nil
		})
	}
	return all, asking.Wait()
}

// fundsAt gives what the submitter can take from an account. The holder of a mandate may not read the balance,
// and asks whether it covers enough for the lines, and if not, how much less.
func (j *Job) fundsAt(ctx context.Context, number uint64, enough int64, fresh client.Freshness) (*funds, error) {
	b, err := j.Client.Balance(ctx, number, fresh) // The second release answers no query for it.
	if err == nil && b.Owner == j.Client.Name() {
		return fundsOf(b.Account), nil
	} else if err != nil && !errors.Is(err, client.ErrDenied) && !errors.Is(err, client.ErrNotFound) {
		return nil, err // It may be the owner, whom a mandate does not bind.
	}
	mandate, _, err := j.Client.Mandate(ctx, number, j.Client.Name(), fresh)
	f := &funds{most: mandate.Left}
	for amount := min(f.most, enough); err == nil && f.least < min(f.most, enough); amount = f.most - (f.most-f.least)/2 {
		var covered bool
		if covered, _, err = client.AskLedger[bool](ctx, j.Client.Reader, ledger.CoverQuery(number, amount), fresh); covered {
			f.least = amount
		} else {
			f.most = amount - 1
		}
	}
	f.room = mandate.Left - f.least
	return f, err
}

func fundsOf(a ledger.Account) *funds {
	free := a.Balance - a.Held
	if a.Issuing {
		return &funds{math.MaxInt64 + min(free, 0), math.MaxInt64, math.MaxInt64}
	}
	free = min(free, math.MaxInt64-a.Credit) + a.Credit
	return &funds{free, free, math.MaxInt64}
}
