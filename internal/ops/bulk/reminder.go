package bulk

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"

	"tally/ledger"
)

// Under version 4 a sender takes a batch over by closing it and opening it again, and may be killed in between.
// So it first opens an empty batch, whose name keeps the unpaid one in tally batch list.
const reminderEnd = " (unfinished: send its file again)"

func (j *Job) reminder() string {
	if len(j.Batch+reminderEnd) <= ledger.MaxReference {
		return j.Batch + reminderEnd
	}
	return fmt.Sprintf("%s...%.4x%s", strings.ToValidUTF8(j.Batch[:80], ""), j.noFile(), reminderEnd)
}

// remind goes on if the ledger has no room for the reminder, since it matters more that the other sender stops.
func (j *Job) remind(ctx context.Context, state standing) error {
	_, err := j.save(ctx, ledger.BeginRun{Batch: j.reminder(), Run: rand.Uint64() | 1, File: j.noFile(), Lines: 1, Waived: state.index}) //nolint:gosec // no secret
	return err
}

// dropReminder closes any sender's reminder, once the batch is listed or finished. If that fails, the next sender will.
func (j *Job) dropReminder(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, lastLook)
	defer cancel()
	if reminder, _ := j.readOther(ctx, j.reminder()); !reminder.Open {
		return
	}
	if state, err := j.readState(ctx); err == nil && (state.Open || state.Done == state.Lines && state.Refused == 0) {
		_, _ = j.save(ctx, ledger.CloseBatch{Batch: j.reminder()})
	}
}
