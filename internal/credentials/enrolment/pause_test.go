package enrolment

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

// renewalsIn counts a node's tries in ten minutes, if each leaves nothing due for so long.
func renewalsIn(t *testing.T, rest time.Duration) (tries int) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
		defer cancel()
		var next time.Time
		keepRenewed(ctx, func() bool { return !time.Now().Before(next) }, func(context.Context, bool) {
			tries, next = tries+1, time.Now().Add(rest)
		})
	})
	return tries
}

func TestOnlyARenewalThatFailsLengthensThePause(t *testing.T) {
	if tries := renewalsIn(t, renewalPause/10); tries < 400 {
		t.Errorf("with a new CA just after each success, it renewed %d times", tries)
	}
	if tries := renewalsIn(t, 0); tries > 30 {
		t.Errorf("with no success, it tried %d times", tries)
	}
}

// remindersAround returns when a node tries in vain to tell the voters, counted from the end of ten minutes in which the log stood.
func remindersAround(t *testing.T) (tries []time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		back := time.Now().Add(10 * time.Minute)
		ctx, cancel := context.WithDeadline(t.Context(), back.Add(10*time.Minute))
		defer cancel()
		logTime := func() int64 { return max(time.Since(back).Milliseconds(), 0) }
		keepReminding(ctx, logTime, func() bool { return true }, func(context.Context) { tries = append(tries, time.Since(back)) })
	})
	return tries
}

func TestRemindersBeginAnewWhenTheLogMovesAfterAStandstill(t *testing.T) {
	firsts := map[time.Duration]bool{}
	for range 100 {
		tries := remindersAround(t)
		first, _ := slices.BinarySearch(tries, 0)
		if after := tries[first:]; after[0] > 2*time.Second || after[1] > 5*time.Second || len(tries) > 60 {
			t.Fatalf("it tried %d times, and once the log ran after %v", len(tries), after)
		}
		firsts[tries[first].Round(renewalPause/10)] = true
	}
	if len(firsts) < 5 {
		t.Errorf("a hundred learners all called at %v", firsts)
	}
}
