package bulk

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"tally/client"
	"tally/ledger"
)

// The ledger remembers only the contents of files' lines. A payment that was made in another way shows in its accounts' histories.
// A first attempt has no entry to search back to, so it starts with a glance at this much, and at nothing in the archive.
const (
	glanceAccounts  = 256
	glanceMovements = 1000   // of each account, since the last that matched
	glanceTotal     = 16_000 // of all
	movementBytes   = 512    // A longer command counts as several movements.

	// maxSearch is how many of an account's movements are read, besides the file's own. The run then asks the user.
	maxSearch = 100_000

	// farFewer is how many debited accounts for each credited one make a retry start with the credited.
	farFewer = 16

	// The most movements in a page. A glance reads many accounts at once, and a slow line must carry a page of each.
	glancePage, retryPage = 256, 1000
	firstPage             = 16
)

// findings are the lines that may have been paid.
type findings struct {
	overlaps []Overlap
	partial  bool     // Other lines may have been, where nobody has looked.
	skipped  bool     // Lines with references were not looked for.
	resumed  bool     // A run has begun the file before, so payments since then count against lines with references too.
	unread   []uint64 // the accounts that the attempt needs, and could not read
}

// search looks in histories for payments that equal the lines which an attempt has left.
type search struct {
	*round
	floor  uint64          // Earlier entries were looked at by an earlier run.
	begun  uint64          // From this entry on, a reference on one side does not make a payment another. Zero for a new file.
	glance int             // how many movements of an account to read; zero for all
	waived bool            // The ledger may not be comparing the attempt's lines with those of other files.
	own    []ledger.Digest // the rows of the file's attempts

	debited []uint64            // in the file's order
	payees  map[uint64][]uint64 // of each of those

	doubtful  []ledger.Transfer // what the lines move for which a glance is too little
	allowance *atomic.Int64     // how many more movements a first attempt may ask for; nil until it goes beyond a glance

	pagesAsked, pagesEnded atomic.Int64

	mu      sync.Mutex
	sought  sought
	busy    []uint64 // the accounts whose histories go on beyond a glance
	reached map[uint64]reach
	taken   map[uint64]bool       // the entries that were taken for lines which ids have saved
	takenOf map[ledger.Digest]int // and how many of each contents
	findings
}

// searchHistories finds the submitter's equal payments that the ledger would not hold against an attempt.
func (r *round) searchHistories(ctx context.Context) (findings, error) {
	p, err := r.askProgress(ctx, r.key)
	retries := len(r.earlier) > 0
	if err != nil || r.Again || !retries && r.Batch != "" && p.Round == 0 {
		return findings{}, err
	}
	f := &search{round: r, begun: p.Began, waived: retries || p.Overlap == ledger.PayAgain, payees: map[uint64][]uint64{}, sought: newSought(), reached: map[uint64]reach{}}
	f.taken, f.takenOf = map[uint64]bool{}, map[ledger.Digest]int{}
	for attempt := range len(r.earlier) + 1 {
		f.own = append(f.own, r.Job.key(attempt))
	}
	// A waiver says nothing of the payments that came after it, and only those can count against a line with a reference.
	goesOn := p.Done > 0 || f.waived || p.Round > 0 && r.rest == nil && !r.anyAnonymous(0)
	switch {
	case retries:
		f.floor = r.earlier[len(r.earlier)-1].Began
		f.begun = f.floor
	case goesOn:
		f.floor = p.Began
	case r.rest != nil:
		f.begun = 1 // The file is older than its row.
	}
	f.resumed = f.begun > 0
	f.choose(int(p.Done))
	if err := f.run(ctx); err != nil {
		return findings{}, fmt.Errorf("look in the accounts' histories for payments that equal lines of %s, which --again waives: %w", r.File.path, err)
	}
	f.partial = slices.ContainsFunc(f.debited, func(from uint64) bool { return !f.comparedAll(from) })
	switch {
	case retries:
	case goesOn: // Its own lines may have made the histories long, and the same command must finish it.
		f.unread = nil
	default:
		f.unread, _ = f.uncompared()
	}
	return f.findings, nil
}

