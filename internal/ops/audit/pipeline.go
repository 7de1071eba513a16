package audit

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"runtime"

	"tally/internal/base/pipeline"
)

// maxJobs bounds the memory: each job is a few values of a few megabytes ahead.
const maxJobs = 12

// sideBySide runs jobs on all cores. The error that it yields is the earliest in the log.
func sideBySide[T any](ctx context.Context, jobs iter.Seq[pipeline.Job[T]]) iter.Seq2[T, error] {
	return pipeline.InOrder(ctx, min(runtime.GOMAXPROCS(0), maxJobs), jobs)
}

// run replays batches of certified records.
func (r *replay) run(ctx context.Context, batches iter.Seq2[[]record, error]) error {
	ids := newRecentIDs(idGeneration, r.options.Genesis.HorizonMS)
	marked := func(yield func([]record, error) bool) {
		for records, err := range pipeline.Ahead(ctx, batches) {
			ids.mark(records)
			if !yield(records, err) {
				return
			}
		}
	}
	for records, err := range pipeline.Ahead(ctx, marked) {
		if err == nil {
			err = r.take(records)
		}
		if err != nil {
			return cmp.Or(r.settle(), err) // The checkpoint came first.
		}
	}
	if ids.unchecked > 0 {
		r.report.Gaps = append(r.report.Gaps, fmt.Sprintf("%d commands came so long after their ids were made that the audit cannot tell whether they are repeats", ids.unchecked))
	}
	return r.settle()
}
