package enrolment

import (
	"context"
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