// choose notes the lines from start on that are to be looked for, and their accounts.
func (f *search) choose(start int) {
	for place := start; place < len(f.wanted); place++ {
		if !f.wanted[place] {
			continue
		}
		l := f.File.lines[place]
		plain, _ := ledger.Unwrap(l.parsed())
		transfers := transfersOf(plain)
		if len(transfers) == 0 {
			continue
		} else if l.referenced && f.begun == 0 {
			f.skipped = true
			continue
		}
		f.sought.add(place, plain, l.referenced)
		if !l.referenced || f.rest == nil || f.floor > 0 { // The rest of a file from before the switch has no entry to search back to.
			f.doubtful = append(f.doubtful, transfers...)
		}
		for _, t := range transfers {
			if f.payees[t.From] == nil {
				f.debited = append(f.debited, t.From)
			}
			f.payees[t.From] = append(f.payees[t.From], t.To)
		}
	}
}

// run reads the debited accounts, and the credited ones in place of those that it could not read to the end.
func (f *search) run(ctx context.Context) error {
	if len(f.debited) == 0 {
		return nil
	}
	barrier, cancel := context.WithTimeout(ctx, f.Patience)
	defer cancel()
	fresh, err := f.Client.Barrier(barrier)
	if err == nil && len(f.earlier) > 0 {
		err = f.tryPayees(ctx, fresh)
	}
	if err == nil {
		err = f.readAll(ctx, f.debited, fresh)
	}
	unread, busy := f.payeesOf(f.unread), f.payeesOf(f.busy)
	f.unread, f.busy = nil, nil
	for _, credited := range [][]uint64{unread, busy} { // Each has a glance of its own, or the second could crowd out the first.
		if err == nil && len(credited) > 0 {
			err = f.readAll(ctx, credited, fresh)
		}
	}
	if err != nil || len(f.earlier) > 0 {
		return err
	}
	return f.readOn(ctx, fresh)
}

// tryPayees spares a retry the debited accounts whose payees are far fewer, since each history has the whole of every legs command.
// It leaves the archive alone. An account stays unless all its payees were read to the end.
func (f *search) tryPayees(ctx context.Context, fresh client.Freshness) error {
	credited := f.payeesOf(f.debited)
	if len(credited)*farFewer > len(f.debited) {
		return nil
	}
	f.glance = maxSearch
	err := f.readAll(ctx, credited, fresh)
	f.glance, f.unread, f.busy = 0, nil, nil
	f.debited = slices.DeleteFunc(f.debited, f.comparedAll)
	return err
}

// comparedAll says that every payment from an account to its payees has been seen.
func (f *search) comparedAll(from uint64) bool {
	return !slices.ContainsFunc(f.payees[from], func(to uint64) bool { return !f.compared(from, to) })
}

func (f *search) payeesOf(debited []uint64) (credited []uint64) {
	for _, from := range debited {
		credited = append(credited, f.payees[from]...)
	}
	slices.Sort(credited)
	return slices.Compact(credited)
}

// readAll adds to unread and busy those of the accounts that it has not read to the end.
func (f *search) readAll(ctx context.Context, accounts []uint64, fresh client.Freshness) error {
	if len(f.earlier) == 0 && f.allowance == nil {
		count := min(len(accounts), glanceAccounts)
		accounts, f.unread, f.glance = accounts[:count], append(f.unread, accounts[count:]...), min(glanceMovements, glanceTotal/count)
	}
	reading, ctx := errgroup.WithContext(ctx)
	reading.SetLimit(8)
	for _, account := range accounts {
		reading.Go(func() error {
			f.spend(firstPage)
			got, err := f.read(ctx, account, fresh)
			f.mu.Lock()
			defer f.mu.Unlock()
			if f.reached[account] != readWhole {
				f.reached[account] = got
			}
			if got == readNone || got == readSome && f.glance == 0 {
				f.unread = append(f.unread, account)
			} else if got == readSome {
				f.busy = append(f.busy, account)
			}
			return err
		})
	}
	return reading.Wait()
}

// reach is how much of an account's history, back to the floor, was read.
type reach int

const (
	readNone reach = iota
	readSome
	readWhole
)

