package client

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"math"
	"slices"
	"time"

	"tally/internal/base/wait"
	"tally/verify"
)

// movementsPoll is how often a stream asks for a newer state hash. One comes about every second.
const movementsPoll = 250 * time.Millisecond

// Posting is what one entry did to the accounts that a stream follows.
type Posting struct {
	Index     uint64
	Movements map[uint64]Movement // by account
}

// Movements follows accounts from an index on, and yields each entry that touched any of them once a state hash proves it:
// in order, with no gap and no repeat. To resume, pass the last Index plus one. An account need not be open yet.
// In a successor, an index past the inherited entries is [ErrInvalid]: use [Reader.ResumeMovements].
// A client may follow only its own. It leaves a node that is cut off from the voters, as [Reader.Tail] does.
// It ends with an error if no node has answered for ten seconds, if none has moved on for a minute, or if ctx ends.
// [Config].Patience changes those times.
func (r *Reader) Movements(ctx context.Context, accounts []uint64, from uint64) iter.Seq2[Posting, error] {
	return r.ResumeMovements(ctx, accounts, from, verify.ClusterID{})
}

// ResumeMovements is [Reader.Movements] from an index that was read in the given cluster, as with [TailQuery].ReadIn.
func (r *Reader) ResumeMovements(ctx context.Context, accounts []uint64, from uint64, readIn verify.ClusterID) iter.Seq2[Posting, error] {
	accounts = slices.Compact(slices.Sorted(slices.Values(accounts)))
	return func(yield func(Posting, error) bool) {
		ctx := r.keepingProofs(ctx)
		err := r.checkCursor(from, readIn)
		if err == nil {
			err = r.checkReached(ctx, from)
		}
		if err != nil {
			yield(Posting{}, err)
			return
		}
		progress, given := newHeadway(), links{}
		for next := from; ; {
			moved, until, err := r.movedSince(ctx, accounts, next, progress)
			here, arrived := r.arrive(), progress.arrived
			if err == nil {
				err = progress.judge(r)
			}
			if own := r.candidates(); progress.arrived.After(arrived) { // Its node stands still.
				r.seekVoters(ctx)
				r.triesAnother(ctx, r.node(own[int(here.place)%len(own)]), here.began, errStandstill)
			}
			if err != nil {
				yield(Posting{}, err)
				return
			}
			for posting, err := range r.postings(ctx, moved, next, until) {
				if err == nil {
					posting, err = given.extend(posting)
				}
				if !yield(posting, err) || err != nil {
					return
				}
			}
			next = max(next, until)
			if !wait.Sleep(ctx, movementsPoll) {
				yield(Posting{}, ended(ctx))
				return
			}
		}
	}
}

// links holds the last movement that a stream has given of each account.
type links map[uint64]link

type link struct {
	index   uint64
	balance int64
}

// extend refuses a posting that does not follow those. Each is proved, so it is then of another history.
func (l links) extend(p Posting) (Posting, error) {
	for account, m := range p.Movements {
		if last, known := l[account]; known && (m.Step.Opened || m.Step.Previous != last.index || m.Balance-m.Step.Change != last.balance) {
			return Posting{}, fmt.Errorf("%w: entry %d of account %d does not follow entry %d, which this stream has given", ErrConflict, m.Index, account, last.index)
		}
		l[account] = link{m.Index, m.Balance}
	}
	return p, nil
}

// movedSince lists the accounts that have proved movements at or after from. All the accounts are proved up to until.
func (r *Reader) movedSince(ctx context.Context, accounts []uint64, from uint64, progress *headway) (moved []uint64, until uint64, _ error) {
	if len(accounts) == 0 {
		return nil, 0, fmt.Errorf("%w: there is no account to follow", ErrInvalid)
	}
	until = math.MaxUint64
	seen := progress.proved
	for _, account := range accounts {
		b, err := patiently(ctx, r, r.patience, func(ctx context.Context) (balanceAnswer, error) {
			return r.hashedBalance(ctx, account, 1, Freshness{})
		})
		switch {
		case err != nil && !errors.Is(err, ErrNotFound):
			return nil, 0, err
		case b.Proved.Open && b.Proved.Last >= from:
			moved = append(moved, account)
		}
		until = min(until, b.Proved.Index)
		progress.note(b)
	}
	if until < seen { // An old answer for one account holds back all.
		r.moveOn(r.arrive())
	}
	if until <= from {
		return nil, from, nil
	}
	return moved, until, nil
}

var errStopped = errors.New("the reader has stopped")

// postings merges the accounts' statements.
func (r *Reader) postings(ctx context.Context, accounts []uint64, from, until uint64) iter.Seq2[Posting, error] {
	return func(yield func(Posting, error) bool) {
		sources := make([]*source, len(accounts))
		for i, account := range accounts {
			pull, stop := iter.Pull2(r.statementOf(ctx, account, from, until))
			defer stop()
			sources[i] = &source{account: account, pull: pull}
			sources[i].advance()
		}
		for {
			posting := Posting{Index: until, Movements: map[uint64]Movement{}}
			for _, s := range sources {
				if s.err != nil {
					yield(Posting{}, s.err)
					return
				}
				if s.more {
					posting.Index = min(posting.Index, s.head.Index)
				}
			}
			for _, s := range sources {
				if s.more && s.head.Index == posting.Index {
					posting.Movements[s.account] = s.head
					s.advance()
				}
			}
			if posting.Index == until || !yield(posting, nil) {
				return
			}
		}
	}
}

// source is one account's statement, read one movement ahead.
type source struct {
	account uint64
	pull    func() (Movement, error, bool)
	head    Movement
	err     error
	more    bool
}

func (s *source) advance() { s.head, s.err, s.more = s.pull() }

func (r *Reader) statementOf(ctx context.Context, account, from, until uint64) iter.Seq2[Movement, error] {
	return func(yield func(Movement, error) bool) {
		query := StatementQuery{Account: account, Since: Point{Index: from}, Until: &Point{Index: until}, ReadIn: r.trust.History().Cluster(), Patience: r.patience}
		_, err := r.statement(ctx, query, Freshness{}, func(m Movement) error {
			if !yield(m, nil) {
				return errStopped
			}
			return nil
		}, false)
		// An account that is proved not to be open at until has no movements before it.
		if err != nil && !errors.Is(err, errStopped) && !errors.Is(err, ErrNotFound) {
			yield(Movement{}, err)
		}
	}
}
