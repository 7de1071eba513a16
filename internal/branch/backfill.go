package branch

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"connectrpc.com/connect/v2"

	"tally/client"
	"tally/internal/base/pipeline"
	"tally/internal/base/wait"
	"tally/internal/branch/books"
)

const (
	backfillReads = 12
	backfillChunk = 256
	longestPage   = 128
	movementBytes = 3 << 10 // in memory, with its proofs
	unsyncedBytes = 2 << 20
	// gapWait is how long a read waits for missing movements, which a branch that is cut off will not get.
	gapWait = 2 * time.Second
	// longestRest is how seldom a branch asks again for entries that no node has.
	longestRest = time.Hour
)

// backfill fetches the movements that the books want, newest first, each with its own proof.
func (b *branch) backfill(ctx context.Context) error {
	for rest := retryAfter; ; rest = min(2*rest, longestRest) {
		failure, err := b.fillGaps(ctx)
		if err != nil {
			return fmt.Errorf("store a page of history: %w", err)
		}
		var again <-chan time.Time
		if failure != nil && ctx.Err() == nil {
			b.Logger.Warn("some histories still have gaps", "reason", failure, "next_try_in", rest)
			again = time.After(rest)
		}
		select {
		case <-ctx.Done():
			return nil
		case <-b.gaps:
			rest = retryAfter
		case <-again:
		}
	}
}

// fillGaps tries each gap once, so that one which no node can fill holds up no other. failure is the reason for one of those.
func (b *branch) fillGaps(ctx context.Context) (failure, _ error) {
	for start := (*books.Want)(nil); ctx.Err() == nil; {
		var wants []books.Want
		err := b.books.Read(func(v *books.View) error {
			wants = v.WantedBefore(start, backfillChunk)
			return nil
		})
		if err != nil || len(wants) == 0 {
			return failure, err
		}
		reason, err := b.fillChunk(ctx, wants)
		if err != nil {
			return failure, err
		}
		// What a page leaves of its gap is wanted in turn, so the list is begun again until something fails.
		if reason != nil {
			failure, start = reason, &wants[len(wants)-1]
			wait.Sleep(ctx, retryAfter)
		}
	}
	return failure, nil
}

type fetched struct {
	page books.Page
	err  error
}

// fillChunk fetches a page for each want, and syncs once for many. Only the disk's errors stop a branch.
func (b *branch) fillChunk(ctx context.Context, wants []books.Want) (failure, _ error) {
	jobs := func(yield func(pipeline.Job[fetched]) bool) {
		for _, w := range wants {
			if !yield(pipeline.Task(func() (fetched, error) { return b.fetch(ctx, w), nil })) {
				return
			}
		}
	}
	var pages []books.Page
	size := 0
	for f, err := range pipeline.InOrder(ctx, backfillReads, jobs) {
		if err != nil || f.err != nil {
			failure = cmp.Or(err, f.err)
			continue
		}
		pages = append(pages, f.page)
		for _, m := range f.page.Movements {
			size += movementBytes + len(m.Entry.Command) + len(m.Entry.Attachment)
		}
		if size >= unsyncedBytes {
			if err := b.books.Fill(pages...); err != nil {
				return failure, err
			}
			pages, size = nil, 0
		}
	}
	return failure, b.books.Fill(pages...)
}

func (b *branch) fetch(ctx context.Context, w books.Want) fetched {
	query := client.HistoryQuery{Account: w.Account, Start: &w.Index, Limit: min(2+w.Run, longestPage), Memos: !b.NoMemos, Patience: 2 * maxWait}
	page, err := b.reader.History(ctx, query, client.Freshness{})
	return fetched{books.Page{Want: w, Movements: page.Movements}, err}
}

// gapError is that of a read which needs a movement that the books lack.
type gapError struct{ books.Want }

func (e gapError) Error() string {
	return fmt.Sprintf("this branch has yet to fetch the history of account %d from entry %d back", e.Account, e.Index)
}

// fillingGaps lets a read jump the queue: it fetches each gap that the read meets, for a short while, and tries again.
func (b *branch) fillingGaps(ctx context.Context, read func() error) error {
	var deadline time.Time
	for {
		err := read()
		gap, met := errors.AsType[gapError](err)
		if !met {
			return err
		}
		deadline, gap.Run = cmp.Or(deadline, time.Now().Add(gapWait)), longestPage
		fetching, cancel := context.WithDeadline(ctx, deadline)
		f := b.fetch(fetching, gap.Want)
		cancel()
		if f.err != nil {
			return connect.Errorf(connect.CodeOutOfRange, "%v: %v", gap, f.err)
		}
		if err := b.books.Fill(f.page); err != nil {
			return err
		}
	}
}
