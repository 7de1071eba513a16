package bulk

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"tally/ledger"
)

const (
	// overlapQueries are asked at a time, so that a far voter does not cost a round trip for each.
	overlapQueries = 8
	// A node takes a query of 64 KiB. One is full at half of that, and no part of a line is as large.
	fullQuery = 32 << 10
	partLegs  = 256
)

// partsOf gives commands that make the same payments as a line.
func (j *Job) partsOf(command ledger.Command) (parts []ledger.Command) {
	switch plain, reference := ledger.Unwrap(command); plain := plain.(type) {
	case ledger.Note:
	case ledger.Post:
		parts = append(j.asPlanned(plain), command)
	case ledger.Legs:
		for legs := range slices.Chunk(plain, partLegs) {
			if reference.Text == "" {
				parts = append(parts, legs)
			} else {
				parts = append(parts, ledger.Referenced{Reference: reference, Command: legs})
			}
		}
	default:
		parts = append(parts, command)
	}
	return parts
}

// findEquals gives for each line the newest entry that booked an equal payment outside a batch, or zero.
func (j *Job) findEquals(ctx context.Context, batch string, places []uint32) ([]uint64, error) {
	var mu sync.Mutex
	entries := make([]uint64, len(places))
	asking, ctx := errgroup.WithContext(ctx)
	asking.SetLimit(overlapQueries)
	ask := func(parts []ledger.Command, lines []int) {
		asking.Go(func() error {
			found, err := j.askEquals(ctx, batch, parts)
			mu.Lock()
			defer mu.Unlock()
			for i, entry := range found {
				entries[lines[i]] = max(entries[lines[i]], entry)
			}
			return err
		})
	}
	var parts []ledger.Command
	var lines []int // of each part
	size := 0
	for i := 0; i < len(places) && ctx.Err() == nil; i++ {
		line := j.line(places[i])
		own := j.partsOf(line.Command())
		for _, part := range own {
			parts, lines = append(parts, part), append(lines, i)
			if size += len(line.Data); size >= fullQuery { // Each part counts as its whole line.
				ask(parts, lines)
				parts, lines, size = nil, nil, 0
			}
		}
	}
	ask(parts, lines)
	stopped := ctx.Err()
	return entries, cmp.Or(asking.Wait(), stopped)
}

func (j *Job) askEquals(ctx context.Context, batch string, commands []ledger.Command) (entries []uint64, _ error) {
	for len(entries) < len(commands) {
		query, taken := ledger.OverlapQuery(batch, commands[len(entries):])
		answer, err := j.ask(ctx, query)
		if err != nil {
			return nil, err
		}
		found, err := ledger.ParseLines(answer, taken)
		if err != nil {
			return nil, err
		}
		entries = append(entries, found...)
	}
	return entries, nil
}
