// Package pipeline spreads work over goroutines for a caller that needs its results in order.
//
// Memory is bounded by the jobs in flight, each at most a few values ahead of the caller.
// Every goroutine has ended by the time that the caller's loop does.
package pipeline

import (
	"context"
	"iter"
	"sync"
)

// depth is how many values one job may be ahead.
const depth = 4

// A Job yields values, and perhaps an error last.
type Job[T any] = iter.Seq2[T, error]

// Task is the job of one value.
func Task[T any](work func() (T, error)) Job[T] {
	return func(yield func(T, error) bool) { yield(work()) }
}

// InOrder yields all that the jobs do in their order, up to the first error or the end of ctx. So the error that the
// caller sees is the earliest, whichever came up first. While it yields from one job, up to ahead more are running.
func InOrder[T any](ctx context.Context, ahead int, jobs iter.Seq[Job[T]]) iter.Seq2[T, error] {
	type item struct {
		value T
		err   error
	}
	return func(yield func(T, error) bool) {
		var running sync.WaitGroup
		defer running.Wait()
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		queue := make(chan chan item, ahead)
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

// Ahead runs one job on a goroutine of its own, a few values ahead of the caller.
func Ahead[T any](ctx context.Context, job Job[T]) iter.Seq2[T, error] {
	return InOrder(ctx, 0, func(yield func(Job[T]) bool) { yield(job) })
}

func send[T any](ctx context.Context, to chan<- T, value T) bool {
	select {
	case to <- value:
		return true
	case <-ctx.Done():
		return false
	}
}
