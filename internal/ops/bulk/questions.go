package bulk

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"tally/client"
	"tally/internal/ops/standing"
	"tally/ledger"
)

// This file asks the ledger about many lines at once. Version 6 knows fewer queries, and is asked line by line.

// linesAtOnce is the share of a file that one goroutine asks about.
const linesAtOnce = 1024

// askInParts gives an answer for each of some things. ask takes as many of them as it can, from a place on.
func askInParts[A any](ctx context.Context, j *Job, count, part int, ask func(ctx context.Context, from, end int) ([]A, error)) ([]A, error) {
	answers := make([]A, count)
	return answers, readEach(ctx, j.Cluster, j.Patience, (count+part-1)/part, func(ctx context.Context, i int) error {
		for from, end := i*part, min(count, (i+1)*part); from < end; {
			some, err := ask(ctx, from, end)
			if err != nil {
				return fmt.Errorf("compare %s with what is paid: %w", j.File.Name, err)
			}
			from += copy(answers[from:], some)
		}
		return nil
	})
}

// tries says what has become of some references. Version 6 does not tell the refused ones from the untried.
func (j *Job) tries(ctx context.Context, count int, text func(int) string) ([]ledger.Try, error) {
	tries, err := askInParts(ctx, j, count, linesAtOnce, func(ctx context.Context, from, end int) ([]ledger.Try, error) {
		texts := make([]string, end-from)
		for i := range texts {
			texts[i] = text(from + i)
		}
		query, taken := ledger.TriesQuery(texts)
		answer, err := j.Cluster.Query(ctx, query, j.fresh)
		if err != nil {
			return nil, err
		}
		return ledger.ParseTries(answer.Data, taken)
	})
	if !errors.Is(err, client.ErrInvalid) {
		return tries, err
	}
	return askInParts(ctx, j, count, 1, func(ctx context.Context, i, _ int) ([]ledger.Try, error) {
		try, err := j.tryUnderVersion6(ctx, text(i))
		return []ledger.Try{try}, err
	})
}

func (j *Job) tryUnderVersion6(ctx context.Context, text string) (none ledger.Try, _ error) {
	if (ledger.Reference{Text: text}).Check() != nil {
		return none, nil //nolint:nilerr // Nothing can be booked under it.
	}
	now, err := standing.Of(ctx, j.Cluster, "", ledger.Reference{Text: text}, j.fresh)
	if errors.Is(err, client.ErrForgotten) {
		return ledger.Try{Fate: ledger.FateUnknown}, nil
	}
	fates := [...]ledger.Fate{standing.Unbooked: ledger.FateUntried, standing.Booked: ledger.FateBooked, standing.Waiting: ledger.FateWaiting}
	return ledger.Try{Fate: fates[now.State], Entry: now.Entry}, err
}

func (j *Job) triesOfLines(ctx context.Context, places []uint32) ([]ledger.Try, error) {
	return j.tries(ctx, len(places), func(i int) string { return j.referenceAt(places[i]) })
}

func (j *Job) referenceAt(place uint32) string {
	_, reference := ledger.Unwrap(j.line(place).Command())
	return reference.Text
}

// isTaken says that a reference is booked, or will be if its approver agrees.
func isTaken(try ledger.Try) bool {
	return try.Fate == ledger.FateBooked || try.Fate == ledger.FateWaiting
}

// commandAt reads one of the owner's entries.
func (j *Job) commandAt(ctx context.Context, entry uint64) (ledger.Command, error) {
	found, err := j.Cluster.Entry(ctx, entry, j.fresh)
	if err != nil {
		return nil, fmt.Errorf("read entry %d: %w", entry, err)
	}
	return ledger.ParseCommand(found.Entry.Command)
}

// newestEquals gives, for each of some commands, the newest payment outside the batch that would stop it as a line, or zero.
func (j *Job) newestEquals(ctx context.Context, count int, command func(int) ledger.Command) ([]uint64, error) {
	return askInParts(ctx, j, count, linesAtOnce, func(ctx context.Context, from, end int) ([]uint64, error) {
		lines := make([]ledger.Command, end-from)
		for i := range lines {
			lines[i] = command(from + i)
		}
		query, taken := ledger.OverlapQuery(j.Batch, lines)
		answer, err := j.Cluster.Query(ctx, query, j.fresh)
		if err != nil {
			return nil, err
		}
		return ledger.ParseLines(answer.Data, taken)
	})
}

// pastBatches lists the owner's batches that have booked a line or left one unpaid, newest first.
func (j *Job) pastBatches(ctx context.Context) (batches []ledger.PastBatch, _ error) {
	for before, more := uint64(math.MaxUint64), true; more; {
		answer, err := j.query(ctx, ledger.PastBatchesQuery(before), j.fresh)
		var page []ledger.PastBatch
		if errors.Is(err, client.ErrInvalid) {
			page, err = j.batchesUnderVersion6(ctx)
			more = false
		} else if err == nil {
			page, err = ledger.ParsePastBatches(answer.Data)
			more = len(page) == ledger.MaxOpenBatches && page[len(page)-1].Began < before
		}
		if err != nil {
			return nil, fmt.Errorf("list your batches: %w", err)
		} else if batches = append(batches, page...); more {
			before = page[len(page)-1].Began
		}
	}
	return slices.DeleteFunc(batches, func(b ledger.PastBatch) bool { return b.Booked == 0 && !isUnfinished(b) }), nil
}

// stateOf reads the state of another batch.
func (j *Job) stateOf(ctx context.Context, batch string) (none ledger.BatchState, _ error) {
	answer, err := j.query(ctx, ledger.BatchQuery(batch, j.digest), j.fresh)
	if err != nil {
		return none, err
	}
	return ledger.ParseAnswer[ledger.BatchState](answer.Data)
}

// hasWaited says that a line of a batch has waited for an approver.
func (j *Job) hasWaited(ctx context.Context, batch string) (bool, error) {
	answer, err := j.query(ctx, ledger.WaitedQuery(batch), j.fresh)
	if err != nil {
		return false, fmt.Errorf("ask whether a line of the batch %s has waited: %w", batch, err)
	}
	return ledger.ParseAnswer[bool](answer.Data)
}

// batchesUnderVersion6 gives the newest batches, which are all that it lists.
func (j *Job) batchesUnderVersion6(ctx context.Context) ([]ledger.PastBatch, error) {
	answer, err := j.query(ctx, ledger.NewestBatchesQuery(), j.fresh)
	if err != nil {
		return nil, err
	}
	newest, err := ledger.ParseOpenBatches(answer.Data)
	if err != nil {
		return nil, err
	}
	slices.Reverse(newest)
	return askInParts(ctx, j, len(newest), 1, func(ctx context.Context, i, _ int) ([]ledger.PastBatch, error) {
		s, err := j.stateOf(ctx, newest[i].Name)
		if err != nil {
			return nil, err
		}
		// A refused line is as good as unsent, since its reference looks untried.
		b := ledger.PastBatch{Name: newest[i].Name, File: s.File, Began: s.Began, Booked: s.Booked, Repeated: s.Repeated, Unlisted: s.Unlisted, Unsent: s.Done < s.Lines || s.Refused > 0, PaidBy: j.logTime.UnixMilli()}
		if !s.Open && i > 0 { // It does not say when.
			b.Closed = newest[i-1].Began
		}
		if b.Unsent {
			if begun, err := j.Cluster.Entry(ctx, b.Began, j.fresh); err == nil { // If not, it counts as recent.
				b.PaidBy = begun.Entry.ID.Time()
			}
		}
		return []ledger.PastBatch{b}, nil
	})
}
