package bulk

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"tally/ledger"
)

// checkOverlaps stops a run that could repeat a payment from outside its batch, and otherwise gives the index below
// which those are waived. The ledger would refuse each such line in its turn, but by then the others would be paid.
func (j *Job) checkOverlaps(ctx context.Context, state ledger.BatchState, left []uint32) (waived uint64, _ error) {
	now := j.fresh.MinIndex
	if j.WaiveBefore > now {
		return 0, fmt.Errorf("--waive-before %d lies past the end of the log, which is at %d, and nothing was sent", j.WaiveBefore, now)
	}
	began := cmp.Or(state.Began, now)
	waived = max(state.Waived, j.WaiveBefore)
	if j.Again {
		waived = max(waived, began)
	}
	stops := func(entry uint64) bool { return entry != 0 && entry >= waived }
	switch {
	case len(left) == 0 || waived >= now:
		return waived, nil
	case stops(state.Twin) && state.Twin < began:
		return 0, fmt.Errorf("%s %w under another name, from entry %d on, and %s. To finish that batch, give its name, which tally entry %d shows. "+
			"To pay its lines once more under this name, add --again", j.File.Name, ErrSentBefore, state.Twin, j.nothingSent(), state.Twin)
	}
	// One flag waives all that is below an index, so the message must give every reason at once.
	entries, err := j.findEquals(ctx, left)
	whole := true
	if err == nil && state.Forgotten > 0 && state.File != j.digest { // A run of this very file has looked before.
		whole, err = j.findUnnoted(ctx, left, entries, waived, min(state.Forgotten+1, began))
	}
	if err != nil {
		return 0, fmt.Errorf("compare %s with other payments, which --again waives: %w", j.File.Name, err)
	}
	newest := j.listOverlaps(left, entries, waived)
	var reasons []string
	if count := len(j.summary.Overlaps); count > 0 {
		reasons = append(reasons, fmt.Sprintf("%d of its unpaid lines equal a payment outside this batch; of equal lines all are listed, even if fewer were paid.", count))
		if !whole {
			reasons = append(reasons, "Other lines may be paid too, since not all of the accounts' histories could be read: look there before you send those.")
		}
	}
	if stops(state.Twin) {
		newest, reasons = max(newest, state.Twin), append(reasons, fmt.Sprintf("The same file was sent under another name, from entry %d on.", state.Twin))
	}
	// This stops lines with references too, since a forgotten payment may have had none.
	if stops(state.Forgotten) && state.Forgotten > began {
		// More may be forgotten by the next run, so its waiver covers all that was compared just now.
		newest, reasons = now-1, append(reasons, fmt.Sprintf("The ledger has forgotten payments that you made since the batch began, "+
			"so look for its lines in the accounts' histories, from entry %d to %d. If that happens often, have payments or closed_lines raised with tally bounds.", began, state.Forgotten))
	}
	if reasons == nil {
		return waived, nil
	}
	// --again reaches only to the batch's beginning, so that the same command never pays what was paid during an interruption.
	waiver := "--again"
	if newest >= began {
		waiver = fmt.Sprint("--waive-before ", newest+1)
	}
	return 0, fmt.Errorf("%s %w, and %s. %s Take out the lines that were paid in another way. If the rest are further payments, add %s",
		j.File.Name, ErrOverlap, j.nothingSent(), strings.Join(reasons, " "), waiver)
}

// listOverlaps notes the lines that equal a payment which is not waived, and gives the newest such entry.
func (j *Job) listOverlaps(places []uint32, entries []uint64, waived uint64) (newest uint64) {
	for i, entry := range entries {
		if entry != 0 && entry >= waived {
			line := j.File.Line(int(places[i]))
			newest, j.summary.Overlaps = max(newest, entry), append(j.summary.Overlaps, Overlap{line.Row, entry, ledger.Describe(line.Command())})
		}
	}
	return newest
}

const (
	// overlapQueries are asked at a time, so that a far voter does not cost a round trip for each.
	overlapQueries = 8
	// A node takes a query of 64 KiB. One is full at half of that, and no part of a line is as large.
	fullQuery = 32 << 10
	partLegs  = 256
)

// partsOf gives commands that make the same payments as a line.
func partsOf(command ledger.Command) (parts []ledger.Command) {
	switch plain, reference := ledger.Unwrap(command); plain := plain.(type) {
	case ledger.Note:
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

// findEquals gives for each line the newest entry that booked an equal payment outside the batch, or zero.
func (j *Job) findEquals(ctx context.Context, places []uint32) ([]uint64, error) {
	var mu sync.Mutex
	entries := make([]uint64, len(places))
	asking, ctx := errgroup.WithContext(ctx)
	asking.SetLimit(overlapQueries)
	ask := func(parts []ledger.Command, lines []int) {
		asking.Go(func() error {
			found, err := j.askEquals(ctx, parts)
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
		line := j.File.Line(int(places[i]))
		own := partsOf(line.Command())
		for _, part := range own {
			parts, lines = append(parts, part), append(lines, i)
			if size += len(line.Data); len(own) > 1 || size >= fullQuery { // A line's parts go one by one.
				ask(parts, lines)
				parts, lines, size = nil, nil, 0
			}
		}
	}
	ask(parts, lines)
	stopped := ctx.Err()
	return entries, cmp.Or(asking.Wait(), stopped)
}

func (j *Job) askEquals(ctx context.Context, commands []ledger.Command) (entries []uint64, _ error) {
	for len(entries) < len(commands) {
		query, taken := ledger.OverlapQuery(j.Batch, commands[len(entries):])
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
