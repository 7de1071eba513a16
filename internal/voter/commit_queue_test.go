package voter

import (
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/errgroup"

	"tally/verify"
)

// Each step takes a second of the test's own clock.
func TestCommitsAreCheckedAndAnsweredBesideTheApplyingAndNoneFollowsAFailure(t *testing.T) {
	t.Parallel()
	const commits, none = 10, 99
	for _, c := range []struct{ spoiled, refused, applied uint64 }{{none, none, commits}, {4, none, 4}, {none, 4, 5}} {
		synctest.Test(t, func(t *testing.T) {
			q, failure, began := newCommitQueue(0), errors.New("failed"), time.Now()
			var checked, applied []uint64
			var last time.Duration
			step := func(taken *[]uint64, fails uint64, takes time.Duration) func(commit) error {
				return func(next commit) error {
					*taken = append(*taken, next.block.First)
					if time.Sleep(takes); next.block.First == fails {
						return failure
					}
					return nil
				}
			}
			var workers errgroup.Group
			for range 3 {
				workers.Go(func() error {
					return q.work(step(&checked, c.spoiled, time.Second), step(&applied, c.refused, time.Second), func(commit) {
						time.Sleep(time.Second)
						q.mu.Lock()
						defer q.mu.Unlock()
						last = time.Since(began)
					})
				})
			}
			synctest.Wait()
			for i := range uint64(commits) {
				q.push(commit{block: &verify.Block{First: i}, bytes: mergedBytes})
			}
			q.filled.Signal()
			time.Sleep(time.Minute)
			q.close()
			err := workers.Wait()
			if uint64(len(applied)) != c.applied || !slices.IsSorted(checked) || !slices.Equal(applied, checked[:len(applied)]) {
				t.Errorf("%+v: it checked %v, and applied %v", c, checked, applied)
			}
			if whole := c.applied == commits; whole != (err == nil) || whole && last != (commits+2)*time.Second {
				t.Errorf("%+v: the last answer came after %v: %v", c, last, err)
			}
			if left := uint64(len(q.drain())); left != commits-min(commits, c.spoiled+1, c.refused+1) {
				t.Errorf("%+v: %d are left to abandon", c, left)
			}
		})
	}
}

func TestAFullCommitQueueHoldsTheCoreUntilApplyingGoesOnOrFails(t *testing.T) {
	t.Parallel()
	const limit = 3 * behindFrom
	const commits = 2 * limit / mergedBytes
	for _, outcome := range []error{nil, errors.New("failed")} {
		synctest.Test(t, func(t *testing.T) {
			q, mended := newCommitQueue(limit), make(chan struct{})
			q.allowGrowth(true)
			var pushed, applied atomic.Uint64
			apply := func(c commit) error {
				if <-mended; c.block.First != applied.Add(1) {
					t.Errorf("commit %d is out of order", c.block.First)
				}
				return outcome
			}
			var workers errgroup.Group
			for range 3 {
				workers.Go(func() error { return q.work(func(commit) error { return nil }, apply, func(commit) {}) })
			}
			go func() {
				for range commits {
					q.awaitRoom()
					q.push(commit{block: &verify.Block{First: pushed.Add(1)}, bytes: mergedBytes})
					q.filled.Signal()
				}
			}()
			if synctest.Wait(); q.hasRoom() || !q.behind.Load() || pushed.Load() < commits/2 || pushed.Load() > commits/2+3 {
				t.Errorf("it took %d commits while one was being applied", pushed.Load())
			}
			close(mended)
			if synctest.Wait(); pushed.Load() != commits || (outcome == nil) != (applied.Load() == commits) {
				t.Errorf("after %v it took %d commits, and applied %d", outcome, pushed.Load(), applied.Load())
			}
			if q.close(); !errors.Is(workers.Wait(), outcome) {
				t.Errorf("the queue did not end with %v", outcome)
			}
		})
	}
}

func TestAQueueThatMayNotGrowLetsTheCoreGoOnAsFastAsItIsApplied(t *testing.T) {
	t.Parallel()
	q := newCommitQueue(8 * behindFrom)
	fill := func(most int) (pushed int) {
		for ; q.hasRoom() && pushed < most; pushed++ {
			q.push(commit{block: &verify.Block{First: 1}, bytes: mergedBytes})
		}
		return pushed
	}
	const least = behindFrom / mergedBytes
	if pushed := fill(2 * least); pushed != least+1 {
		t.Fatalf("it took %d commits before it might grow", pushed)
	}
	q.allowGrowth(true)
	fill(least)
	q.allowGrowth(false)
	fill(least)
	for range 3 {
		q.unchecked.take()
		if q.allowGrowth(false); fill(least) != 1 {
			t.Fatal("one applied commit did not make room for just one more")
		}
	}
}

func TestSmallCommitsMayFillAllOfTheQueuesRoom(t *testing.T) {
	t.Parallel()
	q := newCommitQueue(1 << 30)
	q.allowGrowth(true)
	pushed := 0
	for ; q.hasRoom(); pushed++ {
		q.push(commit{bytes: 100, entries: 1, slots: 1})
	}
	if want := 1<<30/(100+entryCost+slotCost) + 1; pushed != want {
		t.Errorf("it is full after %d commits, and has room for %d", pushed, want)
	}
	if q.unchecked.take(); !q.hasRoom() {
		t.Error("taking some has made no room")
	}
}
