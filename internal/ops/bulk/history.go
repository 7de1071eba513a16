package bulk

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"tally/client"
	"tally/ledger"
)

// The ledger remembers only the contents of files' lines. A payment that was made in another way shows in its accounts' histories.
// A first attempt has no entry to search back to, so it reads only this much, and nothing from the archive.
const (
	glanceAccounts  = 256
	glanceMovements = 1000   // of each account
	glanceTotal     = 16_000 // of all
	movementBytes   = 512    // A longer command counts as several movements.

	// maxSearch is how many of an account's movements a retry reads, besides the file's own, before it asks the user.
	maxSearch = 100_000
)

// search looks in histories for payments that equal the lines which an attempt has left.
type search struct {
	*round
	since  uint64                    // no earlier entry counts
	glance int                       // how many movements of an account to read; zero for a retry, which needs all
	own    []ledger.Digest           // the rows of the file's attempts
	places map[ledger.Digest][]int   // of the lines, by their payment
	legs   map[ledger.Transfer][]int // of the lines that have each leg, in order

	mu       sync.Mutex
	overlaps []Overlap
	unread   []uint64 // accounts
}

// checkHistories stops an attempt if the submitter has made an equal payment that the ledger would not hold against it.
func (r *round) checkHistories(ctx context.Context, s *Summary) error {
	p, err := r.askProgress(ctx, r.key)
	retries := len(r.earlier) > 0
	if err != nil || r.Again || !retries && (r.Waived() || p.Overlap == ledger.PayAgain) {
		return err
	}
	f := &search{round: r, places: map[ledger.Digest][]int{}, legs: map[ledger.Transfer][]int{}}
	for attempt := range len(r.earlier) + 1 {
		f.own = append(f.own, r.Job.key(attempt))
	}
	var without string
	switch {
	case retries:
		f.since, without = r.earlier[len(r.earlier)-1].Began, "put the other refused lines in "+r.newFile()
	case p.Done > 0 && !finished(p):
		f.since, without = p.Began, fmt.Sprintf("put the others of the lines that are left, from line %d on, in a new file", r.File.lines[p.Done].number)
	}
	if err := f.run(ctx, f.choose(int(p.Done))); err != nil {
		return fmt.Errorf("look in the accounts' histories for payments that equal lines of %s, which --again waives: %w", r.File.path, err)
	}
	switch slices.Sort(f.unread); {
	case len(f.overlaps) > 0:
		return r.overlapping(f.overlaps, s, without)
	case retries && len(f.unread) > 0 && !r.New:
		return fmt.Errorf("%s %w: the history of account %d cannot be read back to entry %d, so a refused line may have been paid in another way since. Nothing was sent. "+
			"If none was, add --new; otherwise put the unpaid lines in %s", r.File.path, ErrUnseen, f.unread[0], f.since, r.newFile())
	}
	return nil
}

// newFile says where some of a retry's lines go. Those of a batch may equal what was left of an earlier one.
func (j *Job) newFile() string {
	if j.Batch != "" {
		return "a new file, and give that a --batch of its own"
	}
	return "a new file"
}

// choose notes the lines from start on that are to be looked for, and gives for each debited account those that it pays.
func (f *search) choose(start int) (payees map[uint64][]uint64) {
	payees = map[uint64][]uint64{}
	for place := start; place < len(f.wanted); place++ {
		l := f.File.lines[place]
		t, repeats := firstTransfer(l)
		if !f.wanted[place] || !repeats || f.since == 0 && (l.referenced || f.rest != nil && f.rest.saved[l.payment()]) {
			continue
		}
		if _, known := payees[t.From]; known || len(f.earlier) > 0 || len(payees) < glanceAccounts {
			payment := l.payment()
			f.places[payment], payees[t.From] = append(f.places[payment], place), append(payees[t.From], t.To)
			plain, _ := ledger.Unwrap(l.parsed())
			for _, leg := range legsOf(plain) {
				f.legs[leg] = append(f.legs[leg], place)
			}
		}
	}
	if len(f.earlier) == 0 && len(payees) > 0 {
		f.glance = min(glanceMovements, glanceTotal/len(payees))
	}
	return payees
}

// firstTransfer gives two accounts in whose histories a line would be, if it is of a kind that could be booked twice.
func firstTransfer(l line) (ledger.Transfer, bool) {
	switch plain, _ := ledger.Unwrap(l.parsed()); c := plain.(type) {
	case ledger.Transfer:
		return c, true
	case ledger.Hold:
		return ledger.Transfer{From: c.From, To: c.To}, true
	case ledger.Return:
		return ledger.Transfer{From: c.Payment.To, To: c.Payment.From}, true
	case ledger.Legs:
		if len(c) > 0 {
			return c[0], true
		}
	}
	return ledger.Transfer{}, false
}

func legsOf(plain ledger.Command) ledger.Legs {
	legs, _ := ledger.WithoutPayees(plain).(ledger.Legs)
	return legs
}