func (f *search) read(ctx context.Context, account uint64, fresh client.Freshness) (reach, error) {
	query := client.HistoryQuery{Account: account, Limit: firstPage, SkipArchive: true, Patience: f.Patience}
	longest := retryPage
	if f.glance > 0 {
		longest = glancePage
	}
	for seen, others := 0, 0; others < maxSearch; query.Limit = min(4*query.Limit, longest) {
		if f.allowance != nil && f.allowance.Load() <= 0 {
			return readSome, nil
		}
		page, err := f.page(ctx, &query, fresh)
		switch {
		case errors.Is(err, client.ErrNotFound):
			return readWhole, nil
		case errors.Is(err, client.ErrPruned):
			return readSome, nil
		case errors.Is(err, client.ErrDenied):
			return readNone, nil
		case err != nil:
			return readNone, err
		}
		for _, m := range page.Movements {
			if m.Index < f.floor {
				return readWhole, nil
			} else if f.glance > 0 && (seen >= f.glance || m.Lined && page.Verified.LogTime.Sub(m.Time) > ledger.Remembered) {
				return readSome, nil
			}
			weight := 1 + len(m.Entry.Command)/movementBytes
			own, matches := f.note(m)
			f.spend(weight)
			if seen += weight; matches {
				seen = 0 // Payments of one file lie together.
			} else if !own {
				others += weight
			}
		}
		if query.Start = page.Next; page.Next == nil || *page.Next < f.floor {
			return readWhole, nil
		}
		f.spend(query.Limit - len(page.Movements)) // A page that a slow archive cuts short counts in full.
	}
	return readSome, nil
}

// page turns to the archive only if all is to be read, and only once an entry that it needs is there.
func (f *search) page(ctx context.Context, query *client.HistoryQuery, fresh client.Freshness) (client.History, error) {
	page, err := f.history(ctx, *query, fresh)
	if !errors.Is(err, client.ErrPruned) || !query.SkipArchive {
		return page, err
	}
	if query.Start == nil && f.floor > 0 {
		if now, err := f.balance(ctx, query.Account, fresh); err != nil || now.Last < f.floor {
			return client.History{}, err
		}
	}
	if f.glance > 0 {
		return page, err
	}
	query.SkipArchive = false
	return f.history(ctx, *query, fresh)
}

func (f *search) history(ctx context.Context, query client.HistoryQuery, fresh client.Freshness) (client.History, error) {
	f.pagesAsked.Add(1)
	defer f.pagesEnded.Add(1)
	return f.Client.History(ctx, query, fresh)
}

// balance asks again if it may have waited behind other accounts' pages. Those end the search if the nodes are silent.
func (f *search) balance(ctx context.Context, account uint64, fresh client.Freshness) (client.Balance, error) {
	for {
		ended := f.pagesEnded.Load()
		asking, cancel := context.WithTimeout(ctx, f.Patience)
		now, err := f.Client.Balance(asking, account, fresh)
		late := errors.Is(asking.Err(), context.DeadlineExceeded)
		cancel()
		if err == nil || !late || ctx.Err() != nil || f.pagesAsked.Load() == ended {
			return now, err
		}
	}
}

// note lists the lines that a movement may have paid, unless it is one of the file's own.
func (f *search) note(m client.Movement) (own, matches bool) {
	if m.Hidden || m.Entry.Submitter != f.Client.Name() {
		return false, false
	}
	command, err := ledger.ParseCommand(m.Entry.Command)
	if err != nil {
		return false, false
	}
	fromFile, isLine := command.(ledger.FileLine)
	if isLine && slices.Contains(f.own, fromFile.File) || f.floor == 0 && f.rest != nil && f.mayBeSavedLine(command, m.Index) {
		return true, false
	}
	plain, reference := ledger.Unwrap(command)
	paid := kind{ledger.ContentsOf(plain), reference.Text != ""}
	since := f.begun > 0 && m.Index >= f.begun
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, match := range f.sought.matching(plain, paid.referenced, since) {
		if match.kind == paid && isLine && !f.waived { // The ledger compares two such lines.
			matches = matches || since // The rest of the file may have gone in another, behind a payment by hand.
			continue
		}
		for _, place := range match.places {
			l := f.File.lines[place]
			f.overlaps = append(f.overlaps, Overlap{l.number, m.Index, match.describe(l)})
		}
		match.places, matches = nil, true
	}
	return false, matches
}

// mayBeSavedLine takes no more entries for the file's saved lines than it has such lines. One more was paid in another way.
func (f *search) mayBeSavedLine(command ledger.Command, index uint64) bool {
	contents := ledger.ContentsOf(command)
	f.mu.Lock()
	defer f.mu.Unlock()
	if !f.taken[index] && f.takenOf[contents] < f.rest.saved[contents] {
		f.taken[index] = true
		f.takenOf[contents]++
	}
	return f.taken[index]
}
