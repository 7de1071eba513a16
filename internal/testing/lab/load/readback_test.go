package load

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tally/internal/testing/lab/record"
	"tally/verify"
)

func TestReadBackIsInOrderBoundedAndEndsAtTheFirstFailure(t *testing.T) {
	const end, ahead = 7*stretchLength + 5, 3
	errLost := errors.New("lost")
	for _, readable := range []uint64{end, 4*stretchLength + 9, 0} {
		synctest.Test(t, func(t *testing.T) {
			var passed atomic.Uint64
			err := readInOrder(t.Context(), end, ahead, func(_ context.Context, from, to uint64) (entries []record.Entry, _ error) {
				if from >= passed.Load()+ahead*stretchLength {
					t.Errorf("index %d is read with only %d passed on", from, passed.Load())
				}
				time.Sleep(rand.N(time.Second))
				for index := from; index < to; index++ {
					if index == readable {
						return entries, errLost
					}
					entries = append(entries, record.Entry{Entry: verify.Entry{ID: record.NewID(1, 0, index)}})
				}
				return entries, nil
			}, func(e record.Entry) {
				if want := passed.Add(1) - 1; record.Number(e.ID) != want {
					t.Fatalf("got entry %d in place of %d", record.Number(e.ID), want)
				}
			})
			if passed.Load() != readable || errors.Is(err, errLost) != (readable < end) {
				t.Fatalf("with %d readable, %d were passed on: %v", readable, passed.Load(), err)
			}
		})
	}
}

func TestTheLogIsReadFromTheCurrentNodesInTurn(t *testing.T) {
	a, b, c, learner := &node{name: "a", current: true}, &node{name: "b"}, &node{name: "c", current: true}, &node{name: "l"}
	expect := func(own []*node, stretch uint64, want string) {
		t.Helper()
		var got string
		for _, n := range newLogSources(own, []*node{a, b, c, learner}).inTurn(stretch) {
			got += n.name
		}
		if got != want {
			t.Errorf("stretch %d is read from %s, want %s", stretch, got, want)
		}
	}
	expect([]*node{a, b, c}, 0, "acbl")
	expect([]*node{a, b, c}, 1, "cabl")
	expect([]*node{learner}, 1, "bcal")
	learner.current = true
	expect([]*node{learner}, 1, "labc")
	a.failed.Store(true)
	expect([]*node{a, b, c}, 0, "cbla")
}