// run reads the debited accounts, or the credited ones where those are another name's.
func (f *search) run(ctx context.Context, payees map[uint64][]uint64) error {
	if len(payees) == 0 {
		return nil
	}
	barrier, cancel := context.WithTimeout(ctx, f.Patience)
	defer cancel()
	fresh, err := f.Client.Barrier(barrier)
	if err == nil {
		err = f.readAll(ctx, slices.Collect(maps.Keys(payees)), fresh)
	}
	var credited []uint64
	for _, from := range f.unread {
		credited = append(credited, payees[from]...)
	}
	slices.Sort(credited)
	if credited, f.unread = slices.Compact(credited), nil; err != nil || len(credited) == 0 {
		return err
	}
	if f.glance > 0 {
		credited = credited[:min(len(credited), glanceAccounts)]
		f.glance = min(glanceMovements, glanceTotal/len(credited))
	}
	return f.readAll(ctx, credited, fresh)
}

func (f *search) readAll(ctx context.Context, accounts []uint64, fresh client.Freshness) error {
	reading, ctx := errgroup.WithContext(ctx)
	reading.SetLimit(8)
	for _, account := range accounts {
		reading.Go(func() error {
			whole, err := f.read(ctx, account, fresh)
			if !whole {
				f.mu.Lock()
				defer f.mu.Unlock()
				f.unread = append(f.unread, account)
			}
			return err
		})
	}
	return reading.Wait()
}

// read says whether it has seen as much of an account's history as it should.
func (f *search) read(ctx context.Context, account uint64, fresh client.Freshness) (whole bool, _ error) {
	query := client.HistoryQuery{Account: account, Limit: 16, SkipArchive: f.glance > 0}
	for seen, others := 0, 0; others < maxSearch; query.Limit = min(4*query.Limit, glanceMovements) {
		asking, cancel := context.WithTimeout(ctx, f.Patience)
		page, err := f.Client.History(asking, query, fresh)
		cancel()
		switch {
		case errors.Is(err, client.ErrNotFound), errors.Is(err, client.ErrPruned) && f.glance > 0:
			return true, nil
		case errors.Is(err, client.ErrDenied), errors.Is(err, client.ErrPruned):
			return false, nil
		case err != nil:
			return false, err
		}
		for _, m := range page.Movements {
			if m.Index < f.since || f.glance > 0 && (seen >= f.glance || m.Lined && page.Verified.LogTime.Sub(m.Time) > ledger.Remembered) {
				return true, nil
			}
			weight := 1 + len(m.Entry.Command)/movementBytes
			if seen += weight; !f.note(m) {
				others += weight
			}
		}
		if query.Start = page.Next; page.Next == nil || *page.Next < f.since {
			return true, nil
		}
	}
	return false, nil
}

// note lists the lines that a movement may have paid, unless it is one of the file's own.
func (f *search) note(m client.Movement) (own bool) {
	if m.Hidden || m.Entry.Submitter != f.Client.Name() {
		return false
	}
	command, err := ledger.ParseCommand(m.Entry.Command)
	fromFile, isLine := command.(ledger.FileLine)
	if own = isLine && slices.Contains(f.own, fromFile.File); own || err != nil {
		return own
	}
	plain, reference := ledger.Unwrap(command)
	payment, referenced := ledger.ContentsOf(plain), reference.Text != ""
	if referenced && f.since == 0 {
		return false // Before a file is begun, a reference on either side is taken to name another payment.
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.places[payment] = slices.DeleteFunc(f.places[payment], func(place int) bool {
		l := f.File.lines[place]
		// The ledger itself compares two references, and two lines without them unless a retry inherits a waiver.
		if l.referenced && referenced || !l.referenced && !referenced && isLine && len(f.earlier) == 0 {
			return false
		}
		f.overlaps = append(f.overlaps, Overlap{l.number, m.Index, ledger.Describe(l.parsed())})
		return true
	})
	for _, place := range f.extending(legsOf(plain), payment, referenced) {
		l := f.File.lines[place]
		f.overlaps = append(f.overlaps, Overlap{l.number, m.Index, "some of " + ledger.Describe(l.parsed())})
	}
	return false
}

// extending gives the lines that have all of these legs and more, as when rows were added to a file that had been paid.
func (f *search) extending(booked ledger.Legs, payment ledger.Digest, referenced bool) []int {
	if len(booked) == 0 {
		return nil
	}
	return slices.DeleteFunc(slices.Compact(slices.Clone(f.legs[booked[0]])), func(place int) bool {
		lacks := func(leg ledger.Transfer) bool {
			_, has := slices.BinarySearch(f.legs[leg], place)
			return !has
		}
		l := f.File.lines[place]
		return l.referenced && referenced || slices.ContainsFunc(booked, lacks) || l.payment() == payment
	})
}
