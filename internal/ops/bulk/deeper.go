package bulk

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"

	"tally/client"
)

// readOn reads the histories that a glance has left open for the doubtful lines, which nothing else keeps from being paid twice.
// A user who has vouched for what cannot be read is spared the archive, and most of the wait.
func (f *search) readOn(ctx context.Context, fresh client.Freshness) error {
	total := maxSearch
	if f.glance = 0; f.New {
		f.glance, total = glanceTotal, glanceTotal
	}
	debited, credited := f.uncompared()
	creditedFirst := len(credited) < len(debited) // Either side settles a line, and the one with fewer accounts takes fewer requests.
	for _, takeCredited := range []bool{creditedFirst, !creditedFirst} {
		accounts, credited := f.uncompared()
		if takeCredited {
			accounts = credited
		}
		accounts = slices.DeleteFunc(accounts, func(account uint64) bool {
			got, asked := f.reached[account]
			return asked && got == readNone
		})
		f.allowance = new(atomic.Int64)
		f.allowance.Store(int64(total))
		if !f.New && f.floor == 0 { // The file would be refused, so each quiet account pays its own way.
			f.allowance.Add(2 * firstPage * int64(len(accounts)))
		}
		if err := f.readAll(ctx, accounts, fresh); err != nil && !f.New {
			return fmt.Errorf("read their older parts, which --new does without the archive: %w", err)
		} else if err != nil {
			return err
		}
	}
	return nil
}

func (f *search) spend(movements int) {
	if f.allowance != nil {
		f.allowance.Add(-int64(movements))
	}
}

// compared says that every payment from one account to another has been seen.
func (f *search) compared(from, to uint64) bool {
	return f.reached[from] == readWhole || f.reached[to] == readWhole
}

// uncompared gives the accounts of the doubtful lines that could equal a payment which has not been seen.
func (f *search) uncompared() (debited, credited []uint64) {
	for _, t := range f.doubtful {
		if !f.compared(t.From, t.To) {
			debited, credited = append(debited, t.From), append(credited, t.To)
		}
	}
	slices.Sort(debited)
	slices.Sort(credited)
	return slices.Compact(debited), slices.Compact(credited)
}
