package audit

import (
	"cmp"
	"context"
	"iter"
	"runtime"
	"sync"
)

// These bound the memory: the jobs in flight, and the values of a few megabytes that each may be ahead.
const (
	maxJobs = 12
	depth   = 4
)

// A job yields values, and perhaps an error last.
type job[T any] = iter.Seq2[T, error]

// inOrder runs jobs side by side, and yields all that they do in their order, up to the first
// error. So the error that the caller sees is the earliest in the log, whichever came up first.
func inOrder[T any](ctx context.Context, jobs iter.Seq[job[T]]) iter.Seq2[T, error] {
	type item struct {
		value T
		err   error
	}
	return func(yield func(T, error) bool) {
		var running sync.WaitGroup
		defer running.Wait()
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		queue := make(chan chan item, min(runtime.GOMAXPROCS(0), maxJobs))
		running.Go(func() {
			defer close(queue)
			for job := range jobs {
				items := make(chan item, depth)
				if !send(ctx, queue, items) {
					return
				}
				running.Go(func() {
					defer close(items)
					job(func(value T, err error) bool { return send(ctx, items, item{value, err}) })
				})
			}
		})
		for items := range queue {
			for item := range items {
				// After a cancellation, earlier items may be missing.
				if ctx.Err() == nil && (!yield(item.value, item.err) || item.err != nil) {
					return
				}
			}
		}
		if err := ctx.Err(); err != nil {
			var none T
			yield(none, err)
		}
	}
}

func send[T any](ctx context.Context, to chan<- T, value T) bool {
	select {
	case to <- value:
		return true
	case <-ctx.Done():
		return false
	}
}

// ahead runs a sequence on a goroutine of its own, a few steps ahead of the caller.
func ahead[T any](ctx context.Context, values iter.Seq2[T, error]) iter.Seq2[T, error] {
	return inOrder(ctx, func(yield func(job[T]) bool) { yield(values) })
}

// run replays batches of certified records.
func (r *replay) run(ctx context.Context, batches iter.Seq2[[]record, error]) error {
	var ids recentIDs
	marked := func(yield func([]record, error) bool) {
		for records, err := range ahead(ctx, batches) {
			if ids.mark(records); !yield(records, err) {
				return
			}
		}
	}
	for records, err := range ahead(ctx, marked) {
		if err == nil {
			err = r.take(records)
		}
		if err != nil {
			return cmp.Or(r.settle(), err) // The checkpoint came first.
		}
	}
	return r.settle()
}
