package bulk

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"tally/ledger"
)

const (
	// manyDebits is how many debits of one account make it worth asking for its funds.
	manyDebits = 16
	// atOnce is how many questions share a round trip.
	atOnce = 32
)

// plan sends a chunk in waves, whose lines have the same results in any order. It chooses each wave only when the one before
// is saved, by the funds that the accounts then have. So it never has to foresee what a line will do to them.
type plan struct {
	// Both answer for a log that has at least the size seen.
	funds func(account uint64, debits []int64) (int64, error) // It need be no more exact than those debits can tell.
	spent func(place int) (bool, error)                       // The line can move nothing, since its id is saved or its reference booked.

	moves     []moves
	outcomes  []outcome
	overtaken []int
	seen      uint64
	repeats   bool            // Some lines may be spent.
	busy      map[uint64]bool // the accounts with many debits, or that the chunk funds. Those of any other go singly, but only in the first waves.
	unread    map[uint64]bool // the accounts whose funds could not be read lately
}

func newPlan(lines []line, inOrder bool, seen uint64, resumed bool) *plan {
	p := &plan{outcomes: make([]outcome, len(lines)), seen: seen, repeats: resumed, busy: map[uint64]bool{}, unread: map[uint64]bool{}}
	debits, credited := map[uint64]int{}, map[uint64]bool{}
	for _, l := range lines {
		m := movesOf(l, inOrder)
		p.moves = append(p.moves, m)
		if m.debits {
			if debits[m.from]++; debits[m.from] >= manyDebits || credited[m.from] {
				p.busy[m.from] = true
			}
		}
		credited[m.to] = credited[m.to] || m.credits
	}
	return p
}

// follow has send fill in the outcomes, up to the first wave in which a line is not saved.
func (p *plan) follow(send func(wave []int) error) error {
	left := make([]int, len(p.moves))
	for i := range left {
		left[i] = i
	}
	for waves, sifted := 0, false; len(left) > 0; waves++ {
		if waves%maxChunkWaves == 0 {
			clear(p.unread)
		}
		if waves == manyDebits { // Accounts that wait for each other would add as many again, each.
			for _, m := range p.moves {
				p.busy[m.from] = true
			}
		}
		ready := p.ready(left)
		wave, covered := p.decided(ready)
		if len(wave) < len(ready) && p.repeats && !sifted { // Spent lines would be held against the funds, a few in each wave.
			if spent := p.spentAmong(left); len(spent) > 0 {
				wave = spent
			}
			sifted = true
		}
		if err := send(wave); err != nil || slices.ContainsFunc(wave, func(place int) bool { return !p.outcomes[place].saved }) {
			return err
		}
		p.note(wave, covered)
		left = slices.DeleteFunc(left, func(place int) bool { return p.outcomes[place].saved })
	}
	return nil
}

// ready gives the lines that wait for no other, unless for an earlier debit of the same account among them.
func (p *plan) ready(left []int) (ready []int) {
	order := newSchedule()
	for _, place := range left {
		if order.add(p.moves[place]) == 1 {
			ready = append(ready, place)
		}
		if order.alone > 0 {
			break
		}
	}
	return ready
}

// decided takes each account's debits for as long as its funds cover them, or could not even if the others were refused.
func (p *plan) decided(ready []int) (wave []int, covered map[int]bool) {
	funds, covered := p.readFunds(ready), map[int]bool{}
	taken, closed := map[uint64]int64{}, map[uint64]bool{}
	for _, place := range ready {
		m := p.moves[place]
		switch has, known := funds[m.from]; {
		case !m.debits:
		case closed[m.from]:
			continue
		case !known:
			closed[m.from] = true
		case m.amount <= 0, m.amount > has:
		case m.amount <= has-taken[m.from]:
			taken[m.from], covered[place] = taken[m.from]+m.amount, true
		default:
			closed[m.from] = true
			continue
		}
		wave = append(wave, place)
	}
	return wave, covered
}

// readFunds asks about the busy accounts that many of the lines debit, and the first few that two do.
func (p *plan) readFunds(ready []int) map[uint64]int64 {
	var accounts []uint64
	debits := map[uint64][]int64{}
	for _, place := range ready {
		if m := p.moves[place]; m.debits && p.busy[m.from] && !p.unread[m.from] {
			if debits[m.from] = append(debits[m.from], max(m.amount, 0)); len(debits[m.from]) == 2 {
				accounts = append(accounts, m.from)
			}
		}
	}
	accounts = slices.Concat(accounts[:min(atOnce, len(accounts))],
		slices.DeleteFunc(accounts[min(atOnce, len(accounts)):], func(account uint64) bool { return len(debits[account]) < manyDebits }))
	amounts, failures := make([]int64, len(accounts)), make([]error, len(accounts))
	var asking errgroup.Group
	asking.SetLimit(atOnce)
	for i, account := range accounts {
		asking.Go(func() error {
			amounts[i], failures[i] = p.funds(account, debits[account])
			return nil
		})
	}
	_ = asking.Wait() // none fails
	funds := map[uint64]int64{}
	for i, account := range accounts {
		if failures[i] != nil {
			p.unread[account] = true
		} else {
			funds[account] = amounts[i]
		}
	}
	return funds
}

// spentAmong stops asking at the first failure. A line that it misses is only sent in its turn.
func (p *plan) spentAmong(left []int) []int {
	spent := make([]bool, len(p.moves))
	asking, failed := errgroup.WithContext(context.Background())
	asking.SetLimit(atOnce)
	for _, place := range left {
		asking.Go(func() error {
			if failed.Err() != nil {
				return nil
			}
			is, err := p.spent(place)
			spent[place] = is && err == nil
			return err
		})
	}
	_ = asking.Wait()
	return slices.DeleteFunc(slices.Clone(left), func(place int) bool { return !spent[place] })
}

// note learns from a wave's receipts. If another sender has taken the funds meanwhile, a debit may have lost the rest to a later one.
func (p *plan) note(wave []int, covered map[int]bool) {
	planned, ahead := p.seen, map[uint64]uint64{} // of each account, the first entry that booked a later debit
	var denied []int
	for _, place := range slices.Backward(wave) {
		from, receipt := p.moves[place].from, p.outcomes[place].receipt
		p.seen = max(p.seen, receipt.Index+1)
		first, known := ahead[from]
		behind := known && first < receipt.Index
		switch result, err := ledger.ParseResult(receipt.Result); {
		case receipt.Index < planned, result.Code == ledger.Duplicate, result.Code == ledger.ReferenceReused:
			p.repeats = true
		case err != nil, !p.moves[place].debits:
		case result.Code == ledger.OK && !behind:
			ahead[from] = receipt.Index
		case behind && covered[place] && (result.Code == ledger.Overdraft || result.Code == ledger.OverLimit):
			p.overtaken = append(p.overtaken, place)
		case behind && covered[place] && result.Code == ledger.Denied:
			denied = append(denied, place)
		}
	}
	p.noteDenied(wave, denied)
}

// noteDenied tells a mandate that was used up from a frozen payee, since a plain debit is denied for either.
// A debit that was refused for its payee has left its funds.
func (p *plan) noteDenied(wave, denied []int) {
	accounts := map[uint64]bool{}
	for _, place := range denied {
		accounts[p.moves[place].from] = true
	}
	funds := p.readFunds(slices.DeleteFunc(slices.Clone(wave), func(place int) bool { return !accounts[p.moves[place].from] }))
	for _, place := range denied {
		if left, read := funds[p.moves[place].from]; read && left < p.moves[place].amount {
			p.overtaken = append(p.overtaken, place)
		}
	}
}
