package bulk

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"tally/client"
	"tally/ledger"
	"tally/verify"
)

// The ledger has no note of payments from before its version 4, nor of those that it has forgotten at a bound. They show only
// in histories, so the sender reads those, within a limit. What it finds can only stop a line.
const (
	maxMovements  = 100_000 // of the debited accounts, and as many of the credited ones
	fewMovements  = 100     // the least that is read of an account, since each costs a request
	movementBytes = 512     // A longer command counts as several movements.
)

// unnoted is the owner's payments that were found in a stretch of the log.
type unnoted struct {
	*Job
	since, until uint64

	mu           sync.Mutex
	any, plain   map[ledger.Transfer]uint64 // the newest entry of each payment, and the newest without a reference
	referenced   map[numberedPayment]referencedEntry
	readToItsEnd map[uint64]bool
	pruned       []client.HistoryQuery // where histories go on in the archive
}

type numberedPayment struct {
	ledger.Transfer
	unpadded string
}

type referencedEntry struct {
	ledger.Reference
	entry uint64
}

// findUnnoted raises each line's entry to that of an equal payment from since up to, and without, until.
// It says whether every line was compared with all of those.
func (j *Job) findUnnoted(ctx context.Context, places []uint32, entries []uint64, since, until uint64) (whole bool, err error) {
	if since >= until {
		return true, nil
	}
	whole, err = j.searchHistories(ctx, places, entries, since, until, maxMovements)
	// The user will take out the listed lines and send the others. If this file was paid before, it has itself made the histories long.
	if err == nil && !whole && slices.Max(entries) >= max(since, 1) {
		return j.searchHistories(ctx, places, entries, since, until, maxMovements+2*len(places))
	}
	return whole, err
}

func (j *Job) searchHistories(ctx context.Context, places []uint32, entries []uint64, since, until uint64, movements int) (whole bool, _ error) {
	u := &unnoted{
		Job: j, since: since, until: until, any: map[ledger.Transfer]uint64{}, plain: map[ledger.Transfer]uint64{},
		referenced: map[numberedPayment]referencedEntry{}, readToItsEnd: map[uint64]bool{},
	}
	// A debited account may be too busy, or closed to a sender that has only a mandate. The credited one shows the same payment.
	for _, side := range []func(ledger.Transfer) uint64{func(t ledger.Transfer) uint64 { return t.From }, func(t ledger.Transfer) uint64 { return t.To }} {
		accounts := u.choose(places, side)
		queries := make([]client.HistoryQuery, len(accounts))
		for i, account := range accounts {
			queries[i] = client.HistoryQuery{Account: account, Limit: movements / len(accounts), SkipArchive: true, Patience: j.Patience}
		}
		if err := u.readAll(ctx, queries); err != nil {
			return false, err
		}
	}
	// Each movement in the archive may take a request of its own, and an archive that is away must not hold up every file.
	briefly, cancel := context.WithTimeout(ctx, j.Patience/2)
	defer cancel()
	if _ = u.readAll(briefly, u.pruned); ctx.Err() != nil {
		return false, ctx.Err()
	}
	whole = true
	for i, place := range places {
		plain, reference := ledger.Unwrap(j.File.Line(int(place)).Command())
		for _, payment := range ledger.PaymentsOf(plain) {
			entries[i] = max(entries[i], u.equal(payment, reference))
			whole = whole && (u.readToItsEnd[payment.From] || u.readToItsEnd[payment.To])
		}
	}
	return whole, nil
}

// choose gives one side's accounts of the first payments that no history has settled yet.
func (u *unnoted) choose(places []uint32, side func(ledger.Transfer) uint64) (accounts []uint64) {
	chosen := map[uint64]bool{}
	for _, place := range places {
		plain, _ := ledger.Unwrap(u.File.Line(int(place)).Command())
		for _, payment := range ledger.PaymentsOf(plain) {
			if account := side(payment); !chosen[account] && !u.readToItsEnd[payment.From] {
				if chosen[account], accounts = true, append(accounts, account); len(accounts) == maxMovements/fewMovements {
					return accounts
				}
			}
		}
	}
	return accounts
}

func (u *unnoted) readAll(ctx context.Context, queries []client.HistoryQuery) error {
	reading, ctx := errgroup.WithContext(ctx)
	reading.SetLimit(overlapQueries)
	for _, query := range queries {
		reading.Go(func() error { return u.read(ctx, query) })
	}
	return reading.Wait()
}

// read takes the query's Limit for that of all its pages.
func (u *unnoted) read(ctx context.Context, query client.HistoryQuery) error {
	for size, ended := fewMovements, false; !ended && query.Limit > 0; {
		next, asked := query, time.Now()
		next.Limit = min(size, query.Limit)
		page, err := u.Cluster.History(ctx, next, u.fresh)
		// Pages grow only while they are quick. A slow one is also asked of other voters, and their copies hold up the run's own questions.
		if time.Since(asked) < u.Patience/50 {
			size = min(4*size, maxMovements)
		}
		switch {
		case errors.Is(err, client.ErrPruned) && query.SkipArchive:
			u.mu.Lock()
			defer u.mu.Unlock()
			query.SkipArchive = false
			u.pruned = append(u.pruned, query)
			return nil
		case errors.Is(err, client.ErrPruned), errors.Is(err, client.ErrDenied):
			return nil
		case err != nil && !errors.Is(err, client.ErrNotFound):
			return err
		}
		query.Start, ended = page.Next, page.Next == nil || *page.Next < u.since
		u.mu.Lock()
		for _, m := range page.Movements {
			query.Limit -= 1 + len(m.Entry.Command)/movementBytes
			u.note(query.Account, m)
		}
		u.readToItsEnd[query.Account] = u.readToItsEnd[query.Account] || ended
		u.mu.Unlock()
	}
	return nil
}

func (u *unnoted) note(account uint64, m client.Movement) {
	if m.Index < u.since || m.Index >= u.until || m.Step.Command == nil || verify.Owner(m.Entry.Submitter) != verify.Owner(u.Cluster.Name()) {
		return
	}
	plain, reference := ledger.Unwrap(m.Step.Command)
	for _, payment := range slices.DeleteFunc(ledger.PaymentsOf(plain), func(t ledger.Transfer) bool { return t.From != account && t.To != account }) {
		u.any[payment] = max(u.any[payment], m.Index)
		if key := (numberedPayment{payment, ledger.Unpadded(reference.Text)}); reference.Text == "" {
			u.plain[payment] = max(u.plain[payment], m.Index)
		} else if m.Index > u.referenced[key].entry {
			u.referenced[key] = referencedEntry{reference, m.Index}
		}
	}
}

// equal compares as the ledger does with what it has noted.
func (u *unnoted) equal(payment ledger.Transfer, reference ledger.Reference) uint64 {
	if reference.Text == "" {
		return u.any[payment]
	}
	booked := u.referenced[numberedPayment{payment, ledger.Unpadded(reference.Text)}]
	if booked.Text == reference.Text && booked.Date.Equal(reference.Date) {
		return 0 // The ledger will not book that reference again.
	}
	return max(booked.entry, u.plain[payment])
}
