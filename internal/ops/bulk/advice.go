package bulk

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"tally/ledger"
)

// advise gives the flags that waive what a message has listed, of which newest is the last entry.
func (j *Job) advise(ctx context.Context, c *comparison, newest uint64) string {
	var flags []string
	covered := c.below
	if newest != 0 {
		if name := j.findRepeated(ctx, c, newest); name != "" {
			return "--repeats " + name
		}
		flags, covered = append(flags, fmt.Sprint("--waive-before ", newest+1)), newest+1
	}
	if len(j.summary.Uncompared) > 0 && covered < c.until {
		checked := c.until
		if j.CheckedBefore != 0 || c.until > c.began || c.after.Unnoted != c.before.Unnoted { // More will be forgotten by the next run. Those notes were compared just now.
			checked = max(checked, c.before.index)
		}
		flags = append(flags, fmt.Sprint("--checked-before ", checked))
	}
	return strings.Join(flags, " ")
}

// findRepeated names the earlier batch that would waive all that stops the file, if it finds one.
func (j *Job) findRepeated(ctx context.Context, c *comparison, newest uint64) string {
	if j.Repeats != "" || len(j.summary.Uncompared) > 0 {
		return ""
	}
	name, other := j.batchAt(ctx, c, newest)
	if other.Began == 0 || other.Began >= c.began || other.Began < c.before.Twin {
		return ""
	}
	booked, _ := j.listBooked(ctx, name, other)
	if !lists(booked, newest) || slices.ContainsFunc(j.summary.Overlaps, func(o Overlap) bool { return o.Index > other.Began && !lists(booked, o.Index) }) {
		return ""
	}
	return name
}

// batchAt gives the last batch that began at or before an entry, or none if that cannot be read now. Version 4 lists no closed
// batches, so there it must be the very entry that began one.
func (j *Job) batchAt(ctx context.Context, c *comparison, entry uint64) (name string, state ledger.BatchState) {
	ctx, cancel := context.WithTimeout(ctx, j.Patience)
	defer cancel()
	if c.before.marked {
		batches, _ := j.listBatches(ctx, ledger.NewestBatchesQuery())
		for _, b := range batches {
			if b.Began <= entry && !strings.HasSuffix(b.Name, reminderEnd) {
				name = b.Name
			}
		}
	}
	if name == "" && entry == c.before.Twin {
		run, _ := j.commandAt(ctx, entry).(ledger.BeginRun)
		name = run.Batch
	}
	if name != "" {
		state, _ = j.readOther(ctx, name)
	}
	return name, state
}

func (j *Job) listBatches(ctx context.Context, query []byte) ([]ledger.OpenBatch, error) {
	answer, err := j.ask(ctx, query)
	if err != nil {
		return nil, err
	}
	return ledger.ParseOpenBatches(answer)
}
