package pipeline

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// counting gives jobs without end, which take random times to return their numbers.
func counting(work func(n int64) error) func(yield func(Job[int64]) bool) {
	return func(yield func(Job[int64]) bool) {
		for n := int64(0); ; n++ {
			job := func() (int64, error) {
				err := work(n)
				time.Sleep(rand.N(time.Second))
				return n, err
			}
			if !yield(Task(job)) {
				return
			}
		}
	}
}

func TestValuesComeInOrderUpToTheEarliestError(t *testing.T) {
	const firstBad = 40
	for _, ahead := range []int64{0, 1, 7} {
		synctest.Test(t, func(t *testing.T) {
			var passed atomic.Int64
			jobs := counting(func(n int64) error {
				if n > passed.Load()+ahead {
					t.Errorf("job %d began with %d passed on and %d allowed ahead", n, passed.Load(), ahead)
				}
				if n >= firstBad {
					return fmt.Errorf("job %d", n)
				}
				return nil
			})
			var failure error
			for n, err := range InOrder(t.Context(), int(ahead), jobs) {
				if failure = err; n != passed.Add(1)-1 {
					t.Fatalf("got %d in place of %d", n, passed.Load()-1)
				}
			}
			if want := fmt.Sprintf("job %d", firstBad); fmt.Sprint(failure) != want {
				t.Fatalf("ended with %v, want %s", failure, want)
			}
		})
	}
}

func TestACancelledRunEndsWithAnErrorAndNoGap(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		var next int64
		var failure error
		for n, err := range InOrder(ctx, 3, counting(func(int64) error { return nil })) {
			if failure = err; err == nil && n != next {
				t.Fatalf("got %d in place of %d", n, next)
			}
			next++
		}
		if !errors.Is(failure, context.DeadlineExceeded) {
			t.Fatalf("ended with %v", failure)
		}
	})
}

func TestLeavingTheLoopEndsTheJob(t *testing.T) {
	ended := false
	endless := func(yield func(int, error) bool) {
		for yield(0, nil) {
		}
		ended = true
	}
	for _, err := range Ahead(t.Context(), endless) {
		if err != nil {
			t.Error(err)
		}
		break
	}
	if !ended {
		t.Fatal("the job outlived the loop")
	}
}
