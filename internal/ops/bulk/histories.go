package bulk

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"tally/client"
	"tally/ledger"
)

// A payment is in the histories of both its accounts, so either will do. One may be very long, or closed to the sender.
// So the debited and the credited accounts take turns, which grow until one side has reached the start of the stretch.
const (
	// searchTime is how many times its patience a job spends on histories.
	searchTime = 30

	firstTurn     = 20_000 // movements
	longestTurn   = 1 << 20
	fewMovements  = 100 // the least that is read of an account, since each costs a request
	movementBytes = 512 // A longer command counts as several movements.
	archiveCost   = 20  // So does one in the archive, which may take a request of its own.

	// maxArchiveFailures keeps an archive that is away from taking the patience once for each account.
	maxArchiveFailures = overlapQueries
)

// Why a history was not read to its end, as [Uncompared] gives it.
const (
	denied      = "denied"
	pruned      = "pruned"
	archiveAway = "archive_unavailable"
	outOfTime   = "out_of_time"
)

// history is how far one account has been read.
type history struct {
	query   client.HistoryQuery // for the next page
	posts   map[ledger.HoldID]post
	whole   bool
	plods   bool // a seek has failed
	failure string
}

type histories struct {
	of              map[uint64]*history
	archiveFailures atomic.Int32
}

var unread history

func (s *histories) get(account uint64) *history { return cmp.Or(s.of[account], &unread) }

// lack says why neither history of a route is whole, or nothing. Of two reasons it gives the one that the user can more easily mend.
func (s *histories) lack(r route) string {
	from, to := s.get(r.from), s.get(r.to)
	switch {
	case from.whole || to.whole:
		return ""
	case from.failure == "" || to.failure == "":
		return outOfTime
	case from.failure == denied || to.failure == archiveAway:
		return to.failure
	}
	return from.failure
}

// readHistories goes on until each route has a whole history or can get none, or the time is up.
func (u *unnoted) readHistories(ctx context.Context, routes []route) (*histories, error) {
	s := &histories{of: map[uint64]*history{}}
	search, cancel := context.WithTimeout(ctx, searchTime*u.Patience)
	defer cancel()
	for turn := firstTurn; len(routes) > 0; turn = min(2*turn, longestTurn) {
		for _, side := range []func(route) uint64{func(r route) uint64 { return r.from }, func(r route) uint64 { return r.to }} {
			chosen := u.choose(s, routes, side, turn/fewMovements)
			reading, during := errgroup.WithContext(search)
			reading.SetLimit(overlapQueries)
			for _, h := range chosen {
				reading.Go(func() error { return u.read(during, s, h, turn/len(chosen)) })
			}
			if err := reading.Wait(); search.Err() != nil {
				return s, ctx.Err()
			} else if err != nil {
				return s, err
			}
			routes = slices.DeleteFunc(routes, func(r route) bool { return s.lack(r) != outOfTime })
		}
	}
	return s, nil
}

// choose gives the first histories on one side of some routes that can be read further.
func (u *unnoted) choose(s *histories, routes []route, side func(route) uint64, most int) (chosen []*history) {
	taken := map[uint64]bool{}
	for _, r := range routes {
		account := side(r)
		if taken[account] || s.get(account).failure != "" {
			continue
		}
		if s.of[account] == nil {
			query := client.HistoryQuery{Account: account, Limit: fewMovements, SkipArchive: true, Patience: u.Patience}
			s.of[account] = &history{query: query, posts: map[ledger.HoldID]post{}}
		}
		if taken[account], chosen = true, append(chosen, s.of[account]); len(chosen) == most {
			break
		}
	}
	return chosen
}

// read gives a history a turn of some movements.
func (u *unnoted) read(ctx context.Context, s *histories, h *history, movements int) error {
	for !h.whole && h.failure == "" && movements > 0 {
		archived, asked := !h.query.SkipArchive, time.Now()
		if archived && s.archiveFailures.Load() >= maxArchiveFailures {
			h.failure = archiveAway
			break
		}
		switch page, err := u.Cluster.History(ctx, h.query, u.fresh); {
		case ctx.Err() != nil:
			return ctx.Err()
		case errors.Is(err, client.ErrPruned) && !archived:
			h.query.SkipArchive, h.query.Limit, movements = false, fewMovements, 0 // The other side may need no archive.
		case errors.Is(err, client.ErrPruned):
			h.failure = pruned
		case errors.Is(err, client.ErrDenied):
			h.failure = denied
		case errors.Is(err, client.ErrNotFound) && h.query.Start == nil && !archived: // The account is not open.
			h.whole = true
		case errors.Is(err, client.ErrUnavailable) && archived, errors.Is(err, context.DeadlineExceeded) && archived:
			h.failure = archiveAway
			s.archiveFailures.Add(1)
		case err != nil:
			return err
		default:
			movements -= u.take(h, page)
			// Pages grow only while they are quick. A slow one is also asked of other voters, and their copies hold up the run's own questions.
			if time.Since(asked) < u.Patience/50 {
				h.query.Limit = min(4*h.query.Limit, firstTurn)
			}
			u.skipNoted(ctx, h)
		}
	}
	return nil
}

// skipNoted spares a history the pages after the stretch, which never stop growing.
func (u *unnoted) skipNoted(ctx context.Context, h *history) {
	if h.whole || h.plods || *h.query.Start <= u.until {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, u.Patience)
	defer cancel()
	start, err := u.Cluster.SeekHistory(ctx, h.query.Account, *h.query.Start, u.until)
	if h.plods = err != nil; !h.plods {
		h.query.Start = &start
	}
}

// take notes a page, and says for how many movements it counts.
func (u *unnoted) take(h *history, page client.History) (cost int) {
	for _, m := range page.Movements {
		u.note(h, m)
		cost += 1 + len(m.Entry.Command)/movementBytes
	}
	h.query.Start, h.whole = page.Next, page.Next == nil || *page.Next < u.since && len(h.posts) == 0
	if !h.query.SkipArchive {
		cost *= archiveCost
	}
	return cost
}
